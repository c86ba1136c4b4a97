package ledger

// Invariants:
//   - Every neighborhood is in one mesh, and every replica of a mesh is a fog node.
//   - Whatever changes the replicas or link settings of a route also raises its version.

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/RaduBerinde/btreemap"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// GetMesh returns the record of a mesh, or nil.
func (s *State) GetMesh(number uint32) *ledgerpb.Mesh {
	_, mesh, _ := s.meshes.Get(number)
	return mesh
}

// Meshes iterates over the meshes in ascending order.
func (s *State) Meshes() iter.Seq2[uint32, *ledgerpb.Mesh] {
	return s.meshes.Ascend(btreemap.Min[uint32](), btreemap.Max[uint32]())
}

// ListAssignedMeshes returns the meshes of which node is a replica, ascending.
func (s *State) ListAssignedMeshes(node uint32) []*ledgerpb.Mesh {
	return listRelated(s.meshesByNode, node, s.GetMesh)
}

// ListMeshGroups returns the groups of a mesh, ascending.
func (s *State) ListMeshGroups(mesh uint32) []*Group {
	return listRelated(s.groupsByMesh, mesh, s.GetGroup)
}

// CountMeshMeters returns the number of slots in the latest rosters of a mesh.
func (s *State) CountMeshMeters(mesh uint32) (count int) {
	for _, group := range s.ListMeshGroups(mesh) {
		if latest := group.GetLatestRoster(); latest != nil {
			count += latest.MemberCount
		}
	}
	return count
}

// ApplyMeshTiming returns timing with the cutoff and deadline of the mesh of group.
func (s *State) ApplyMeshTiming(group *Group, timing deployment.Timing) deployment.Timing {
	return s.GetMesh(group.Mesh).GetDefinition().ApplyTiming(timing)
}

func buildLink(mesh *ledgerpb.Mesh) roster.Link {
	definition := mesh.GetDefinition()
	return roster.Link{
		Cutoff: definition.GetCutoff(), Deadline: definition.GetDeadline(), HasNAT: definition.GetRadio().GetNat(),
	}
}

func (s *State) validateReplicas(replicas []uint32) error {
	if count := len(replicas); count == 0 || count > roster.MaxRouteLength {
		return fmt.Errorf("it has %d replicas, expected 1 to %d", count, roster.MaxRouteLength)
	}
	for index, node := range replicas {
		if s.GetFogNode(node) == nil {
			return fmt.Errorf("replica %d is not a fog node", node)
		}
		if slices.Contains(replicas[:index], node) {
			return fmt.Errorf("it lists replica %d twice", node)
		}
	}
	return nil
}

func (u *update) validateMesh(definition *rpc.Mesh) error {
	if definition.Number == 0 {
		return fmt.Errorf("number is %d, expected at least 1", definition.Number)
	}
	if err := validateOptionalName(definition.Name); err != nil {
		return fmt.Errorf("name: %w", err)
	}
	if err := u.validateReplicas(definition.Replicas); err != nil {
		return err
	}
	return definition.ApplyTiming(u.timing).Validate()
}

func (u *update) putMeshes(definitions []*rpc.Mesh) error {
	if err := applyEach(definitions, u.putMesh); err != nil || len(definitions) == 0 {
		return err
	}
	numberByName := make(map[string]uint32)
	for number, mesh := range u.Meshes() {
		if other, exists := numberByName[mesh.Definition.Name]; exists {
			return Rejectf("meshes %d and %d have the same name %q", other, number, mesh.Definition.Name)
		}
		numberByName[mesh.Definition.Name] = number
	}
	return nil
}

func (u *update) putMesh(definition *rpc.Mesh) error {
	if definition.Name == "" {
		definition.Name = fmt.Sprintf("mesh-%d", definition.Number)
	}
	expected, stored := definition.ExpectedPrevious, cmp.Or(u.GetMesh(definition.Number).GetDefinition(), &rpc.Mesh{})
	definition.ExpectedPrevious = nil
	repairUpdate{u}.adjustHomeReplicas(definition, cmp.Or(expected, stored).Replicas)
	if expected != nil && !proto.Equal(stored, expected) && !proto.Equal(stored, definition) {
		return Rejectf("another command has changed mesh %q meanwhile: run this one again", stored.Name)
	}
	if err := u.validateMesh(definition); err != nil {
		return Rejectf("mesh %q: %v", definition.Name, err)
	}
	// Before a restore, the previous center may have used this number after the backup.
	mesh := &ledgerpb.Mesh{Definition: definition, Fence: u.Metadata.History}
	if previous := u.GetMesh(definition.Number); previous != nil {
		mesh.Fence, mesh.Members = previous.Fence, selectReplicas(previous.Members, definition.Replicas)
		mesh.Moves, mesh.KeyGeneration, mesh.KeyHolders = previous.Moves, previous.KeyGeneration, previous.KeyHolders
	}
	u.storeMesh(mesh)
	return nil
}

