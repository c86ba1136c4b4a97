package ledger

// A restore stores the rosters that the previous center accepted after the restored state, and the definitions that
// they need. Invariant: no such roster is judged by the time or the cluster version of the restore.

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/keyvalue"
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

// restoreLaterChanges takes the rosters and the new neighborhoods of restoration.LaterChanges. Any other definition
// is undone, unless such a neighborhood needs it.
func (u *update) restoreLaterChanges(restoration Restoration) error {
	restored, meshes := u.clone(), map[uint32]*rpc.Mesh{}
	for _, later := range restoration.LaterStates { // A move creates a mesh that no change defines.
		for number, mesh := range later.Meshes() {
			meshes[number] = mesh.Definition
		}
	}
	var fogNodes []*rpc.FogNode // A new mesh can have the replicas of any earlier change.
	for _, change := range restoration.LaterChanges {
		fogNodes = append(fogNodes, change.FogNodes...)
	}
	for _, change := range restoration.LaterChanges {
		for _, definition := range change.Meshes {
			meshes[definition.Number] = definition
		}
		kept := &rpc.ApplyRequest{FogNodes: fogNodes, Neighborhoods: change.Neighborhoods, Rosters: change.Rosters}
		for _, neighborhood := range change.Neighborhoods {
			definition := meshes[neighborhood.Mesh]
			if definition == nil || u.GetGroup(neighborhood.Number) != nil ||
				restored.GetMesh(neighborhood.Mesh) != nil {
				continue
			}
			definition = u.renumberMesh(definition)
			if neighborhood.Mesh = definition.Number; u.GetMesh(definition.Number) != nil {
				continue
			}
			addition := u.selectMissing(&rpc.ApplyRequest{FogNodes: fogNodes, Meshes: []*rpc.Mesh{definition}})
			if err := errors.Join(applyEach(addition.FogNodes, u.putFogNode), u.putMesh(definition)); err != nil {
				return err
			}
		}
		if err := u.restoreChange(kept, restoration.LaterStates); err != nil {
			return err
		}
	}
	return nil
}

// renumberMesh returns a copy of definition with the number of the mesh of that name, or else an unused one. The
// numbers differ from the previous center's once a mesh is undone.
func (s *State) renumberMesh(definition *rpc.Mesh) *rpc.Mesh {
	definition = proto.CloneOf(definition)
	definition.Name = cmp.Or(definition.Name, fmt.Sprintf("mesh-%d", definition.Number))
	definition.ExpectedPrevious = nil
	if number := s.findNamedMesh(definition.Name); number != 0 {
		definition.Number = number
	} else if lastNumber, _, _ := s.meshes.Max(); s.GetMesh(definition.Number) != nil {
		definition.Number = lastNumber + 1
	}
	return definition
}

// HasStoredRoster reports whether the ledger has stored r for neighborhood, whatever has replaced it since.
func (s *State) HasStoredRoster(reader keyvalue.Reader, neighborhood uint32, r *RosterSummary) (bool, error) {
	if group := s.GetGroup(neighborhood); group != nil && len(group.Rosters) > 0 {
		// A reset may reuse the version of r.
		if latest := group.GetLatestRoster(); bytes.Equal(latest.Signature, r.Signature) ||
			latest.Certificate.GetRank() > r.Certificate.GetRank() {
			return true, nil
		}
	}
	signature, _, err := reader.Get(makeKey(prefixSignature, neighborhood, uint32(r.Version)))
	return bytes.Equal(signature, r.Signature), err
}

// FindFirstImportable returns an interval below which g gets no further outcome, unless its hold was dismissed.
func (g *Group) FindFirstImportable() uint32 {
	if g.HeldCount > 0 {
		return min(g.HeldFrom, g.State.SettledBefore)
	}
	return g.State.SettledBefore
}

// restoreChange stores what the previous center accepted after the backup. later is Restoration.LaterStates.
func (u *update) restoreChange(change *rpc.ApplyRequest, later []*State) error {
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

func (u *update) restoreRoster(next, following *roster.Roster, later []*State) error {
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
func (u *update) findAcceptanceTime(next *roster.Roster, later []*State) time.Time {
	if len(later) == 0 {
		return u.timing.StartTime(next.IssuedInterval)
	}
	for _, state := range later {
		if group := state.GetGroup(next.Neighborhood); group != nil && slices.ContainsFunc(group.Closures,
			func(closure *ledgerpb.Closure) bool { return closure.Until == next.FirstInterval }) {
			return u.timing.StartTime(next.FirstInterval)
		}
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
