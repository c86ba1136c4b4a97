package client

import (
	"errors"
	"fmt"

	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/partition"
)

// The values of Total.SubtotalsBy.
const (
	SubtotalsByPhase       = "phase"
	SubtotalsByTariffClass = "tariff_class"
)

// Subtotal is the part of a published total whose meters have one label.
type Subtotal struct {
	// Label is a phase (A, B or C) or a tariff class.
	Label string `json:"label" parquet:"label,dict"`
	// TotalWh is nil if Total.SubtotalsReason says why the subtotals are withheld.
	TotalWh *int64 `json:"total_wh" parquet:"total_wh"`
	// IncludedCount is the number of the total's readings that have the label.
	IncludedCount int `json:"included_count" parquet:"included_count"`
	EnrolledCount int `json:"enrolled_count" parquet:"enrolled_count"`
}

func (t *Total) hasSubtotalFields() bool {
	return len(t.Subtotals) > 0 || t.SubtotalsBy != "" || t.SubtotalsReason != "" || t.SubtotalsSignature != ""
}

// convertSubtotals returns the signed form of the subtotals of total.
func convertSubtotals(total *Total) (result outcome.Subtotals, err error) {
	if !total.hasSubtotalFields() {
		return result, nil
	}
	labels := make([]string, len(total.Subtotals))
	for index, subtotal := range total.Subtotals {
		labels[index] = subtotal.Label
	}
	kind, err := partition.ParseKind(total.SubtotalsBy)
	if err != nil || kind == partition.None {
		return result, fmt.Errorf("subtotals_by is %.40q, expected phase or tariff_class", total.SubtotalsBy)
	}
	if result.Partition, err = partition.New(kind, labels...); err != nil {
		return result, err
	}
	if result.Reason, err = outcome.ParseReason(total.SubtotalsReason); err != nil {
		return result, fmt.Errorf("subtotals: %w", err)
	}
	for index, subtotal := range total.Subtotals {
		if (subtotal.TotalWh != nil) != result.IsReleased() {
			return result, errors.New("each subtotal has total_wh only and always without a subtotals_reason")
		} else if !fitsUint32(subtotal.IncludedCount) || !fitsUint32(subtotal.EnrolledCount) {
			return result, fmt.Errorf("a count of subtotal %q is out of range", subtotal.Label)
		}
		value := &result.Values[index]
		value.IncludedCount, value.EnrolledCount = uint32(subtotal.IncludedCount), uint32(subtotal.EnrolledCount)
		if subtotal.TotalWh != nil {
			value.TotalWh = *subtotal.TotalWh
		}
	}
	return result, decodeHex("subtotals_signature", total.SubtotalsSignature, result.Signature[:])
}
