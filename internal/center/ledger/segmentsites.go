package ledger

// A restore imports the outcomes of a segment that its ledger does not list, and that ledger may predate their
// sites. So from cluster version 6 on, a segment has the sites too. An earlier one shows them only in its summary.

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/segment/summary"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

var errUnknownGroup = errors.New("its neighborhood does not exist")

// segmentSites maps a neighborhood to a whole site at each outcome that differs from the previous one. It omits the
// intervals without an outcome, because their sites can change between two builds of a segment.
type segmentSites map[uint32][]*rpc.SiteChange

// addOutcome takes the outcomes of a neighborhood in ascending order.
func (s segmentSites) addOutcome(neighborhood, interval uint32, location *site.Site) {
	changes := s[neighborhood]
	if last := len(changes) - 1; last < 0 || changes[last].Name != location.Name ||
		changes[last].Feeder != location.Feeder || changes[last].Substation != location.Substation {
		s[neighborhood] = append(changes, &rpc.SiteChange{
			FirstInterval: interval, Name: location.Name, Feeder: location.Feeder, Substation: location.Substation,
		})
	}
}

func (s segmentSites) writeRecords(add func(key, value []byte) error) error {
	return applyEach(slices.Sorted(maps.Keys(s)), func(neighborhood uint32) error {
		return add(makeKey(prefixSegmentSites, neighborhood),
			appendMessage(nil, &ledgerpb.Group{Number: neighborhood, SiteChanges: s[neighborhood]}))
	})
}

func readSegmentSites(file keyvalue.Reader) (segmentSites, error) {
	sites := segmentSites{}
	return sites, scanRange(file, makeKey(prefixSegmentSites), makeKey(prefixSegmentSites+1),
		func(_, value []byte) error {
			var stored ledgerpb.Group
			err := proto.Unmarshal(value, &stored)
			sites[stored.Number] = stored.SiteChanges
			return err
		})
}

// ScanSegmentOutcomes passes each outcome of file to visit, with its site if file has that. isMoved means that it
// lacks the site, and that the one in s may be wrong.
func (s *State) ScanSegmentOutcomes(
	file keyvalue.Reader, visit func(item *ledgerpb.ImportedOutcome, isMoved bool) error,
) error {
	header, err := readSegmentHeader(file)
	if header == nil {
		return err
	}
	var isMoved map[uint32]bool
	sites, sitesErr := readSegmentSites(file)
	if len(sites) == 0 && sitesErr == nil {
		isMoved, sitesErr = s.findMovedGroups(file, header)
	}
	// The outcomes before a damaged block are still worth an import.
	return errors.Join(sitesErr, scanOutcomeRecords(file, func(neighborhood, interval uint32, record []byte) error {
		item := &ledgerpb.ImportedOutcome{Neighborhood: neighborhood, Interval: interval, Record: bytes.Clone(record)}
		for _, change := range sites[neighborhood] {
			if change.FirstInterval <= interval {
				item.Name, item.Feeder, item.Substation = change.Name, change.Feeder, change.Substation
			}
		}
		return visit(item, isMoved[neighborhood])
	}))
}

func scanOutcomeRecords(file keyvalue.Reader, visit func(neighborhood, interval uint32, record []byte) error) error {
	return scanRange(file, makeKey(prefixOutcome), makeKey(prefixOutcome+1), func(key, value []byte) error {
		neighborhood, interval, err := parseOutcomeKey(key)
		if err != nil {
			return err
		}
		return visit(neighborhood, interval, value)
	})
}

// findMovedGroups returns the neighborhoods that may have had another feeder or substation in file than they have
// in s: those on one whose sums differ from the summary of file. It returns none if s lacks a neighborhood of file,
// because that one's sums would differ too.
func (s *State) findMovedGroups(file keyvalue.Reader, header *ledgerpb.Segment) (map[uint32]bool, error) {
	sums, sites := summary.NewBuilder(header.From, header.To), segmentSites{}
	if err := scanOutcomeRecords(file, s.newOutcomeAdder(sums, sites)); errors.Is(err, errUnknownGroup) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	isDifferent, err := sums.FindDifferentGroups(file)
	isMoved := map[uint32]bool{}
	for neighborhood, changes := range sites {
		isMoved[neighborhood] = slices.ContainsFunc(changes, func(change *rpc.SiteChange) bool {
			return isDifferent[summary.Group{Kind: summary.Feeder, Name: change.Feeder}] ||
				isDifferent[summary.Group{Kind: summary.Substation, Name: change.Substation}]
		})
	}
	return isMoved, err
}

// newOutcomeAdder returns a function that adds an outcome record to sums and sites, with its site in s.
func (s *State) newOutcomeAdder(
	sums *summary.Builder, sites segmentSites,
) func(neighborhood, interval uint32, record []byte) error {
	var parsed outcome.Outcome
	histories := map[uint32]site.History{}
	return func(neighborhood, interval uint32, record []byte) error {
		if _, err := parsed.Cut(neighborhood, interval, record); err != nil {
			return err
		}
		history := histories[neighborhood]
		if history == nil {
			group := s.GetGroup(neighborhood)
			if group == nil {
				return errUnknownGroup
			}
			history = site.BuildHistory(s.ListSiteChanges(group))
			histories[neighborhood] = history
		}
		location := history.FindSite(interval)
		sums.AddOutcome(&parsed, location)
		sites.addOutcome(neighborhood, interval, location)
		return nil
	}
}
