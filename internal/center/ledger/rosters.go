package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// putRoster stores a roster whose signature and hashes the proposer has verified. following is the
// next one of the same change, or nil.
func (u *update) putRoster(next, following *roster.Roster, findEarliestChange func(*Group) uint32) error {
	group, err := u.findRosterGroup(next)
	if group == nil {
		return err
	}
	if next.Format == roster.ExtendedFormat {
		if err := u.RequireVersion(clusterversion.V5, "a roster with subtotals or reactive energy"); err != nil {
			return err
		}
	}
	schedule, err := group.Rosters.readWith(u.readRoster)
	if err != nil {
		return err
	}
	earliestChange, isFirst := findEarliestChange(group), len(group.Rosters) == 0
	closure := u.findReopening(group, next)
	if closure == nil && schedule.IsBackfill(next, following) {
		earliestChange = min(earliestChange, next.FirstInterval)
	}
	group = group.clone()
	if err := u.revokeEpochs(group, next); err != nil {
		return err
	}
	if closure != nil {
		group.addClosure(closure)
	}
	u.recordCenterKey(next)
	return u.commitRoster(group, next, earliestChange, isFirst)
}

// findRosterGroup returns the group of next, or nil if there is none or next is already stored.
func (u *update) findRosterGroup(next *roster.Roster) (*Group, error) {
	group := u.GetGroup(next.Neighborhood)
	if group == nil || group.Id != next.NeighborhoodID {
		return nil, Rejectf("roster of neighborhood %q: no neighborhood has that id and the number %d",
			next.NeighborhoodID, next.Neighborhood)
	}
	storedSignature, _, err := u.tx.Get(makeKey(prefixSignature, group.Number, uint32(next.Version)))
	previous := group.GetLatestRoster()
	if err != nil || bytes.Equal(storedSignature, next.Signature) ||
		previous != nil && bytes.Equal(previous.Signature, next.Signature) {
		return nil, err
	}
	return group, nil
}

// commitRoster stores next in group, which is a clone, if it may follow the rosters there.
func (u *update) commitRoster(group *Group, next *roster.Roster, earliestChange uint32, isFirst bool) error {
	schedule, err := group.Rosters.readWith(u.readRoster)
	if err != nil {
		return err
	}
	if err := checkRoster(group, schedule, next, earliestChange); err != nil {
		return Rejectf("%v", err)
	}
	u.addRoster(group, schedule, next, earliestChange, isFirst)
	group.ConfigVersion++
	u.storeGroup(group)
	u.setValue(makeKey(prefixSignature, group.Number, uint32(next.Version)), next.Signature)
	u.Metadata.DirectoryRevision++
	u.result.Count++
	return checkCenterKeys(u.signer.Deployment, group)
}

func checkRoster(group *Group, schedule roster.Schedule, next *roster.Roster, earliestChange uint32) error {
	latest, closing := group.GetLatestRoster(), group.GetClosingInterval()
	switch isNewEpoch := latest != nil && next.Epoch > latest.Epoch; {
	case isNewEpoch && group.FirstInterval < closing && closing < next.FirstInterval &&
		group.FindClosure(closing) == nil:
		return fmt.Errorf("neighborhood %q is closed from interval %d, and its intervals can have no gap",
			group.Id, closing)
	case isNewEpoch && next.IsClosing() && earliestChange <= group.FirstInterval:
		earliestChange = 0 // The neighborhood never opens, so the closure may precede its first interval.
	}
	return schedule.CheckNext(next, earliestChange)
}

func newRosterVersion(r *roster.Roster) *ledgerpb.RosterVersion {
	return &ledgerpb.RosterVersion{Epoch: uint32(r.Epoch), Version: uint32(r.Version), FirstInterval: r.FirstInterval}
}

// addRoster stores next, and adds it to g, whose rosters are schedule.
func (u *update) addRoster(
	g *Group, schedule roster.Schedule, next *roster.Roster, earliestChange uint32, isFirst bool,
) {
	version := newRosterVersion(next)
	if index := slices.Index(g.Rosters, g.FindEpoch(version.Epoch)); index >= 0 {
		next.LateKeys = schedule[index].LateKeys
		version.FirstInterval = max(min(earliestChange, schedule[index].ExpiryInterval), next.FirstInterval)
	} else if isFirst || !next.IsClosing() && g.LimitToOpen(math.MaxUint32) <= g.FirstInterval {
		schedule, g.FirstInterval, g.State.SettledBefore = nil, next.FirstInterval, next.FirstInterval
	}
	g.setRosters(schedule.Put(next), u.storeRoster(next))
	g.RosterVersions = slices.DeleteFunc(append(g.RosterVersions, version), func(v *ledgerpb.RosterVersion) bool {
		return g.FindEpoch(v.Epoch) == nil
	})
	slices.SortStableFunc(g.RosterVersions, func(a, b *ledgerpb.RosterVersion) int {
		return cmp.Compare(a.Epoch, b.Epoch)
	})
}

// putRosters calls putRoster for each of rosters. Fog nodes serve epochs in ascending order of certificate and
// version, so an amendment must come with a higher version of each later epoch.
func (u *update) putRosters(rosters [][]byte, putRoster func(next, following *roster.Roster) error) error {
	err := applyEachRoster(rosters, putRoster)
	if err != nil || len(rosters) == 0 {
		return err
	}
	return u.checkRosterOrder()
}

// applyEachRoster calls apply with each of the encoded rosters and the one that follows it, or nil.
func applyEachRoster(encoded [][]byte, apply func(next, following *roster.Roster) error) (err error) {
	rosters := make([]*roster.Roster, len(encoded)+1)
	for index, data := range encoded {
		if rosters[index], err = roster.Parse(data); err != nil {
			return Rejectf("%v", err)
		}
	}
	for index := 0; index < len(encoded) && err == nil; index++ {
		err = apply(rosters[index], rosters[index+1])
	}
	return err
}

func (s *State) checkRosterOrder() error {
	for _, group := range s.Groups() {
		if !slices.IsSortedFunc(group.Rosters, func(a, b *RosterSummary) int {
			return cmp.Or(cmp.Compare(a.Certificate.GetRank(), b.Certificate.GetRank()),
				cmp.Compare(a.Version, b.Version))
		}) {
			return Rejectf("neighborhood %q: an amendment lacks the next version of a later epoch", group.Id)
		}
	}
	return nil
}

// ReadRoster returns the latest roster of the epoch of record, which is in reader and may be newer than g.
func (g *Group) ReadRoster(reader keyvalue.Reader, record *Record) (r *roster.Roster, err error) {
	if summary := g.FindEpoch(record.Epoch); summary != nil && uint32(summary.Version) >= record.RosterVersion {
		r, _ = summary.Read(reader) // The second read reports any error other than a newer roster.
	}
	if r == nil {
		r, err = readRoster(reader, g.Number, record.Epoch)
	}
	if errors.Is(err, ErrSegmentUnavailable) {
		return nil, err // A revoked roster may have the same epoch number.
	} else if err != nil || record.Interval < r.FirstInterval {
		if revoked, err := readRevokedRoster(reader, g.Number, record); revoked != nil || err != nil {
			return revoked, err
		}
	}
	return r, err
}

// ReadRosterInForce is FindRoster over all stored epochs.
func (g *Group) ReadRosterInForce(reader keyvalue.Reader, interval uint32) (inForce *roster.Roster, err error) {
	if summary := g.FindRoster(interval); summary != nil {
		return summary.Read(reader)
	}
	inForce, _, _, err = readRosterInForce(reader, g.Number, interval)
	return inForce, err
}
