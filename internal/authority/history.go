package authority

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// advanceHistory returns a copy of a neighborhood's history without the entries
// that have left their windows. The operator's claim of baseVersion can only mark
// epoch keys as used earlier than the end of drawWindow does.
func (r *Review) advanceHistory(number, baseVersion uint32) *enrollmentpb.NeighborhoodHistory {
	history := &enrollmentpb.NeighborhoodHistory{}
	proto.Merge(history, r.authority.Histories[number])
	r.migrateCommittees(history)
	isOld := func(draw *enrollmentpb.CommitteeDraw) bool {
		return r.authority.now.Sub(time.Unix(draw.UnixTime, 0)) >= drawWindow
	}
	history.UsedVersion = max(history.UsedVersion, baseVersion)
	for _, draw := range history.Draws {
		if isOld(draw) || draw.Version <= baseVersion {
			history.UsedVersion, history.UsedEpoch = max(history.UsedVersion, draw.Version),
				max(history.UsedEpoch, draw.Epoch)
		}
	}
	history.Draws = slices.DeleteFunc(history.Draws, isOld)
	history.Memberships = slices.DeleteFunc(history.Memberships, func(membership *enrollmentpb.Membership) bool {
		return membership.UntilInterval != 0 && r.addDuration(membership.UntilInterval, peerWindow) <= r.currentInterval
	})
	r.recordCommittees(history, r.authority.signed[number]) // An archive before version 3 lacks them.
	history.Committees = slices.DeleteFunc(history.Committees, func(committee *enrollmentpb.Committee) bool {
		return r.findErasureInterval(committee.ExpiryInterval) <= r.currentInterval
	})
	return history
}

// updateHistory records the signed roster, after updateRegistry has run for every change.
func (c *change) updateHistory() {
	a, history, version := c.review.authority, c.history, uint32(c.next.Version)
	history.LiveUntilInterval = max(history.LiveUntilInterval, c.next.ExpiryInterval)
	if c.proposed.IsReset {
		// It builds on the archive's version, but may be missed like the rosters that the center lacks.
		claimed := c.review.advanceHistory(c.spec.Neighborhood, min(c.claimedVersion, c.proposed.BaseVersion))
		history.UsedVersion, history.UsedEpoch = claimed.UsedVersion, claimed.UsedEpoch
	}
	c.recordStep()
	c.recordBackfillCommittees()
	c.review.recordCommittees(history, c.rosters)
	if c.epochReason != "" && !c.isClosing() || c.backfill != nil {
		history.KeyOriginInterval = c.keyOrigin
		history.Draws = append(history.Draws, &enrollmentpb.CommitteeDraw{
			UnixTime: a.now.Unix(), Epoch: uint32(c.next.Epoch), Version: version,
		})
	}
	if len(history.Memberships) == 0 || len(c.joining)+len(c.isLeaving) > 0 {
		for _, membership := range history.Memberships {
			membership.UntilInterval = cmp.Or(membership.UntilInterval,
				max(c.firstInterval, c.next.FindLastChange()))
		}
		history.Memberships = append(history.Memberships, &enrollmentpb.Membership{
			Version: version, MeterCount: uint32(len(c.finalMembers)),
		})
	}
	// The archive keeps only the rosters that can still be amended, or that a later file needs.
	var schedule roster.Schedule
	if !c.isAbandoning && !c.skipsUnappliedChange() {
		first := c.spec.IssuedInterval
		for _, r := range c.schedule {
			if uint32(r.Version) > c.centerVersion {
				first = min(first, r.FirstInterval)
			}
		}
		schedule = c.schedule.SelectFrom(first)
	}
	for _, next := range c.rosters {
		schedule = schedule.Put(next)
	}
	a.signed[c.spec.Neighborhood], a.Histories[c.spec.Neighborhood] = schedule, history
}

// updateRegistry gives the same result whichever side of a move is recorded first.
func (c *change) updateRegistry() {
	a := c.review.authority
	for key := range c.isLeaving {
		if enrollment := c.findLocalEnrollment(key); enrollment != nil { // After a cancelled move, it is Former.
			c.endEnrollment(enrollment)
		}
	}
	for _, member := range c.joining {
		meter := c.getIdentity(member)
		if c.isContinuing(meter) {
			meter.Current.UntilInterval, meter.Current.LiveUntilInterval = 0, 0
			continue
		}
		overlapUntil := meter.Current.GetOverlapUntilInterval()
		if c.findOriginalSource(meter) != nil {
			// The meter still signs its epoch keys for Former, which now also stands for the discarded roster.
			meter.Former.LiveUntilInterval = max(meter.Former.LiveUntilInterval,
				a.Histories[meter.Current.Neighborhood].LiveUntilInterval)
		} else if meter.Current != nil && !c.isLocal(meter.Current) {
			if !c.isLocal(meter.Former) {
				overlapUntil = max(overlapUntil, meter.Former.GetLiveUntilInterval())
			}
			meter.Former = meter.Current
			c.endEnrollment(meter.Former)
		}
		meter.Current = &enrollmentpb.MeterEnrollment{
			Neighborhood: c.spec.Neighborhood, JoinVersion: uint32(c.next.Version), FromInterval: c.spec.FirstInterval,
			OverlapUntilInterval: overlapUntil,
		}
		if c.next.IsClosing() {
			meter.Current.UntilInterval = c.next.FirstInterval
			meter.Current.LiveUntilInterval = c.history.LiveUntilInterval
		}
	}
	// A roster that supersedes a scheduled one can bring a join forward.
	for _, member := range c.next.ListRemainingMembers() {
		current := c.getIdentity(member).Current
		current.FromInterval = min(current.FromInterval, member.From)
	}
}

func (c *change) endEnrollment(enrollment *enrollmentpb.MeterEnrollment) {
	if enrollment.UntilInterval == 0 || enrollment.UntilInterval > c.firstInterval {
		enrollment.UntilInterval = c.firstInterval
		enrollment.LiveUntilInterval = c.review.authority.Histories[enrollment.Neighborhood].LiveUntilInterval
		if source := c.review.changeByNumber[enrollment.Neighborhood]; source != nil && source.backfill != nil {
			enrollment.LiveUntilInterval = max(enrollment.LiveUntilInterval, source.backfill.ExpiryInterval)
		}
	}
}
