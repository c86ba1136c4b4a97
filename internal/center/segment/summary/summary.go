// Package summary precomputes the sums behind roll-ups. For the fleet, each feeder and each substation, a summary has
// the sums of every single interval. So it serves any period in any time zone, and also a peak.
//
// Invariant: the records of a summary are a function of its outcomes and their sites, and are part of a segment's
// digest. A change of their encoding needs a new cluster version.
package summary

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/segment/cellset"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/partition"
)

const (
	// KeyPrefix is the first byte of each key. Then come a Group and a zero byte, and a Label or withheldSuffix.
	KeyPrefix      = 0x40
	withheldSuffix = 0xff
	// WindowLength divides the first and the end interval of a summary. Its outcomes are added window by window.
	WindowLength = 4
)

// GroupKind says what a Group is. The values are stored.
type GroupKind uint8

// The kinds of group.
const (
	Fleet GroupKind = iota
	Feeder
	Substation
)

// Group is a set of neighborhoods, which may change at any interval. The fleet has no name.
type Group struct {
	Kind GroupKind
	Name string
}

func (g Group) makeKey() []byte {
	return append(append([]byte{KeyPrefix, byte(g.Kind)}, g.Name...), 0)
}

// Label selects a series of a group. The zero value has all its outcomes. A Kind without a Name has the totals
// whose subtotals of that kind are released.
type Label struct {
	Kind partition.Kind
	Name string
}

// Compare orders labels as their keys are.
func (l Label) Compare(other Label) int {
	return cmp.Or(cmp.Compare(l.Kind, other.Kind), cmp.Compare(l.Name, other.Name))
}

// Gap is a total that a sum lacks.
type Gap struct {
	Interval, Neighborhood uint32
	Reason                 outcome.Reason
}

// Compare orders gaps by interval, then by neighborhood.
func (g Gap) Compare(other Gap) int {
	return cmp.Or(cmp.Compare(g.Interval, other.Interval), cmp.Compare(g.Neighborhood, other.Neighborhood))
}

type groupBuilder struct {
	all      seriesWriter
	labelled map[Label]*seriesWriter
	withheld []Gap
}

func (g *groupBuilder) findSeries(label Label) *seriesWriter {
	if label.Kind == partition.None {
		return &g.all
	}
	if g.labelled[label] == nil {
		g.labelled[label] = &seriesWriter{}
	}
	return g.labelled[label]
}

// Builder computes a summary.
type Builder struct {
	from, to uint32
	cells    *cellset.Builder
	groups   map[Group]*groupBuilder
	// groupsBySite saves three lookups by name for each outcome.
	groupsBySite map[*site.Site][3]*groupBuilder
}

// NewBuilder returns a Builder for the intervals from <= t < to.
func NewBuilder(from, to uint32) *Builder {
	return &Builder{
		from: from, to: to, cells: cellset.NewBuilder(from, to), groups: map[Group]*groupBuilder{},
		groupsBySite: map[*site.Site][3]*groupBuilder{},
	}
}

// AddOutcome adds a final outcome, whose site is location. It is in no earlier window than the previous one, and
// the intervals of one neighborhood ascend.
func (b *Builder) AddOutcome(row *outcome.Outcome, location *site.Site) {
	groups, isKnown := b.groupsBySite[location]
	if !isKnown {
		for index, group := range []Group{{Fleet, ""}, {Feeder, location.Feeder}, {Substation, location.Substation}} {
			if b.groups[group] == nil {
				b.groups[group] = &groupBuilder{labelled: map[Label]*seriesWriter{}}
			}
			groups[index] = b.groups[group]
		}
		b.groupsBySite[location] = groups
	}
	b.cells.AddCell(row.Neighborhood, row.Interval)
	offset := row.Interval - b.from
	Split(row, func(label Label, sums Sums) {
		for _, group := range groups {
			series := group.findSeries(label)
			series.advance(offset)
			series.window[offset-series.offset].Add(&sums)
		}
	})
	if row.Status != outcome.Published {
		for _, group := range groups {
			group.withheld = append(group.withheld, Gap{row.Interval, row.Neighborhood, row.Reason})
		}
	}
}

// GetCells returns the cells of the outcomes so far.
func (b *Builder) GetCells() cellset.Set { return b.cells.Build() }

// WriteRecords ends the summary, and passes its records to add in ascending order. add may retain them.
func (b *Builder) WriteRecords(add func(key, value []byte) error) error {
	for _, group := range slices.SortedFunc(maps.Keys(b.groups), func(a, b Group) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Name, b.Name))
	}) {
		g := b.groups[group]
		g.labelled[Label{}] = &g.all
		for _, label := range slices.SortedFunc(maps.Keys(g.labelled), Label.Compare) {
			key := append(append(group.makeKey(), byte(label.Kind)), label.Name...)
			if err := add(key, g.labelled[label].finish(b.to-b.from)); err != nil {
				return err
			}
		}
		if len(g.withheld) > 0 {
			if err := add(append(group.makeKey(), withheldSuffix), encodeGaps(g.withheld, b.from)); err != nil {
				return err
			}
		}
	}
	return nil
}

// FindDifferentGroups ends the summary, and returns those of its groups that have other sums in records.
func (b *Builder) FindDifferentGroups(records keyvalue.Reader) (map[Group]bool, error) {
	isDifferent := map[Group]bool{}
	return isDifferent, b.WriteRecords(func(key, value []byte) error {
		stored, _, err := records.Get(key)
		if name, _, _ := bytes.Cut(key[2:], []byte{0}); !bytes.Equal(stored, value) {
			isDifferent[Group{GroupKind(key[1]), string(name)}] = true
		}
		return err
	})
}

// encodeGaps sorts gaps, and returns three uvarints for each: the rise of the interval, the neighborhood and
// the reason.
func encodeGaps(gaps []Gap, previous uint32) (encoded []byte) {
	slices.SortFunc(gaps, Gap.Compare)
	for _, gap := range gaps {
		for _, value := range []uint32{gap.Interval - previous, gap.Neighborhood, uint32(gap.Reason)} {
			encoded = binary.AppendUvarint(encoded, uint64(value))
		}
		previous = gap.Interval
	}
	return encoded
}

// ReadWithheld returns the withheld totals of group in a summary that begins with from, ascending.
func ReadWithheld(records keyvalue.Reader, group Group, from uint32) (gaps []Gap, err error) {
	encoded, _, err := records.Get(append(group.makeKey(), withheldSuffix))
	for interval := from; len(encoded) > 0; {
		var values [3]uint64
		for index := range values {
			value, size := binary.Uvarint(encoded)
			if size <= 0 {
				return nil, errMalformed
			}
			values[index], encoded = value, encoded[size:]
		}
		interval += uint32(values[0])
		gaps = append(gaps, Gap{interval, uint32(values[1]), outcome.Reason(values[2])})
	}
	return gaps, err
}

// ReadSeries returns the series of group in a summary whose labels are of kind, in their order. It returns none if
// the summary has no such outcome.
func ReadSeries(records keyvalue.Reader, group Group, kind partition.Kind) (series []Series, err error) {
	lower := append(group.makeKey(), byte(kind))
	scanErr := records.Scan(lower, append(group.makeKey(), byte(kind)+1), func(key, value []byte) bool {
		next := Series{Label: Label{kind, string(key[len(lower):])}}
		next.encoded, err = addDifference(&next.Total, bytes.Clone(value))
		if err == nil {
			next.encoded, err = next.Extremes.cut(next.encoded)
		}
		series = append(series, next)
		return err == nil
	})
	return series, cmp.Or(scanErr, err)
}
