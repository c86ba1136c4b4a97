package ledger

// A restored ledger lacks what the previous center committed between the backup
// and its stop. Invariants:
//   - Every interval that the previous center could have settled is held: fog
//     nodes see it as settled, and only a signed outcome can be imported for it.
//   - Every counter and fence exceeds any value that the previous center issued.
//   - No mesh has a leader.
//   - No token of the backup is valid, because any may have been revoked since.

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// historyShift converts the stop time of the previous center, in Unix seconds, to the base of the
// 64-bit counters. A counter that advances less than 2^20 times a second stays
// below the base of any later restore, also of the same backup.
const historyShift = 20

// GetRestoreUnixMs returns the stop time that the latest restore was given, or 0.
func (s *State) GetRestoreUnixMs() int64 { return 1000 * int64(s.Metadata.History>>historyShift) }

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
		if err := u.convertRecords(formatVersion); err != nil {
			return err
		}
		u.now = now
		return u.finishRestore(change, stopped)
	})
}

func (u *update) finishRestore(change *rpc.ApplyRequest, stopped time.Time) error {
	// One tolerance is that of hasElapsed, the other is for the center's own clocks.
	heldBefore := u.timing.IntervalAt(stopped.Add(2 * u.timing.SkewTolerance()))
	switch text := stopped.UTC().Format(time.RFC3339); {
	case stopped.After(u.now):
		return Rejectf("the stop time %s is in the future", text)
	case heldBefore <= u.Metadata.LatestInterval:
		return Rejectf("the stop time %s is before the backup's latest outcome", text)
	}
	u.Metadata.History = uint64(max(stopped.Unix(), int64(u.Metadata.History>>historyShift)+1)) << historyShift
	u.Metadata.NodeCounter = max(u.Metadata.NodeCounter, u.Metadata.History)
	for _, record := range u.clone().FogNodes() {
		record = proto.CloneOf(record)
		// No process has this incarnation, so every node learns that its own is stale.
		record.Incarnation = u.issueNodeCounter()
		record.AssignmentVersion, record.RegistrationNonce = u.issueNodeCounter(), 0
		u.storeFogNode(record)
	}

	if err := u.restoreChange(change); err != nil {
		return err
	}
	u.result.RevokedTokens, u.Tokens = u.Tokens, nil
	u.deleteKey(tokensKey)
	u.result.Count = 0
	for _, mesh := range u.clone().Meshes() {
		u.storeMesh(&ledgerpb.Mesh{Definition: mesh.Definition, Fence: max(mesh.Fence+1, u.Metadata.History)})
	}
	for _, group := range u.clone().Groups() {
		group = group.clone()
		u.holdIntervals(group, group.LimitToOpen(heldBefore))
		raiseCounters(group, u.Metadata.History)
		u.storeGroup(group)
	}
	return nil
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
	for _, data := range change.Rosters {
		// A reset reads the earlier rosters from tx, which a failed restore discards.
		if err := errors.Join(u.putRoster(data, findEarliestChange), u.flushWrites()); err != nil {
			return err
		}
		u.writes = nil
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

func (u *update) holdIntervals(group *Group, end uint32) {
	heldCount := group.CountUnsettled(end)
	if heldCount == 0 {
		return
	}
	u.result.Count += int(heldCount)
	group.HeldCount, group.HeldBefore, group.IsHoldDismissed = group.HeldCount+heldCount, end, false
	frozenCount := countBelow(group.State.Frozen, end)
	for _, interval := range group.State.Frozen[:frozenCount] {
		u.deleteKey(makeKey(prefixFrozen, group.Number, interval))
	}
	group.State.Frozen = group.State.Frozen[frozenCount:]
	for _, interval := range slices.Clone(group.ListProvisional(end)) {
		u.deleteCount(group, interval)
	}
	group.advanceWatermark(end)
}

// HasOpenHold reports whether g has held intervals that an operator has yet to import or dismiss.
func (g *Group) HasOpenHold() bool { return g.HeldCount > 0 && !g.IsHoldDismissed }

// dismissHold signs nothing, because the previous center may have published any held interval.
func (u *update) dismissHold(neighborhood uint32) error {
	group := u.GetGroup(neighborhood)
	if group == nil {
		return Rejectf("dismissed_holds: neighborhood %d does not exist", neighborhood)
	}
	if group.HasOpenHold() {
		group = group.clone()
		group.IsHoldDismissed = true
		u.storeGroup(group)
	}
	return nil
}

// raiseCounters moves the counters of group above those of the previous center.
func raiseCounters(group *Group, history uint64) {
	group.State.Revision = max(group.State.Revision, history)
	group.ConfigVersion = max(group.ConfigVersion, history)
	group.RouteVersion = max(group.RouteVersion, uint32(history>>historyShift))
}
