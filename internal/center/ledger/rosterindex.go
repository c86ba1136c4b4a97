package ledger

import (
	"bytes"
	"hash/fnv"
	"maps"
	"math"
	"slices"
	"sync"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// RosterIndex answers questions about all stored epochs, which State does not hold. It
// is derived from the store on demand, takes 4 bytes for each meter ever enrolled, and
// is safe for concurrent use. See journal/meter-lookup.md.
type RosterIndex struct {
	// summaries maps the number of a neighborhood to its *indexedGroup.
	summaries sync.Map
}

type indexedGroup struct {
	// signature is that of the latest roster. Every change to any epoch replaces it.
	signature []byte
	// meterHashes is ascending. A collision only costs a needless read.
	meterHashes []uint32
	limits      []roster.DatedLimits
}

// UpdateGroup reads the rosters of group if they have changed. The other methods do
// the same, so it only takes that delay off them.
func (i *RosterIndex) UpdateGroup(reader keyvalue.Reader, group *Group) error {
	_, err := i.loadSummary(reader, group)
	return err
}

// ListLimits returns the limits of group, in order of time, for at least the intervals
// from firstInterval on. It reads nothing if group.Rosters covers them.
func (i *RosterIndex) ListLimits(
	reader keyvalue.Reader, group *Group, firstInterval uint32,
) ([]roster.DatedLimits, error) {
	if group.FindRoster(max(firstInterval, group.FirstInterval)) == nil {
		summary, err := i.loadSummary(reader, group)
		return summary.limits, err
	}
	var limits []roster.DatedLimits
	for _, r := range group.Rosters {
		limits = appendLimits(limits, &r.Header)
	}
	return limits, nil
}

func (i *RosterIndex) loadSummary(reader keyvalue.Reader, group *Group) (*indexedGroup, error) {
	latest := group.GetLatestRoster()
	if latest == nil {
		return &indexedGroup{}, nil
	}
	if value, found := i.summaries.Load(group.Number); found {
		if cached := value.(*indexedGroup); bytes.Equal(cached.signature, latest.Signature) {
			return cached, nil
		}
	}
	summary, hashes := &indexedGroup{signature: bytes.Clone(latest.Signature)}, map[uint32]struct{}{}
	epochs, err := readEpochs(reader, group.Number)
	if err != nil {
		return summary, err
	}
	for _, epoch := range epochs {
		summary.limits = appendLimits(summary.limits, epoch.getHeader())
		for id := range epoch.listMeters {
			hashes[hashName(id)] = struct{}{}
		}
	}
	summary.meterHashes = slices.AppendSeq(make([]uint32, 0, len(hashes)), maps.Keys(hashes))
	slices.Sort(summary.meterHashes)
	i.summaries.Store(group.Number, summary)
	return summary, nil
}

// appendLimits adds the limits of the next epoch, which supersedes those that do not
// start before it.
func appendLimits(limits []roster.DatedLimits, next *roster.Header) []roster.DatedLimits {
	limits = slices.DeleteFunc(limits, func(l roster.DatedLimits) bool { return l.FirstInterval >= next.FirstInterval })
	if next.IsClosing() || len(limits) > 0 && limits[len(limits)-1].Limits == next.Limits {
		return limits
	}
	return append(limits, roster.DatedLimits{FirstInterval: next.FirstInterval, Limits: next.Limits})
}

func hashName(name string) uint32 {
	hash := fnv.New32a()
	_, _ = hash.Write([]byte(name)) // A hash returns no error.
	return hash.Sum32()
}

// HasListedKey reports whether any stored roster of neighborhood has a member with key.
func HasListedKey(reader keyvalue.Reader, neighborhood uint32, key keys.Public) (isListed bool, err error) {
	epochs, err := readEpochs(reader, neighborhood)
	for _, epoch := range epochs {
		for _, listed := range epoch.listMeters {
			isListed = isListed || bytes.Equal(listed, key[:])
		}
	}
	return isListed, err
}

// scanRosters calls visit with the latest roster of each epoch of a neighborhood that is in
// the database, in ascending order. visit may retain its argument.
func scanRosters(reader keyvalue.Reader, neighborhood uint32, visit func(*roster.Roster)) error {
	return scanRange(reader, makeKey(prefixRoster, neighborhood), makeKey(prefixRoster, neighborhood, math.MaxUint32),
		func(_, value []byte) error {
			stored, err := roster.Parse(slices.Clone(value))
			if err == nil {
				visit(stored)
			}
			return err
		})
}
