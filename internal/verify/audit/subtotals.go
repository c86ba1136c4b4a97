package audit

import (
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
)

const minSubtotalCount = 90

// The index of each name is its signed code.
var subtotalKindNames = []string{"", "phase", "tariff_class"}

// subtotalFields are those of a row of the API.
type subtotalFields struct {
	Subtotals []struct {
		Label         string `json:"label"`
		TotalWh       *int64 `json:"total_wh"`
		IncludedCount int    `json:"included_count"`
		EnrolledCount int    `json:"enrolled_count"`
	} `json:"subtotals,omitempty"`
	SubtotalsBy        string `json:"subtotals_by,omitempty"`
	SubtotalsReason    string `json:"subtotals_reason,omitempty"`
	SubtotalsSignature string `json:"subtotals_signature,omitempty"`
}

// getResult returns the outcome of r, with its subtotals in the form of the record.
func (r row) getResult() outcome {
	result := r.outcome
	result.SubtotalWh = map[string]int64{}
	for _, subtotal := range r.Subtotals {
		if subtotal.TotalWh != nil {
			result.SubtotalWh[subtotal.Label] = *subtotal.TotalWh
		}
	}
	return result
}

// verifySubtotals follows "Verifying an export" in docs/api.md.
func (h *History) verifySubtotals(key ed25519.PublicKey, r row) error {
	if len(r.Subtotals) == 0 {
		return nil
	}
	message, messageErr := h.encodeSignedMessage("fogsum/v1/outcome-subtotals", r)
	message = append(message, byte(slices.Index(subtotalKindNames, r.SubtotalsBy)), byte(len(r.Subtotals)))
	for _, subtotal := range r.Subtotals {
		message = append(append(message, byte(len(subtotal.Label))), subtotal.Label...)
	}
	message = append(message, byte(slices.Index(reasonNames, r.SubtotalsReason)))
	subtotalWh := r.getResult().SubtotalWh
	for _, subtotal := range r.Subtotals {
		message = binary.BigEndian.AppendUint32(message, uint32(subtotal.IncludedCount))
		message = binary.BigEndian.AppendUint32(message, uint32(subtotal.EnrolledCount))
		message = binary.BigEndian.AppendUint64(message, uint64(subtotalWh[subtotal.Label]))
	}
	signature, signatureErr := hex.DecodeString(r.SubtotalsSignature)
	if err := errors.Join(messageErr, signatureErr); err != nil || ed25519.Verify(key, message, signature) {
		return err
	}
	return errors.New("subtotals_signature does not verify")
}

// checkSubtotals requires exact subtotals if every label meets its floor, and otherwise none.
func (c *checker) checkSubtotals(t *total, o outcome) {
	sumsWh, counts, meetsFloors := map[string]int64{}, map[string]int{}, len(t.neighborhood.LabelSizes) > 0
	for _, meter := range o.Included {
		sumsWh[t.readings[meter].Label] += t.readings[meter].Wh
		counts[t.readings[meter].Label]++
	}
	for label, size := range t.neighborhood.LabelSizes {
		meetsFloors = meetsFloors && counts[label] >= max(minSubtotalCount, size-size/10)
	}
	switch {
	case !meetsFloors && len(o.SubtotalWh) > 0:
		c.addViolation("below_privacy_floor", t, "the subtotals include %v of %v meters", counts,
			t.neighborhood.LabelSizes)
	case meetsFloors && !maps.Equal(o.SubtotalWh, sumsWh):
		c.addViolation("wrong_total", t, "subtotal_wh is %v, expected %v", o.SubtotalWh, sumsWh)
	case meetsFloors:
		c.Coverage["totals_with_subtotals"]++
	}
}
