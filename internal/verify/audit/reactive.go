package audit

import (
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
)

// reactiveFields are those of a row of the API that the record lacks.
type reactiveFields struct {
	PowerFactor       *float64 `json:"power_factor,omitempty"`
	ReactiveSignature string   `json:"reactive_signature,omitempty"`
}

// verifyReactive follows "Verifying an export" in docs/api.md.
func (h *History) verifyReactive(key ed25519.PublicKey, r row) error {
	if r.TotalVarh == nil || r.TotalWh == nil {
		return nil
	}
	wh := math.Abs(float64(*r.TotalWh))
	if apparent := math.Hypot(wh, float64(*r.TotalVarh)); (r.PowerFactor != nil) != (apparent > 0) ||
		apparent > 0 && math.Abs(*r.PowerFactor-wh/apparent) > 0.000051 {
		return fmt.Errorf("power_factor is not that of %d Wh and %d varh", *r.TotalWh, *r.TotalVarh)
	}
	message, messageErr := h.encodeSignedMessage("fogsum/v1/outcome-reactive", r)
	message = binary.BigEndian.AppendUint64(message, uint64(*r.TotalVarh))
	signature, signatureErr := hex.DecodeString(r.ReactiveSignature)
	if err := errors.Join(messageErr, signatureErr); err != nil || ed25519.Verify(key, message, signature) {
		return err
	}
	return errors.New("reactive_signature does not verify")
}

// checkReactive requires the exact total_varh if the included readings have reactive energy, and otherwise none.
func (c *checker) checkReactive(t *total, o outcome) {
	sumVarh, count := int64(0), 0
	for _, meter := range o.Included {
		if varh := t.readings[meter].Varh; varh != nil {
			sumVarh, count = sumVarh+*varh, count+1
		}
	}
	switch {
	case o.TotalVarh == nil && count == 0:
	case o.TotalVarh == nil:
		c.addViolation("wrong_total", t, "total_varh is absent, expected %d", sumVarh)
	case count < len(o.Included) || *o.TotalVarh != sumVarh:
		c.addViolation("wrong_total", t, "total_varh is %d, but %d of %d included readings have varh, with the sum %d",
			*o.TotalVarh, count, len(o.Included), sumVarh)
	default:
		c.Coverage["totals_with_reactive_energy"]++
	}
}
