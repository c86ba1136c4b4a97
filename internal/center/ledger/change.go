package ledger

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// MaxTokenCount bounds the list that each API request searches.
const MaxTokenCount = 1000

// uploadRetention is the age at which the parts of an uncommitted change are deleted.
const uploadRetention = 24 * time.Hour

// applyChange applies an operator's change. findEarliestChange returns the lowest
// interval of a group that a roster may change.
func (u *update) applyChange(change *rpc.ApplyRequest, findEarliestChange func(*Group) uint32) error {
	if err := applyEach(change.FogNodes, u.putFogNode); err != nil {
		return err
	}
	if err := u.putMeshes(change.Meshes); err != nil {
		return err
	}
	if err := u.putNeighborhoods(change.Neighborhoods, change.SiteChanges); err != nil {
		return err
	}
	if err := applyEach(change.SiteWithdrawals, u.withdrawSiteChange); err != nil {
		return err
	}
	if err := changeFeeders(u, change.FeederChanges); err != nil {
		return err
	}
	if len(change.Neighborhoods)+len(change.SiteChanges)+len(change.FeederChanges) > 0 {
		if err := changeFeeders(u, u.listRespelledFeeders()); err != nil {
			return err
		}
	}
	if err := u.putRosters(change.Rosters, func(next, following *roster.Roster) error {
		return u.putRoster(next, following, findEarliestChange)
	}); err != nil {
		return err
	}
	if err := applyEach(change.DismissedHolds, u.dismissHold); err != nil {
		return err
	}
	if err := applyEach(change.RemovedFogNodes, u.removeFogNode); err != nil {
		return err
	}
	if len(change.RemovedFogNodes) > 0 {
		repairUpdate{u}.dropRemovedNodes()
	}
	if err := (repairUpdate{u}).suspendRepairs(change.RepairSuspension); err != nil {
		return err
	}
	return u.updateTokens(change.Tokens, change.RevokedTokenNames)
}

func applyEach[T any](values []T, apply func(T) error) error {
	for _, value := range values {
		if err := apply(value); err != nil {
			return err
		}
	}
	return nil
}

// assembleChange counts upload, and merges and deletes its staged parts. It also
// deletes the parts that interrupted or rejected uploads left behind.
func (u *update) assembleChange(upload *ledgerpb.Upload) (*rpc.ApplyRequest, error) {
	if upload != nil && upload.ExpectedChangeCount != nil && *upload.ExpectedChangeCount != u.Metadata.ChangeCount {
		return nil, &Rejection{Message: "another change was applied after this one was submitted", IsTransient: true}
	}
	var parts [][]byte
	for index := range upload.GetIndex() {
		key := makeUploadKey(upload.Id, index)
		part, found, err := u.tx.Get(key)
		if err != nil {
			return nil, err
		}
		if !found {
			return nil, &Rejection{Message: "a staged part of the change is missing", IsTransient: true}
		}
		parts = append(parts, part)
		u.deleteKey(key)
	}
	change, encoded := &rpc.ApplyRequest{}, slices.Concat(append(parts, upload.GetPart())...)
	if hash := sha256.Sum256(encoded); !bytes.Equal(hash[:], u.Metadata.LastChangeHash) {
		u.Metadata.LastChangeHash = hash[:]
		u.Metadata.ChangeCount++
	}
	if err := proto.Unmarshal(encoded, change); err != nil {
		return nil, Rejectf("change is malformed: %v", err)
	}
	oldestID := uint64(max(u.now.Add(-uploadRetention).UnixNano(), 0))
	return change, u.tx.Scan(makeKey(prefixUpload), makeUploadKey(oldestID, 0), func(key, _ []byte) bool {
		u.deleteKey(slices.Clone(key))
		return true
	})
}

func (u *update) putNeighborhoods(neighborhoods []*rpc.Neighborhood, siteChanges []*rpc.SiteChange) error {
	if len(neighborhoods)+len(siteChanges) == 0 {
		return nil
	}
	if err := applyEach(neighborhoods, u.putNeighborhood); err != nil {
		return err
	}
	if err := applyEach(siteChanges, u.changeSite); err != nil {
		return err
	}
	return u.checkNamesUnique()
}

func (u *update) putNeighborhood(neighborhood *rpc.Neighborhood) error {
	if err := u.resolveMesh(neighborhood); err != nil {
		return err
	}
	group, err := u.findChangedGroup(neighborhood)
	if group == nil {
		return err
	}
	if u.GetGroup(group.Number) == nil {
		// The feeder may have been renamed since the roster was planned.
		group.Feeder = u.Feeders.GetCurrentName(neighborhood.Feeder)
	} else {
		group.SiteChanges = u.listStoredChanges(group) // The first substation outlives a change of mesh.
	}
	u.placeGroup(group, neighborhood)
	return nil
}

