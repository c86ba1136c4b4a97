package authority

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// advanceHistory returns a copy of a neighborhood's history without the entries that have left their windows.
func (r *Review) advanceHistory(stored *enrollmentpb.NeighborhoodHistory) *enrollmentpb.NeighborhoodHistory {
	history := &enrollmentpb.NeighborhoodHistory{
		EpochStarts: map[uint32]uint32{0: 0}, Moves: map[uint32]*enrollmentpb.Move{},
	}
	proto.Merge(history, stored)
	history.Draws = slices.DeleteFunc(history.Draws, func(draw *enrollmentpb.CommitteeDraw) bool {
		return r.authority.now.Sub(time.Unix(draw.UnixTime, 0)) >= drawWindow
	})
	history.Memberships = slices.DeleteFunc(history.Memberships, func(membership *enrollmentpb.Membership) bool {
		return membership.UntilInterval != 0 && r.addDuration(membership.UntilInterval, peerWindow) <= r.currentInterval
	})
	history.Committees = slices.DeleteFunc(history.Committees, func(committee *enrollmentpb.Committee) bool {
		return r.findErasureInterval(committee.ExpiryInterval) <= r.currentInterval
	})
	return history
}

// updateHistory records the signed rosters, after the registry and the committees of every change.
func (c *change) updateHistory() {
	r, history, version := c.review, c.history, uint32(c.next.Version)
	if len(c.linked) > 0 {
		history.Committees = append(history.Committees, c.listInheritedCommittees()...)
	}
	history.LastSigning = &enrollmentpb.Signing{
		ProposalDigest: r.digest[:], FirstVersion: uint32(c.rosters[0].Version), FirstInterval: c.firstInterval,
	}
	if !c.isRenewal || c.backfill != nil {
		history.LastChangeInterval, history.LastChangeVersion = c.firstInterval, version
	}
	if c.epoch != nil && !c.isClosing() || c.backfill != nil {
		if history.KeyOriginInterval = c.keyOrigin; c.hasPlaceholderKeys {
			history.KeyOriginInterval = 1 // No later epoch may copy them.
		}
		history.Draws = append(history.Draws, &enrollmentpb.CommitteeDraw{
			UnixTime: r.authority.now.Unix(), Epoch: uint32(c.next.Epoch), Version: version,
		})
	}
	if len(history.Memberships) == 0 || len(c.joining)+len(c.isLeaving) > 0 {
		for _, membership := range history.Memberships {
			membership.UntilInterval = cmp.Or(membership.UntilInterval, c.firstInterval)
		}
		history.Memberships = append(history.Memberships, &enrollmentpb.Membership{
			Version: version, MeterCount: uint32(len(c.members)),
		})
	}
	for _, other := range c.linked {
		history.Moves[other.proposed.Neighborhood] = &enrollmentpb.Move{Version: version, Interval: c.firstInterval}
	}
	// The archive keeps only the rosters that the center holds, and that can still be amended.
	var schedule roster.Schedule
	if !c.isSuperseding || c.isRenewal {
		schedule = c.schedule.SelectFrom(r.currentInterval)
	}
	for _, next := range c.rosters {
		schedule, history.RosterDigests = schedule.Put(next), append(history.RosterDigests, next.ComputeDigest())
		if history.LiveUntilInterval = max(history.LiveUntilInterval, next.ExpiryInterval); !next.IsClosing() {
			history.EpochStarts[uint32(next.Epoch)] = next.FirstInterval
		}
	}
	c.stored.schedule, c.stored.history = schedule, history
}

// updateRegistry gives the same result whichever side of a move is recorded first.
func (c *change) updateRegistry() {
	for key := range c.isLeaving {
		if enrollment := c.findLocalEnrollment(key); enrollment != nil {
			c.endEnrollment(enrollment)
		}
	}
	for _, member := range c.removed {
		if current := c.getIdentity(member).GetCurrent(); c.isLocal(current) {
			current.RetainedKey = c.retainedKeys[member.Key]
		}
	}
	if c.backfill != nil { // It lists meters that leave, or have left with a missed file.
		for _, member := range c.backfill.Members {
			if enrollment := c.findLocalEnrollment(member.Key); enrollment.GetUntilInterval() != 0 {
				enrollment.LiveUntilInterval = max(enrollment.LiveUntilInterval, c.backfill.ExpiryInterval)
				enrollment.RetainedKey = nil // The backfill spends it.
			}
		}
	}
	for _, member := range c.joining {
		meter := c.getIdentity(member)
		if meter.Current != nil {
			meter.Current.RetainedKey = nil
		}
		if c.isContinuing(meter) {
			meter.Current.UntilInterval, meter.Current.LiveUntilInterval = 0, 0
			meter.Current.RetainedKey = c.restoredKeys[member.Key]
			continue
		}
		joinVersion := uint32(c.next.Version)
		if uninterrupted := c.findUninterruptedEnrollment(member); uninterrupted != nil {
			joinVersion = uninterrupted.JoinVersion
		}
		overlapUntil := meter.Current.GetOverlapUntilInterval()
		if meter.Current != nil && !c.isLocal(meter.Current) {
			if !c.isLocal(meter.Former) {
				overlapUntil = max(overlapUntil, meter.Former.GetLiveUntilInterval())
			}
			meter.Former = meter.Current
			c.endEnrollment(meter.Former)
		}
		meter.Current = &enrollmentpb.MeterEnrollment{
			Neighborhood: c.proposed.Neighborhood, JoinVersion: joinVersion, FromInterval: c.firstInterval,
			KeyOriginInterval: c.rosters.FindRoster(c.firstInterval).FirstInterval, OverlapUntilInterval: overlapUntil,
			RetainedKey: c.restoredKeys[member.Key],
		}
	}
	for _, member := range c.members { // A change that supersedes can bring a join forward.
		if current := c.getIdentity(member).Current; c.isLocal(current) {
			current.FromInterval = min(current.FromInterval, c.firstInterval)
		}
	}
}

func (c *change) endEnrollment(enrollment *enrollmentpb.MeterEnrollment) {
	if enrollment.UntilInterval == 0 || enrollment.UntilInterval > c.firstInterval {
		enrollment.UntilInterval = c.firstInterval
		enrollment.LiveUntilInterval = c.review.getNeighborhood(enrollment.Neighborhood).history.GetLiveUntilInterval()
	}
}
