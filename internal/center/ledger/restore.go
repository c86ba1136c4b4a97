package ledger

// A restored ledger lacks what the previous center committed between the backup and its
// stop. That stop precedes the first command of this center, whatever the operator states.
// Invariants:
//   - Every interval that the previous center could have settled is held. See holds.go.
//   - Every counter and fence exceeds any value that the previous center issued.
//   - No mesh has a leader.
//   - No token of the backup is valid, because any may have been revoked since.

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// historyShift converts the time of a restore, in Unix seconds, to the base of the
// 64-bit counters. A counter that advances less than 2^20 times a second stays
// below the base of any later restore, also of the same backup.
const historyShift = 20

// resyncTotalCount is the number of totals by which the meters have seen the route version of a restore.
const resyncTotalCount = 2

// GetRestoreUnixMs returns the time of the latest restore, or 0.
func (s *State) GetRestoreUnixMs() int64 { return 1000 * int64(s.Metadata.History>>historyShift) }

// IsSupersededBy reports whether history is that of a later restore. One after now was made under wrong clocks.
func (s *State) IsSupersededBy(history uint64, now time.Time) bool {
	return history > s.Metadata.History && int64(history>>historyShift) <= now.Unix()
}

// GetLatestRoster returns the latest roster of neighborhood, or nil.
func (s *State) GetLatestRoster(neighborhood uint32) *roster.Roster {
	if group := s.GetGroup(neighborhood); group != nil {
		return group.GetLatestRoster()
	}
	return nil
}

// Restore turns the backup in tx into the initial state of a new center. The
// previous center committed nothing after stopped. change has the verified rosters
// that were applied after the backup, with their neighborhoods and fog nodes.
// Result.Count is the number of intervals held.
func (l *Ledger) Restore(tx keyvalue.Transaction, change *rpc.ApplyRequest, stopped, now time.Time) (*Result, error) {
	if err := l.Reload(tx); err != nil {
		return nil, err
	}
	return l.runUpdate(tx, func(u *update) error {
		if err := u.convertRecords(uint32(u.GetVersion())); err != nil {
			return err
		}
		u.now = now
		return u.finishRestore(change, stopped)
	})
}

func (u *update) finishRestore(change *rpc.ApplyRequest, stopped time.Time) error {
	heldBefore := u.findHeldBefore(stopped)
	switch text := stopped.UTC().Format(time.RFC3339); {
	case stopped.After(u.now):
		return Rejectf("the stop time %s is in the future", text)
	case heldBefore <= u.Metadata.LatestInterval:
		return Rejectf("the stop time %s is before the backup's latest outcome", text)
	}
	u.raiseHistory(uint64(max(stopped.Unix(), int64(u.Metadata.History>>historyShift)+1)) << historyShift)
	u.Metadata.StoppedBefore = heldBefore
	u.holdIntervals(heldBefore) // A reset in change would withhold the frozen totals.
	if err := u.restoreChange(change); err != nil {
		return err
	}
	u.holdIntervals(heldBefore)
	u.result.Count = 0
	for _, group := range u.clone().Groups() {
		u.result.Count += int(group.CountUnsettled(heldBefore))
		group = group.clone()
		u.abandonBefore(group, heldBefore-min(heldBefore, deployment.RetainedIntervals))
		u.storeGroup(group)
	}
	u.result.RevokedTokens, u.Tokens = u.Tokens, nil
	u.deleteKey(tokensKey)
	u.Metadata.IsRestorePending = true
	return nil
}

// findHeldBefore returns the first interval that a center which stopped at stopped cannot have settled.
func (u *update) findHeldBefore(stopped time.Time) uint32 {
	// One tolerance is that of hasElapsed, the other is for the center's own clocks.
	return u.timing.IntervalAt(stopped.Add(2 * u.timing.SkewTolerance()))
}

