package ledger

// A restore stores the rosters that the previous center accepted after the restored state, and the definitions that
// they need. Invariant: no such roster is judged by the time or the cluster version of the restore.

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// selectAdditions copies the definitions of change, because their application modifies them.
func selectAdditions(change *rpc.ApplyRequest) *rpc.ApplyRequest {
	additions := proto.CloneOf(&rpc.ApplyRequest{
		FogNodes: change.FogNodes, Meshes: change.Meshes, Neighborhoods: change.Neighborhoods,
	})
	additions.Rosters = change.Rosters
	return additions
}

// restoreChange stores what the previous center accepted at some time after the backup. later is as in Restoration.
func (u *update) restoreChange(change *rpc.ApplyRequest, later *State) error {
	if err := u.applyChange(u.selectMissing(change), findEarliestRestoredChange); err != nil {
		return err
	}
	if err := applyEachRoster(change.Rosters, func(next, following *roster.Roster) error {
		return u.restoreRoster(next, following, later)
	}); err != nil {
		return err
	}
	return u.checkRosterOrder()
}

func findEarliestRestoredChange(group *Group) uint32 {
	if len(group.Rosters) == 0 {
		return 0
	}
	return group.findFirstUnusedInterval()
}

func (u *update) restoreRoster(next, following *roster.Roster, later *State) error {
	if err := errors.Join(segmentUpdate{u}.unsealForRestore(next), u.releaseAbandoned(next)); err != nil {
		return err
	}
	defer func(now time.Time) { u.now = now }(u.now)
	u.now = u.findAcceptanceTime(next, later)
	err := u.putRoster(next, following, findEarliestRestoredChange)
	for r := AsRejection(err); r != nil && !u.HasVersion(r.requiredVersion); r = AsRejection(err) {
		if err = u.raiseRestoredVersion(r.requiredVersion); err == nil {
			err = u.putRoster(next, following, findEarliestRestoredChange)
		}
	}
	// A reset reads the earlier rosters from tx, which a failed restore discards.
	err = errors.Join(err, u.flushWrites())
	u.writes = nil
	return err
}

// findAcceptanceTime returns a time at which next revokes or ends a closure as it did at the previous center. Without
// later, that is the time of its signature, because a closure that the restore adds wrongly would hide totals.
func (u *update) findAcceptanceTime(next *roster.Roster, later *State) time.Time {
	if later == nil || later.GetGroup(next.Neighborhood) == nil {
		return u.timing.StartTime(next.IssuedInterval)
	}
	if slices.ContainsFunc(later.GetGroup(next.Neighborhood).Closures,
		func(closure *ledgerpb.Closure) bool { return closure.Until == next.FirstInterval }) {
		return u.timing.StartTime(next.FirstInterval)
	}
	return u.timing.StartTime(0)
}

// releaseAbandoned makes the last settled intervals of the neighborhood of next unsettled, if an earlier restore
// has only abandoned them. They have no outcome, so next may take effect there.
func (u *update) releaseAbandoned(next *roster.Roster) error {
	group, err := u.findRosterGroup(next)
	if group == nil || group.HeldCount == 0 || group.findFirstUnusedInterval() != group.State.SettledBefore {
		return err
	}
	group = group.clone()
	for state := group.State; group.HeldCount > 0; state.SettledBefore-- {
		interval := state.SettledBefore - 1
		if exists, err := HasOutcome(u.tx, group.Number, interval); err != nil {
			return err
		} else if exists || !group.IsHeld(interval) || group.FindClosure(interval) != nil {
			break
		}
		group.HeldCount--
	}
	u.storeGroup(group)
	return nil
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
