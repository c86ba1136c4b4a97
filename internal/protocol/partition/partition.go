// Package partition defines the labels by which a neighborhood's total is split into subtotals,
// and the rule that decides whether they are released. journal/threshold.md proves that rule.
package partition

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	// MaxLabelCount is the number of subtotals in the finest partition.
	MaxLabelCount = 3
	// MaxLabelLength is the length in bytes of the longest label.
	MaxLabelLength = 32
)

// Kind says what the labels mean. The values are stored and signed.
type Kind uint8

// None is the kind of a neighborhood without subtotals.
const (
	None Kind = iota
	Phase
	TariffClass
)

var kindNames = []string{None: "none", Phase: "phase", TariffClass: "tariff_class"}

// String returns the name that the API and the inventory use.
func (k Kind) String() string {
	if int(k) >= len(kindNames) {
		return fmt.Sprintf("partition(%d)", uint8(k))
	}
	return kindNames[k]
}

// ParseKind is the inverse of Kind.String.
func ParseKind(name string) (Kind, error) {
	index := slices.Index(kindNames, name)
	if index < 0 {
		return None, fmt.Errorf("the kind of subtotals is %q, expected one of %q", name, kindNames)
	}
	return Kind(index), nil
}

// Partition names the subtotals of a neighborhood. The zero value is that of one without any.
type Partition struct {
	Kind Kind
	// Labels has the labels in ascending order, and then empty strings.
	Labels [MaxLabelCount]string
}

// New returns the partition with labels, which must be ascending.
func New(kind Kind, labels ...string) (Partition, error) {
	if len(labels) > MaxLabelCount || slices.Contains(labels, "") {
		return Partition{}, fmt.Errorf("the labels are %.40q, expected at most %d and no empty one", labels,
			MaxLabelCount)
	}
	p := Partition{Kind: kind}
	copy(p.Labels[:], labels)
	return p, p.Validate()
}

// CountLabels returns the number of subtotals, which is 0, 2 or 3 in a valid partition.
func (p *Partition) CountLabels() int {
	count := len(p.Labels)
	for count > 0 && p.Labels[count-1] == "" {
		count--
	}
	return count
}

// ListLabels returns the labels by label index. The result aliases p.
func (p *Partition) ListLabels() []string { return p.Labels[:p.CountLabels()] }

// String returns a description for the operator, such as "phase A, B, C".
func (p Partition) String() string {
	return strings.TrimSpace(p.Kind.String() + " " + strings.Join(p.ListLabels(), ", "))
}

// Validate returns an error unless p is the zero value, or has a kind and at least two ascending labels.
func (p *Partition) Validate() error {
	labels := p.ListLabels()
	switch {
	case *p == Partition{}:
		return nil
	case p.Kind != Phase && p.Kind != TariffClass:
		return fmt.Errorf("the kind of subtotals is %s, expected %s or %s", p.Kind, Phase, TariffClass)
	case len(labels) < 2:
		return fmt.Errorf("subtotals by %s have %d labels, expected at least 2", p.Kind, len(labels))
	}
	for index, label := range labels {
		if err := ValidateLabel(label); err != nil {
			return err
		}
		if index > 0 && label <= labels[index-1] {
			return fmt.Errorf("label %q follows %q, expected ascending labels", label, labels[index-1])
		}
	}
	return nil
}

// ValidateLabel checks that label is 1 to MaxLabelLength bytes of printable UTF-8, without leading or trailing space.
func ValidateLabel(label string) error {
	isUnprintable := func(r rune) bool { return !unicode.IsGraphic(r) }
	switch {
	case label == "" || len(label) > MaxLabelLength:
		return fmt.Errorf("label %.40q has %d bytes, expected 1 to %d", label, len(label), MaxLabelLength)
	case !utf8.ValidString(label) || strings.ContainsFunc(label, isUnprintable) || strings.TrimSpace(label) != label:
		return fmt.Errorf("label %q is not printable UTF-8 without leading or trailing space", label)
	}
	return nil
}

// Append appends u8 kind || u8 label_count || each label with a u8 length prefix.
func (p *Partition) Append(dst []byte) []byte {
	dst = append(dst, byte(p.Kind), byte(p.CountLabels()))
	for _, label := range p.ListLabels() {
		dst = append(append(dst, byte(len(label))), label...)
	}
	return dst
}

var errTruncated = errors.New("the labels of the subtotals are truncated")

// Cut decodes the result of Append at the start of data, and returns the rest.
func Cut(data []byte) (p Partition, rest []byte, err error) {
	if len(data) < 2 {
		return p, nil, errTruncated
	}
	labels := make([]string, 0, MaxLabelCount)
	for rest = data[2:]; len(labels) < int(data[1]); rest = rest[1+int(rest[0]):] {
		if len(rest) == 0 || len(rest) <= int(rest[0]) {
			return p, nil, errTruncated
		}
		labels = append(labels, string(rest[1:1+int(rest[0])]))
	}
	p, err = New(Kind(data[0]), labels...)
	return p, rest, err
}