// findSubstationMesh returns the number of the mesh that is named after the substation
// of node, or 0. For a node without a name, it is a mesh whose first replica is node.
func (s *State) findSubstationMesh(node uint32) uint32 {
	if name := s.GetFogNode(node).Definition.Name; name != "" {
		return s.findNamedMesh(name)
	}
	for _, mesh := range s.ListAssignedMeshes(node) {
		if mesh.Definition.Replicas[0] == node {
			return mesh.Definition.Number
		}
	}
	return 0
}

// findNamedMesh returns the lowest number of a mesh with name, or 0.
func (s *State) findNamedMesh(name string) uint32 {
	for _, mesh := range listRelated(s.meshesByNameHash, hashName(name), s.GetMesh) {
		if mesh.Definition.Name == name {
			return mesh.Definition.Number
		}
	}
	return 0
}

// addPrimaryMesh adds a mesh with the settings of the substation of replicas[0], and
// names it after that substation unless another mesh has that name.
func (u *update) addPrimaryMesh(replicas []uint32) (number uint32, err error) {
	primary := u.GetFogNode(replicas[0]).GetDefinition()
	lastNumber, _, _ := u.meshes.Max()
	definition := &rpc.Mesh{Number: lastNumber + 1, Replicas: replicas, Radio: primary.GetRadio()}
	if u.findNamedMesh(primary.GetName()) == 0 {
		definition.Name = primary.GetName()
	}
	return definition.Number, u.putMesh(definition)
}

// storeMesh replaces a mesh with a modified clone, and updates what derives from it.
func (u *update) storeMesh(mesh *ledgerpb.Mesh) {
	number, replicas := mesh.Definition.Number, mesh.Definition.Replicas
	previous := u.GetMesh(number)
	if substitutes := rpc.SubtractNodes(replicas, u.listKeyedReplicas(mesh.Definition)); len(substitutes) > 0 {
		mesh.KeyHolders = mergeSorted(mesh.KeyHolders, substitutes)
	}
	u.recordFormerMeshKey(mesh)
	changesRoutes := u.hooks.prepareMesh != nil && u.hooks.prepareMesh(previous, mesh)
	if proto.Equal(previous, mesh) {
		return
	}
	if !proto.Equal(previous.GetDefinition(), mesh.Definition) {
		u.Metadata.DirectoryRevision++
	}
	previousReplicas := previous.GetDefinition().GetReplicas()
	for _, node := range previousReplicas {
		u.meshesByNode.deletePair(node, number)
	}
	u.indexMesh(mesh)
	u.setMessage(makeKey(prefixMesh, number), mesh)
	u.raiseAssignmentVersions(mergeSorted(previousReplicas, replicas))
	changesKey := previous.GetKeyGeneration() != mesh.KeyGeneration ||
		!slices.Equal(u.listKeyedReplicas(previous.GetDefinition()), u.listKeyedReplicas(mesh.Definition))
	if buildLink(previous) != buildLink(mesh) || changesRoutes || changesKey ||
		!slices.Equal(previousReplicas, replicas) {
		u.raiseRouteVersions(u.ListMeshGroups(number))
	}
}

func (s *State) indexMesh(mesh *ledgerpb.Mesh) {
	_, previous, _ := s.meshes.ReplaceOrInsert(mesh.Definition.Number, mesh)
	if name := previous.GetDefinition().GetName(); name != mesh.Definition.Name {
		s.meshesByNameHash.deletePair(hashName(name), mesh.Definition.Number)
		s.meshesByNameHash.addPair(hashName(mesh.Definition.Name), mesh.Definition.Number)
	}
	for _, node := range mesh.Definition.Replicas {
		s.meshesByNode.addPair(node, mesh.Definition.Number)
	}
}

func (u *update) raiseRouteVersions(groups []*Group) {
	for _, group := range groups {
		group = group.clone()
		if mesh := u.GetMesh(group.Mesh); mesh != nil {
			u.changeReplicas(group, mesh.Definition.Replicas)
		}
		group.RouteVersion++
		group.ConfigVersion++
		u.storeGroup(group)
	}
}