// findChangedGroup returns a new group or a clone for neighborhood, or nil if that is invalid or changes nothing.
func (s *State) findChangedGroup(neighborhood *rpc.Neighborhood) (*Group, error) {
	if err := s.validateNeighborhood(neighborhood); err != nil {
		return nil, err
	}
	switch group := s.GetGroup(neighborhood.Number); {
	case group == nil:
		return &Group{
			Group: &ledgerpb.Group{Number: neighborhood.Number, Id: neighborhood.Id, State: &rpc.GroupState{}},
		}, nil
	case group.Id != neighborhood.Id:
		return nil, Rejectf("neighborhood %d has the id %q, which cannot change to %q",
			group.Number, group.Id, neighborhood.Id)
	case group.Feeder == neighborhood.Feeder && group.Mesh == neighborhood.Mesh &&
		slices.Equal(group.Replicas, neighborhood.Replicas):
		return nil, nil
	default:
		return group.clone(), nil
	}
}

// placeGroup stores group with the mesh and the replicas of neighborhood.
func (u *update) placeGroup(group *Group, neighborhood *rpc.Neighborhood) {
	if group.Mesh != neighborhood.Mesh || !slices.Equal(group.Replicas, neighborhood.Replicas) {
		u.fenceMove(group.Mesh, neighborhood.Mesh)
		group.Mesh = neighborhood.Mesh
		u.changeReplicas(group, neighborhood.Replicas)
		group.RouteVersion++
		group.ConfigVersion++
	}
	if u.Metadata.History > 0 && u.GetGroup(group.Number) == nil {
		// The previous center may have used this number after the backup.
		raiseCounters(group, u.Metadata.History)
	}
	u.Metadata.DirectoryRevision++
	u.storeGroup(group)
}

// resolveMesh gives neighborhood the replicas of its mesh. Without one, it joins the mesh
// of its first replica's substation, or creates that mesh with its replicas.
func (u *update) resolveMesh(neighborhood *rpc.Neighborhood) (err error) {
	if neighborhood.Mesh == 0 {
		if err := u.validateReplicas(neighborhood.Replicas); err != nil {
			return Rejectf("neighborhood %q: %v", neighborhood.Id, err)
		}
		if neighborhood.Mesh = u.findSubstationMesh(neighborhood.Replicas[0]); neighborhood.Mesh == 0 {
			neighborhood.Mesh, err = u.addPrimaryMesh(neighborhood.Replicas)
			return err
		}
	}
	mesh := u.GetMesh(neighborhood.Mesh)
	if mesh == nil {
		return Rejectf("neighborhood %q: mesh %d does not exist",
			neighborhood.Id, neighborhood.Mesh)
	}
	neighborhood.Replicas = mesh.Definition.Replicas
	return nil
}

func (s *State) validateNeighborhood(neighborhood *rpc.Neighborhood) error {
	if err := roster.ValidateID(neighborhood.Id); err != nil {
		return Rejectf("neighborhood %d: id: %v", neighborhood.Number, err)
	}
	if err := validateOptionalName(neighborhood.Feeder); err != nil {
		return Rejectf("neighborhood %q: feeder: %v", neighborhood.Id, err)
	}
	if err := s.validateReplicas(neighborhood.Replicas); err != nil {
		return Rejectf("neighborhood %q: %v", neighborhood.Id, err)
	}
	return nil
}

func validateOptionalName(name string) error {
	if name == "" {
		return nil
	}
	return roster.ValidateID(name)
}

func (u *update) updateTokens(added []*rpc.Token, revokedNames []string) error {
	if len(added)+len(revokedNames) == 0 {
		return nil
	}
	tokens := slices.Clone(u.Tokens)
	removeToken := func(name string) {
		tokens = slices.DeleteFunc(tokens, func(token *rpc.Token) bool { return token.Name == name })
	}
	for _, token := range added {
		isNameUsed := slices.ContainsFunc(tokens, func(other *rpc.Token) bool {
			return other.Name == token.Name && !bytes.Equal(other.Hash, token.Hash)
		})
		removeToken(token.Name)
		switch err := roster.ValidateID(token.Name); {
		case isNameUsed:
			return Rejectf("token %q exists; create one with another name", token.Name)
		case err != nil:
			return Rejectf("token name: %v", err)
		case len(token.Hash) != sha256.Size:
			return Rejectf("token %q: hash has %d bytes, expected %d", token.Name, len(token.Hash), sha256.Size)
		case slices.ContainsFunc(tokens, func(other *rpc.Token) bool { return bytes.Equal(other.Hash, token.Hash) }):
			return Rejectf("token %q has the hash of another token", token.Name)
		case len(tokens) == MaxTokenCount:
			return Rejectf("token %q exceeds the limit of %d tokens", token.Name, MaxTokenCount)
		}
		tokens = append(tokens, token)
	}
	for _, name := range revokedNames {
		removeToken(name)
	}
	slices.SortFunc(tokens, func(a, b *rpc.Token) int { return cmp.Compare(a.Name, b.Name) })
	u.Tokens = tokens
	u.setMessage(tokensKey, &rpc.ListTokensResponse{Tokens: tokens})
	return nil
}
