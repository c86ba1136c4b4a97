package centertest

import (
	"math/rand/v2"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// DrawOutcome returns a final outcome of 10 meters, with a random signature. A tenth are withheld, and
// half of the others have subtotals.
func DrawOutcome(random *rand.Rand, neighborhood, interval uint32) outcome.Outcome {
	o := outcome.Outcome{
		Neighborhood: neighborhood, Interval: interval, Status: outcome.Withheld, ReportedCount: 9, EnrolledCount: 10,
		SettledUnixMs: random.Int64N(1 << 40),
	}
	for index := range o.Signature {
		o.Signature[index] = byte(random.Uint32())
	}
	if random.IntN(10) == 0 {
		o.Reason = []outcome.Reason{outcome.ReasonDropout, outcome.ReasonExpired}[random.IntN(2)]
		return o
	}
	o.Status, o.TotalWh = outcome.Published, random.Int64N(1<<36)-1<<35
	if random.IntN(2) == 0 {
		return o
	}
	labels := [][]string{{"A", "B"}, {"A", "C"}, {"B", "C"}}[random.IntN(3)]
	kind := []partition.Kind{partition.Phase, partition.Phase, partition.TariffClass}[random.IntN(3)]
	o.Subtotals.Partition = schemetest.Must(partition.New(kind, labels...))
	o.Subtotals.Values[0] = outcome.Subtotal{IncludedCount: 4, EnrolledCount: 5}
	o.Subtotals.Values[1] = outcome.Subtotal{IncludedCount: 5, EnrolledCount: 5}
	if random.IntN(5) == 0 {
		o.Subtotals.Reason = outcome.ReasonTooFewMeters
	} else {
		firstWh := random.Int64N(1 << 20)
		o.Subtotals.Values[0].TotalWh, o.Subtotals.Values[1].TotalWh = firstWh, o.TotalWh-firstWh
	}
	return o
}

// BuildImport returns a command that stores outcomes, each with the slots 1 to 9 of the first roster.
func BuildImport(outcomes ...outcome.Outcome) *ledgerpb.Command {
	request := &ledgerpb.ImportOutcomes{}
	for _, o := range outcomes {
		record := ledger.Record{
			Outcome: o, Epoch: 1, RosterVersion: 1, Slots: schemetest.NewSlotRange(1, 10), IsFrozen: true,
		}
		request.Outcomes = append(request.Outcomes,
			&ledgerpb.ImportedOutcome{Neighborhood: o.Neighborhood, Interval: o.Interval, Record: record.Encode()})
	}
	return &ledgerpb.Command{Kind: &ledgerpb.Command_ImportOutcomes{ImportOutcomes: request}}
}
