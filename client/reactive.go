package client

import (
	"errors"
	"fmt"
	"math"

	"fogsum.example/fogsum/internal/protocol/outcome"
)

// powerFactorTolerance covers a float parser that is off in the last digit, as that of pandas is. The signed energies
// determine the power factor to four decimals.
const powerFactorTolerance = 1e-12

func (t *Total) hasReactiveFields() bool {
	return t.TotalVarh != nil || t.PowerFactor != nil || t.ReactiveSignature != ""
}

// convertReactive returns the signed form of the reactive energy of total, and checks any power factor against it.
func convertReactive(total *Total) (result outcome.Reactive, err error) {
	if !total.hasReactiveFields() {
		return result, nil
	} else if total.TotalVarh == nil || total.TotalWh == nil {
		return result, errors.New("power_factor and reactive_signature need total_varh, and that needs total_wh")
	}
	expected, isDefined := outcome.ComputePowerFactor(*total.TotalWh, *total.TotalVarh)
	if total.PowerFactor != nil && !isDefined {
		return result, fmt.Errorf("power_factor is %g, expected none for 0 Wh and 0 varh", *total.PowerFactor)
	} else if total.PowerFactor != nil && !(math.Abs(*total.PowerFactor-expected) <= powerFactorTolerance) {
		return result, fmt.Errorf("power_factor is %g, expected %g", *total.PowerFactor, expected)
	}
	result = outcome.Reactive{IsPresent: true, TotalVarh: *total.TotalVarh}
	return result, decodeHex("reactive_signature", total.ReactiveSignature, result.Signature[:])
}
