package ledger

import (
	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// maxFeedersSize is in bytes, and lets one message list all feeders. It holds about 200,000 ratings.
const maxFeedersSize = 3 << 20

func changeFeeders(u *update, changes []*rpc.FeederChange) (err error) {
	if len(changes) == 0 || !u.HasVersion(clusterversion.V5) {
		return nil // A node of version 4 does not know the field.
	}
	if u.Feeders, err = u.Feeders.ApplyChanges(changes); err != nil {
		return Rejectf("%v", err)
	}
	encoded := appendMessage(nil, &rpc.ListFeedersResponse{Feeders: u.Feeders.List()})
	if len(encoded) > maxFeedersSize {
		return Rejectf("the names and ratings of all feeders would have %d bytes, expected at most %d",
			len(encoded), maxFeedersSize)
	}
	u.setValue(makeKey(prefixFeeders), encoded)
	return nil
}

func (s *State) loadFeeders(reader keyvalue.Reader) error {
	var stored rpc.ListFeedersResponse
	_, err := readMessage(reader, makeKey(prefixFeeders), &stored)
	s.Feeders = site.IndexFeeders(stored.Feeders)
	return err
}
