package checker

import (
	"testing"

	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

func TestOutcomesThatAreFinalTooSoon(t *testing.T) {
	const retentionMs = 672 * intervalMs
	seal := func(elapsedMs int64) func(*fixture) {
		return func(f *fixture) { f.silenceMeters(1); f.totals[0].ObservedMs = closeMs + elapsedMs }
	}
	withhold := func(reason string, elapsedMs int64) func(*fixture) {
		return func(f *fixture) {
			f.silenceMeters(51)
			f.withholdTotal(reason)
			if elapsedMs > deadlineMs {
				f.withholdProvisionally()
			}
			f.totals[0].ObservedMs = closeMs + elapsedMs
		}
	}
	addOther := func(interval int, status, reason string, elapsedMs int64) func(*fixture) {
		return func(f *fixture) {
			f.otherTotals = []record.Total{{
				Neighborhood: "n0", Interval: interval, Status: status, Reason: reason,
				ObservedMs: closeMs + int64(interval)*intervalMs + elapsedMs,
			}}
		}
	}
	const published, withheld = record.StatusPublished, record.StatusWithheld
	runViolationTests(t, []violationTest{
		{"sealed before the cutoff", seal(cutoffMs - 1), []string{SealedEarly}},
		{"sealed at the cutoff", seal(cutoffMs), nil},
		{"sealed at the meters' cutoff", func(f *fixture) {
			seal(cutoffMs - 2000)(f)
			f.topology.MeterClockSkewMs = 2000
		}, nil},
		{"sealed early under a clock step", func(f *fixture) {
			seal(cutoffMs - 2000)(f)
			f.faults = []record.Fault{{Action: scenario.ClockStep, Tier: scenario.TierFog}}
		}, []string{SealedEarly}},
		{"withheld before the close", withhold("too_few_meters", -1), []string{PrematureOutcome}},
		{"withheld for good at the deadline", withhold("dropout", deadlineMs), []string{WithheldEarly}},
		{"withheld for good before the expiry", withhold("dropout", retentionMs-1), []string{WithheldEarly}},
		{"withheld for good at the expiry", withhold("dropout", retentionMs), nil},
		{"expired while meters keep their reports", withhold(reasonExpired, deadlineMs), []string{WronglyExpired}},
		{"future interval withheld", addOther(96, withheld, "too_few_meters", -1), []string{PrematureOutcome}},
		{"later interval withheld early", addOther(1, withheld, "too_few_meters", deadlineMs), []string{WithheldEarly}},
		{"later interval withheld in due time", addOther(1, withheld, "too_few_meters", retentionMs), nil},
		{"later interval expired", addOther(1, withheld, reasonExpired, 671*intervalMs), []string{WronglyExpired}},
		{"later interval expired in due time", addOther(1, withheld, reasonExpired, 672*intervalMs), nil},
		{"later interval published", addOther(1, published, "", deadlineMs), []string{UnsentReading}},
		{"interval before enrollment", addOther(-1, withheld, "dropout", retentionMs), []string{WronglyWithheld}},
	})
}
