package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/RaduBerinde/btreemap"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// treeDegree is small because each write copies one B-tree node per level.
const treeDegree = 8

// State is an immutable snapshot of everything but frozen sets, outcomes and the members of
// rosters. It is safe for concurrent use, and callers modify nothing in it.
type State struct {
	// Metadata holds the counters of the ledger.
	Metadata *ledgerpb.Metadata
	// Tokens is sorted by name.
	Tokens []*rpc.Token
	// Feeders has those with a rating or a former name.
	Feeders site.Feeders

	fogNodes *btreemap.BTreeMap[uint32, *ledgerpb.FogNode]
	groups   *btreemap.BTreeMap[uint32, *Group]
	meshes   *btreemap.BTreeMap[uint32, *ledgerpb.Mesh]
	// rosterCache is shared with the clones.
	rosterCache *rosterCache
	// The relations are derived from the records.
	meshesByNode, groupsByNode, groupsByMesh relation
	groupsByFormerNode, meshesByNameHash     relation
}

// newState returns the state before the first log entry, which may be of any format.
func newState() *State {
	return &State{
		Metadata:     &ledgerpb.Metadata{FormatVersion: emptyFormat},
		fogNodes:     btreemap.New[uint32, *ledgerpb.FogNode](treeDegree, cmp.Compare),
		groups:       btreemap.New[uint32, *Group](treeDegree, cmp.Compare),
		groupsByNode: newRelation(),
		meshes:       btreemap.New[uint32, *ledgerpb.Mesh](treeDegree, cmp.Compare),
		meshesByNode: newRelation(),
		groupsByMesh: newRelation(),

		rosterCache:        newRosterCache(),
		groupsByFormerNode: newRelation(),
		meshesByNameHash:   newRelation(),
	}
}

// clone returns a copy-on-write copy in constant time. It writes to the trees of
// s, so s must not be visible to another goroutine.
func (s *State) clone() *State {
	cloned := s.cloneTrees()
	cloned.Metadata = proto.CloneOf(s.Metadata)
	return cloned
}

// cloneTrees is clone for a copy that is itself only cloned.
func (s *State) cloneTrees() *State {
	return &State{
		Metadata:     s.Metadata,
		Tokens:       s.Tokens,
		Feeders:      s.Feeders,
		fogNodes:     s.fogNodes.Clone(),
		groups:       s.groups.Clone(),
		groupsByNode: s.groupsByNode.clone(),
		meshes:       s.meshes.Clone(),
		meshesByNode: s.meshesByNode.clone(),
		groupsByMesh: s.groupsByMesh.clone(),

		rosterCache:        s.rosterCache,
		groupsByFormerNode: s.groupsByFormerNode.clone(),
		meshesByNameHash:   s.meshesByNameHash.clone(),
	}
}

// CountOutcomes returns the number of outcomes, which is the last feed sequence.
func (s *State) CountOutcomes() uint64 { return s.Metadata.PublishedCount + s.Metadata.WithheldCount }

// CountGroups returns the number of neighborhoods, including closed ones.
func (s *State) CountGroups() int { return s.groups.Len() }

// CountFogNodes returns the number of fog nodes.
func (s *State) CountFogNodes() int { return s.fogNodes.Len() }

// GetFogNode returns the record of a fog node, or nil.
func (s *State) GetFogNode(node uint32) *ledgerpb.FogNode {
	_, record, _ := s.fogNodes.Get(node)
	return record
}

// GetGroup returns the group of a neighborhood, or nil.
func (s *State) GetGroup(neighborhood uint32) *Group {
	_, group, _ := s.groups.Get(neighborhood)
	return group
}

// GetAssignedGroup returns the group of a neighborhood if node is a replica of
// it, and otherwise nil. It is the authorization check of every fog operation.
func (s *State) GetAssignedGroup(node, neighborhood uint32) *Group {
	group := s.GetGroup(neighborhood)
	if group == nil || !slices.Contains(group.Replicas, node) && !slices.Contains(group.listViewMembers(), node) {
		return nil
	}
	return group
}

// FogNodes iterates over the fog nodes in ascending order.
func (s *State) FogNodes() iter.Seq2[uint32, *ledgerpb.FogNode] {
	return s.fogNodes.Ascend(btreemap.Min[uint32](), btreemap.Max[uint32]())
}

// Groups iterates over the groups in ascending order of neighborhood.
func (s *State) Groups() iter.Seq2[uint32, *Group] {
	return s.groups.Ascend(btreemap.Min[uint32](), btreemap.Max[uint32]())
}

// ListAssignedGroups returns the groups of which node is a replica, ascending.
func (s *State) ListAssignedGroups(node uint32) []*Group {
	return listRelated(s.groupsByNode, node, s.GetGroup)
}

