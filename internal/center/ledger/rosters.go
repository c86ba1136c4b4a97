package ledger

import (
	"bytes"
	"fmt"
	"math"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// putRoster stores a roster whose signature and hashes the proposer has verified.
func (u *update) putRoster(data []byte, findEarliestChange func(*Group) uint32) error {
	next, err := roster.Parse(data)
	if err != nil {
		return Rejectf("%v", err)
	}
	group := u.GetGroup(next.Neighborhood)
	if group == nil || group.Id != next.NeighborhoodID {
		return Rejectf("roster of neighborhood %q: no neighborhood has that id and the number %d",
			next.NeighborhoodID, next.Neighborhood)
	}
	signatureKey := makeKey(prefixSignature, group.Number, uint32(next.Version))
	storedSignature, _, err := u.tx.Get(signatureKey)
	previous := group.GetLatestRoster()
	if err != nil || bytes.Equal(storedSignature, next.Signature) ||
		previous != nil && bytes.Equal(previous.Signature, next.Signature) {
		return err
	}
	earliestChange := findEarliestChange(group)
	if err := roster.CheckSuccessor(previous, next, earliestChange); err != nil {
		return Rejectf("%v", err)
	}

	group = group.clone()
	version := &ledgerpb.RosterVersion{
		Epoch: uint32(next.Epoch), Version: uint32(next.Version), FirstInterval: next.FirstInterval,
	}
	switch {
	case previous == nil:
		group.FirstInterval, group.State.SettledBefore = next.FirstInterval, next.FirstInterval
	case previous.Epoch == next.Epoch:
		next.LateKeys = previous.LateKeys
		version.FirstInterval = max(min(earliestChange, previous.ExpiryInterval), next.FirstInterval)
		group.Rosters = group.Rosters[:len(group.Rosters)-1]
	}
	group.Rosters = append(group.Rosters, next)
	group.RosterVersions = append(group.RosterVersions, version)
	group.ConfigVersion++
	u.storeGroup(group)
	u.storeRoster(next)
	u.setValue(signatureKey, next.Signature)
	u.Metadata.DirectoryRevision++
	u.result.Count++
	return checkCenterKeys(u.signer.Deployment, group)
}

// ReadRoster returns the latest roster of any stored epoch of g. minVersion is that
// of a record in reader, which may be newer than g.
func (g *Group) ReadRoster(reader keyvalue.Reader, epoch, minVersion uint32) (*roster.Roster, error) {
	if cached := g.FindEpoch(epoch); cached != nil && uint32(cached.Version) >= minVersion {
		return cached, nil
	}
	return readRoster(reader, g.Number, epoch)
}

// ReadRosterInForce is FindRoster over all stored epochs.
func (g *Group) ReadRosterInForce(reader keyvalue.Reader, interval uint32) (inForce *roster.Roster, err error) {
	if cached := g.FindRoster(interval); cached != nil {
		return cached, nil
	}
	err = scanRange(reader, makeKey(prefixRoster, g.Number), makeKey(prefixRoster, g.Number, math.MaxUint32),
		func(_, value []byte) error {
			stored, err := roster.Parse(value)
			if err == nil && stored.FirstInterval <= interval {
				inForce = stored
			}
			return err
		})
	return inForce, err
}

func readRoster(reader keyvalue.Reader, neighborhood, epoch uint32) (*roster.Roster, error) {
	value, found, err := reader.Get(makeKey(prefixRoster, neighborhood, epoch))
	if err != nil {
		return nil, err
	}
	if !found {
		return nil, fmt.Errorf("neighborhood %d has no roster of epoch %d", neighborhood, epoch)
	}
	return roster.Parse(value)
}
