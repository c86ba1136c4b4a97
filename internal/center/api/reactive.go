package api

import (
	"encoding/hex"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/segment/summary"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

// addReactive gives total the public form of the reactive energy of row, which is present.
func addReactive(total *client.Total, row *outcome.Outcome) {
	total.TotalVarh = new(row.Reactive.TotalVarh)
	total.PowerFactor = findPowerFactor(row.TotalWh, row.Reactive.TotalVarh)
	total.ReactiveSignature = hex.EncodeToString(row.Reactive.Signature[:])
}

// addReactiveSums gives rollup the reactive energy in sums, if there is any. rollup.Complete must be set.
func addReactiveSums(rollup *client.Rollup, sums *summary.Sums) {
	if rollup.ReactiveCount = sums[summary.ReactiveCount]; rollup.ReactiveCount == 0 {
		return
	}
	rollup.PublishedVarh = &sums[summary.TotalVarh]
	rollup.PowerFactor = findPowerFactor(sums[summary.ReactiveWh], sums[summary.TotalVarh])
	if rollup.Complete && rollup.ReactiveCount == sums[summary.PublishedCount] {
		rollup.TotalVarh = rollup.PublishedVarh
	}
}

func findPowerFactor(wh, varh int64) *float64 {
	if powerFactor, isDefined := outcome.ComputePowerFactor(wh, varh); isDefined {
		return &powerFactor
	}
	return nil
}
