package api

import (
	"encoding/hex"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

// addSubtotals gives total the public form of subtotals, which are present.
func addSubtotals(total *client.Total, subtotals *outcome.Subtotals) {
	total.SubtotalsBy, total.SubtotalsReason = subtotals.Kind.String(), subtotals.Reason.String()
	total.SubtotalsSignature = hex.EncodeToString(subtotals.Signature[:])
	total.Subtotals = make([]client.Subtotal, subtotals.CountLabels())
	for index, value := range subtotals.Values[:len(total.Subtotals)] {
		total.Subtotals[index] = client.Subtotal{
			Label: subtotals.Labels[index], IncludedCount: int(value.IncludedCount),
			EnrolledCount: int(value.EnrolledCount),
		}
		if subtotals.IsReleased() {
			total.Subtotals[index].TotalWh = new(value.TotalWh)
		}
	}
}