// activateRestore precedes the first command after a restore. The time of that command, unlike the
// arguments of the restore, is from a majority of the clocks, and differs between restores of one backup.
func (u *update) activateRestore() {
	if !u.Metadata.IsRestorePending {
		return
	}
	u.Metadata.IsRestorePending = false
	u.Metadata.ImportDeadlineUnixMs = u.now.Add(importDelayIntervals * u.timing.Interval).UnixMilli()
	// The milliseconds also separate two feeds whose backup has a history from the future.
	u.raiseHistory(max(u.Metadata.History, uint64(u.now.Unix())<<historyShift) +
		uint64(u.now.UnixMilli())%(1<<(historyShift-1)))
	u.holdIntervals(u.findHeldBefore(u.now))
}

// raiseHistory moves every counter above history, and ends every leadership.
func (u *update) raiseHistory(history uint64) {
	u.Metadata.History = history
	u.Metadata.NodeCounter = max(u.Metadata.NodeCounter, history)
	for _, record := range u.clone().FogNodes() {
		record = proto.CloneOf(record)
		// No process has this incarnation, so every node learns that its own is stale.
		record.Incarnation = u.issueNodeCounter()
		record.AssignmentVersion, record.RegistrationNonce = u.issueNodeCounter(), 0
		u.storeFogNode(record)
	}
	for _, mesh := range u.clone().Meshes() {
		u.storeMesh(&ledgerpb.Mesh{Definition: mesh.Definition, Fence: max(mesh.Fence+1, history)})
	}
	for _, group := range u.clone().Groups() {
		group = group.clone()
		raiseCounters(group, history)
		group.ResyncCountdown = resyncTotalCount
		u.storeGroup(group)
	}
}

// advanceResync follows each published total. Meters see the route version modulo 256, so that of
// a restore may equal the one that they hold. They then sync, and upload their keys, at the second rise.
func (g *Group) advanceResync(interval uint32) {
	if g.ResyncCountdown == 0 || interval < g.HeldBefore {
		return
	}
	if g.ResyncCountdown--; g.ResyncCountdown == 0 {
		g.RouteVersion++
		g.ConfigVersion++
	}
}

// restoreChange stores what the previous center accepted at some time after the backup.
func (u *update) restoreChange(change *rpc.ApplyRequest) error {
	findEarliestChange := func(group *Group) uint32 {
		if len(group.Rosters) == 0 {
			return 0
		}
		return group.findFirstUnusedInterval()
	}
	if err := u.applyChange(u.selectMissing(change), findEarliestChange); err != nil {
		return err
	}
	if err := applyEachRoster(change.Rosters, func(next, following *roster.Roster) error {
		// A reset reads the earlier rosters from tx, which a failed restore discards.
		err := errors.Join(u.putRoster(next, following, findEarliestChange), u.flushWrites())
		u.writes = nil
		return err
	}); err != nil {
		return err
	}
	return u.checkRosterOrder()
}

// selectMissing returns the definitions that the rosters of change need
// and s lacks. change may predate the backup, so it replaces no definition.
func (s *State) selectMissing(change *rpc.ApplyRequest) *rpc.ApplyRequest {
	missing, isReplica := &rpc.ApplyRequest{}, make(map[uint32]bool)
	for _, neighborhood := range change.Neighborhoods {
		if s.GetGroup(neighborhood.Number) == nil {
			missing.Neighborhoods = append(missing.Neighborhoods, neighborhood)
			for _, node := range neighborhood.Replicas {
				isReplica[node] = true
			}
		}
	}
	for _, mesh := range change.Meshes {
		if s.GetMesh(mesh.Number) == nil {
			missing.Meshes = append(missing.Meshes, mesh)
			for _, node := range mesh.Replicas {
				isReplica[node] = true
			}
		}
	}
	for _, definition := range change.FogNodes {
		if isReplica[definition.Node] && s.GetFogNode(definition.Node) == nil {
			missing.FogNodes = append(missing.FogNodes, definition)
		}
	}
	return missing
}

// raiseCounters moves the counters of group above those of the previous center.
func raiseCounters(group *Group, history uint64) {
	group.State.Revision = max(group.State.Revision, history)
	group.ConfigVersion = max(group.ConfigVersion, history)
	group.RouteVersion = max(group.RouteVersion, uint32(history>>historyShift))
}
