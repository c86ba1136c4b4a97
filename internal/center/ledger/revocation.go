package ledger

// A stolen key can sign any epoch and version, so a roster under a later certificate replaces
// the epochs that would block it, as it does at a meter. See journal/roster-order.md.
//
// Invariant: a revoked roster stays readable for the outcomes that name it. Those precede the
// first interval of any later roster with its epoch number.

import (
	"bytes"
	"math"
	"slices"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// revokeEpochs removes from group, which is a clone, the epochs that next contradicts.
func (u *update) revokeEpochs(group *Group, next *roster.Roster) error {
	latest, err := group.findRevokedRoster(next)
	if latest == nil {
		return err
	}
	firstRevoked := next.Epoch
	// The closure of a neighborhood that never opened blocks nothing, and its removal would revive the cancelled epoch.
	if latest.IsClosing() && latest.FirstInterval < next.FirstInterval && group.HasIntervals() {
		firstRevoked = min(firstRevoked, latest.Epoch)
	}
	generationStep := uint16(1)
	if latest.Epoch >= firstRevoked {
		// The center before a restore may have used an epoch for outcomes that are yet to be imported.
		usedBefore := max(group.findFirstUnusedInterval(), min(u.Metadata.StoppedBefore, next.FirstInterval))
		if err := u.removeEpochs(group, firstRevoked, usedBefore); err != nil {
			return err
		}
		generationStep = wire.ResetGenerationStep
	}
	if next.Version <= latest.Version || generationStep > 1 {
		// The generation is the sum of both versions, modulo 256.
		group.RouteVersion += uint32(uint8(latest.Version - next.Version + generationStep))
	}
	return nil
}

// findRevokedRoster returns the latest roster if next starts an epoch under a certificate that revokes it, or nil.
func (g *Group) findRevokedRoster(next *roster.Roster) (*RosterSummary, error) {
	latest, amended := g.GetLatestRoster(), g.FindEpoch(uint32(next.Epoch))
	if latest == nil || !latest.IsRevokedBy(next) || amended != nil && amended.Seed == next.Seed {
		return nil, nil
	}
	if err := roster.CheckCertificateOrder(&roster.Roster{Certificate: latest.Certificate}, next); err != nil {
		return nil, Rejectf("neighborhood %q: %v", g.Id, err)
	}
	return latest, nil
}

// removeEpochs removes the epochs from firstRevoked on, with everything that refers to their slots. The
// rosters that start before usedBefore stay readable.
func (u *update) removeEpochs(group *Group, firstRevoked uint16, usedBefore uint32) error {
	if err := (segmentUpdate{u}).prepareRevocation(group, firstRevoked); err != nil {
		return err
	}
	for _, interval := range slices.Clone(group.State.Frozen) {
		frozen, err := ReadFrozen(u.tx, group.Number, interval)
		if err != nil {
			return err
		}
		if frozen.Epoch >= uint32(firstRevoked) {
			u.storeWithheld(group, interval, outcome.ReasonExpired, frozen.Included, true)
		}
	}
	var remaining roster.Schedule
	if err := scanRosters(u.tx, group.Number, func(r *roster.Roster) {
		if r.Epoch < firstRevoked {
			if r = u.findCurrentRoster(r); r != nil {
				remaining = remaining.Put(r).SelectFrom(group.State.SettledBefore)
			}
			return
		}
		u.deleteKey(makeKey(prefixRoster, group.Number, uint32(r.Epoch)))
		if r.FirstInterval < usedBefore {
			data, _ := r.MarshalBinary() // only an unsigned roster fails
			u.setValue(makeKey(prefixRevokedRoster, group.Number, uint32(r.Epoch), r.FirstInterval), data)
		}
	}); err != nil {
		return err
	}
	u.restoreSchedule(group, remaining)
	group.State.Diagnoses = slices.DeleteFunc(group.State.Diagnoses, func(d *rpc.Diagnosis) bool {
		return group.FindEpoch(d.Epoch) == nil
	})
	return scanRange(u.tx, makeKey(prefixNextKey, group.Number), makeKey(prefixNextKey, group.Number, math.MaxUint32),
		func(key, _ []byte) error {
			u.deleteKey(slices.Clone(key))
			return nil
		})
}

// findCurrentRoster returns stored, or what an earlier roster of this command has left of its epoch, which may be nil.
func (u *update) findCurrentRoster(stored *roster.Roster) *roster.Roster {
	key := makeKey(prefixRoster, stored.Neighborhood, uint32(stored.Epoch))
	for _, w := range slices.Backward(u.writes) {
		if bytes.Equal(w.key, key) {
			written, _ := roster.Parse(w.value) // only a deletion fails
			return written
		}
	}
	return stored
}

// restoreSchedule gives g the epochs of stored, which may have some that g had dropped.
func (u *update) restoreSchedule(g *Group, stored roster.Schedule) {
	var summaries RosterSummaries
	var versions []*ledgerpb.RosterVersion
	for _, r := range stored {
		summary := g.FindEpoch(uint32(r.Epoch))
		if summary == nil {
			summary, versions = u.summarizeRoster(r), append(versions, newRosterVersion(r))
		}
		summaries = append(summaries, summary)
		for _, version := range g.RosterVersions {
			if version.Epoch == uint32(r.Epoch) {
				versions = append(versions, version)
			}
		}
	}
	g.Rosters, g.RosterVersions = summaries, versions
}

// readRevokedRoster returns the revoked roster of record, or nil.
func readRevokedRoster(reader keyvalue.Reader, neighborhood uint32, record *Record) (r *roster.Roster, err error) {
	err = scanRange(reader, makeKey(prefixRevokedRoster, neighborhood, record.Epoch),
		makeKey(prefixRevokedRoster, neighborhood, record.Epoch, record.Interval+1),
		func(_, value []byte) (err error) {
			r, err = roster.Parse(slices.Clone(value))
			return err
		})
	return r, err
}
