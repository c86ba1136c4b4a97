package ledger

import (
	"slices"
	"strings"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// maxFeedersSize is in bytes, and lets one message list all feeders. It holds about 200,000 ratings.
const maxFeedersSize = 3 << 20

func changeFeeders(u *update, changes []*rpc.FeederChange) error {
	if len(changes) == 0 || !u.HasVersion(clusterversion.V5) {
		return nil // A node of version 4 does not know the field.
	}
	if err := applyFeederChanges(u, changes); err != nil {
		return err
	} else if size := storeFeeders(u); size > maxFeedersSize {
		return Rejectf("the names and ratings of all feeders would have %d bytes, expected at most %d",
			size, maxFeedersSize)
	}
	return nil
}

func applyFeederChanges(u *update, changes []*rpc.FeederChange) (err error) {
	previous := u.Feeders
	if u.Feeders, err = u.Feeders.ApplyChanges(changes); err != nil {
		return Rejectf("%v", err)
	}
	earliest := u.Metadata.LatestInterval + 1
	for _, change := range changes {
		former := previous.GetCurrentName(change.Name)
		if change.NewName == "" || change.NewName == former || !u.HasVersion(clusterversion.V6) {
			continue
		} else if u.Feeders[former].DatedNames == nil { // A move to the new name takes the former one until then.
			u.Feeders = u.Feeders.WithDatedName(former, earliest)
		}
		u.Feeders = u.Feeders.WithDatedName(change.NewName, max(change.RenameInterval, earliest))
		u.Metadata.DirectoryRevision++
	}
	return nil
}

func storeFeeders(u *update) (size int) {
	encoded := appendMessage(nil, &rpc.ListFeedersResponse{Feeders: u.Feeders.List()})
	u.setValue(makeKey(prefixFeeders), encoded)
	return len(encoded)
}

// listRespelledFeeders renames each feeder that was rated before any neighborhood was on it, if neighborhoods have
// come to spell it in another letter case.
func (s *State) listRespelledFeeders() (changes []*rpc.FeederChange) {
	if len(s.Feeders) == 0 || !s.HasVersion(clusterversion.V6) {
		return nil
	}
	isUsed, spellings := map[string]bool{}, map[string]string{}
	for _, group := range s.Groups() {
		for _, change := range s.listStoredChanges(group) {
			if isUsed[change.Feeder] = true; s.Feeders[change.Feeder] == nil {
				spellings[strings.ToLower(change.Feeder)] = change.Feeder
			}
		}
	}
	for _, feeder := range s.Feeders.List() {
		name := s.Feeders.GetCurrentName(feeder.Names[0])
		spelling := spellings[strings.ToLower(name)]
		if spelling != "" && !slices.ContainsFunc(feeder.Names, func(name string) bool { return isUsed[name] }) {
			changes = append(changes, &rpc.FeederChange{Name: name, NewName: spelling})
			delete(spellings, strings.ToLower(name))
		}
	}
	return changes
}

// convertFormat5Feeders dates the current name of each renamed feeder. Cluster version 5 stores a rename as an entry
// of each neighborhood, which would end a move before it, so this deletes those that are not settled.
func convertFormat5Feeders(u *update) error {
	if len(u.Feeders) == 0 {
		return nil
	}
	earliest := u.Metadata.LatestInterval + 1
	for _, group := range u.clone().Groups() {
		history, remaining := site.BuildHistory(group.SiteChanges), group.SiteChanges
		for _, s := range history {
			if s.FirstInterval >= earliest && u.Feeders.IsRename(history, s.FirstInterval) {
				remaining, _ = site.Withdraw(remaining, site.FieldFeeder, s.FirstInterval)
			}
		}
		if !slices.Equal(remaining, group.SiteChanges) {
			group = group.clone()
			group.SiteChanges = remaining
			u.storeGroup(group)
		}
	}
	for _, feeder := range u.Feeders.List() {
		if count := len(feeder.Names); count > 1 {
			u.Feeders = u.Feeders.WithDatedName(feeder.Names[count-1], earliest)
		}
	}
	err := applyFeederChanges(u, u.listRespelledFeeders())
	storeFeeders(u)
	return err
}

func (s *State) loadFeeders(reader keyvalue.Reader) error {
	var stored rpc.ListFeedersResponse
	_, err := readMessage(reader, makeKey(prefixFeeders), &stored)
	s.Feeders = site.IndexFeeders(stored.Feeders)
	return err
}