func loadState(reader keyvalue.Reader, forEach ForEachFunc) (*State, error) {
	state := newState()
	var tokens rpc.ListTokensResponse
	if _, err := readMessage(reader, metadataKey, state.Metadata); err != nil {
		return nil, err
	}
	if version := state.Metadata.FormatVersion; version > uint32(clusterversion.Latest) {
		return nil, fmt.Errorf("records have format version %d, expected at most %d: upgrade this node",
			version, clusterversion.Latest)
	}
	if _, err := readMessage(reader, tokensKey, &tokens); err != nil {
		return nil, err
	}
	state.Tokens = tokens.Tokens
	if err := state.loadFeeders(reader); err != nil {
		return nil, err
	}
	if err := scanRange(reader, makeKey(prefixFogNode), makeKey(prefixFogNode+1), state.loadFogNode); err != nil {
		return nil, err
	}
	if err := scanRange(reader, makeKey(prefixMesh), makeKey(prefixMesh+1), state.loadMesh); err != nil {
		return nil, err
	}
	return state, state.loadGroups(reader, forEach)
}

// loadGroups reads the rosters through forEach, because those of 24 million meters have 4 GB.
func (s *State) loadGroups(reader keyvalue.Reader, forEach ForEachFunc) error {
	var groups []*Group
	err := scanRange(reader, makeKey(prefixGroup), makeKey(prefixGroup+1), func(_, value []byte) error {
		groups = append(groups, &Group{Group: &ledgerpb.Group{}})
		return proto.Unmarshal(value, groups[len(groups)-1].Group)
	})
	if err != nil {
		return err
	}
	errs := make([]error, len(groups))
	forEach(len(groups), func(index int) { errs[index] = s.loadSummaries(reader, groups[index]) })
	for index, group := range groups {
		if err = errs[index]; err == nil {
			err = s.addGroup(group)
		}
		if err != nil {
			return fmt.Errorf("record %x: %w", makeKey(prefixGroup, group.Number), err)
		}
	}
	return nil
}

func (s *State) loadFogNode(_, value []byte) error {
	record := &ledgerpb.FogNode{}
	if err := proto.Unmarshal(value, record); err != nil {
		return err
	}
	if record.Definition == nil {
		return errors.New("fog node has no definition")
	}
	s.fogNodes.ReplaceOrInsert(record.Definition.Node, record)
	return nil
}

func (s *State) loadMesh(_, value []byte) error {
	mesh := &ledgerpb.Mesh{}
	if err := proto.Unmarshal(value, mesh); err != nil {
		return err
	}
	if err := s.validateReplicas(mesh.Definition.GetReplicas()); err != nil {
		return err
	}
	s.indexMesh(mesh)
	return nil
}

func (s *State) loadSummaries(reader keyvalue.Reader, group *Group) error {
	for _, version := range group.RosterVersions {
		if group.FindEpoch(version.Epoch) == nil {
			stored, err := readRoster(reader, group.Number, version.Epoch)
			if err != nil {
				return err
			}
			group.Rosters = append(group.Rosters, s.summarizeRoster(stored))
		}
	}
	return nil
}

func (s *State) addGroup(group *Group) error {
	if group.State == nil {
		return errors.New("group has no state")
	}
	if err := s.decodeFormat1(group); err != nil {
		return err
	}
	for _, node := range group.listAssignedNodes() {
		if s.GetFogNode(node) == nil {
			return fmt.Errorf("replica %d is not a fog node", node)
		}
		s.groupsByNode.addPair(node, group.Number)
	}
	if err := s.validateReplicas(group.Replicas); err != nil {
		return err
	}
	if group.Format1 == nil && s.GetMesh(group.Mesh) == nil {
		return fmt.Errorf("mesh %d does not exist", group.Mesh)
	}
	s.groupsByMesh.addPair(group.Mesh, group.Number)
	s.indexFormerReplicas(group.Number, nil, group.FormerReplicas)
	s.groups.ReplaceOrInsert(group.Number, group)
	return nil
}

func readMessage(reader keyvalue.Reader, key []byte, destination proto.Message) (found bool, err error) {
	value, found, err := reader.Get(key)
	if found {
		err = proto.Unmarshal(value, destination)
	}
	if err != nil {
		return false, fmt.Errorf("record %x: %w", key, err)
	}
	return found, nil
}

// scanRange is Reader.Scan for a visit function that stops by returning an error.
func scanRange(reader keyvalue.Reader, lower, upper []byte, visit func(key, value []byte) error) error {
	var visitErr error
	err := reader.Scan(lower, upper, func(key, value []byte) bool {
		if visitErr = visit(key, value); visitErr != nil {
			visitErr = fmt.Errorf("record %x: %w", key, visitErr)
		}
		return visitErr == nil
	})
	return errors.Join(err, visitErr)
}
