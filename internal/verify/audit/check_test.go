package audit

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"
)

const (
	closeMs       = 1_000_000
	firstInterval = 700
)

var signingKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// newValidRecord has two neighborhoods of 20 meters. In n0, 18 report and the total
// is published. In n1, 17 report and it is withheld provisionally.
func newValidRecord(t *testing.T) *Record {
	t.Helper()
	r := &Record{
		topology: topology{
			IntervalCloseMs: []int64{closeMs}, CutoffMs: 45_000, DeadlineMs: 120_000, CenterNodes: 3,
			FirstInterval: firstInterval, IntervalMs: 900_000,
			Neighborhoods: []neighborhood{{"n0", 20, []int{0, 1, 2}, nil}, {"n1", 20, []int{1, 2, 3}, nil}},
		},
		outcomes: []outcome{
			{
				totalKey: totalKey{"n0", 0}, ObservedMs: closeMs + 45_200, Status: statusPublished,
				TotalWh: new(int64(153)),
			},
		},
		provisionalOutcomes: []provisionalOutcome{{outcome: outcome{
			totalKey: totalKey{"n1", 0}, ObservedMs: closeMs + 113_000, Status: statusWithheld, Reason: "dropout",
		}}},
		summary: map[string]any{
			"published": 1.0, "withheld": 1.0, "pending": 0.0, "published_late": 0.0, "eligible": 1.0,
			"included_fraction": 0.9, "on_time_fraction": 1.0, "live_included_fraction": 1.0,
			"publish_p50_ms": 45200.0, "publish_p99_ms": 45200.0, "publish_max_ms": 45200.0,
			"added_p99_ms": 200.0, "added_max_ms": 200.0, "ack_p99_ms": 120.0, "reports_acked": 35.0,
		},
		history: &History{
			DeploymentID: "000102030405060708090a0b0c0d0e0f",
			SigningKey:   hex.EncodeToString(signingKey[ed25519.SeedSize:]),
			Responses: []response{
				newResponse("", 45_150, 2), // concurrent with the first read of n0's total
				newResponse("", 50_000, 0),
				newResponse("a", 50_000, 0),
				newResponse("a", 60_000),
				newResponse("", 114_000, 0, 1),
			},
		},
	}
	for index := range 18 {
		r.addReading("n0", index)
		r.outcomes[0].Included = append(r.outcomes[0].Included, r.readings[index].Meter)
	}
	for index := range 17 {
		r.addReading("n1", index)
	}
	r.history.Responses[4].IsProvisional = true
	r.history.Rows = []row{
		r.history.newSignedRow(t, r.outcomes[0]),
		{outcome: outcome{totalKey: totalKey{"n1", firstInterval}, Status: statusWithheld}, ReportedCount: 17},
		{outcome: outcome{totalKey: totalKey{"n0", firstInterval}, Status: statusPending}},
	}
	return r
}

// returnMeter makes the 18th reading of n1 available, and its total meet the floor.
func (r *Record) returnMeter(afterCloseMs int64) {
	timeMs := new(closeMs + afterCloseMs)
	r.readings = append(r.readings, reading{totalKey{"n1", 0}, "m17", 17, timeMs, timeMs, nil, "", nil})
}

// publishLate gives n1 the total of n0, which is right after returnMeter.
func (r *Record) publishLate(afterCloseMs int64) {
	late := r.outcomes[0]
	late.Neighborhood, late.ObservedMs = "n1", closeMs+afterCloseMs
	r.outcomes = append(r.outcomes, late)
}

// withholdForGood makes the provisional outcome of n1 a final one.
func (r *Record) withholdForGood(reason string) {
	r.outcomes, r.provisionalOutcomes = append(r.outcomes, r.provisionalOutcomes[0].outcome), nil
	r.outcomes[1].Reason = reason
}

// addSecondFinalOutcome publishes n1 late, as row 3 of the history.
func (r *Record) addSecondFinalOutcome(t *testing.T) {
	t.Helper()
	r.returnMeter(114_200)
	r.publishLate(114_500)
	r.history.Rows = append(r.history.Rows, r.history.newSignedRow(t, r.outcomes[1]))
}

func (r *Record) addReading(neighborhoodID string, index int) {
	sentMs := int64(closeMs + 1000*index)
	r.readings = append(r.readings, reading{
		totalKey{neighborhoodID, 0}, fmt.Sprintf("m%d", index), int64(index), &sentMs, &sentMs,
		new(sentMs + 100 + int64(index)), "", nil,
	})
}

// addFault takes times relative to the close.
func (r *Record) addFault(action, tier, disk string, startMs, endMs int64, nodes ...int) {
	for _, node := range nodes {
		r.nodeFaults = append(r.nodeFaults, nodeFault{
			action, tier, node, disk, closeMs + startMs, new(min(closeMs+endMs, neverMs)),
		})
	}
}

func newResponse(feed string, afterCloseMs int64, rowIndexes ...int) response {
	return response{
		Feed: feed, StartMs: closeMs + afterCloseMs, EndMs: closeMs + afterCloseMs + 100, StatusCode: http.StatusOK,
		RowIndexes: rowIndexes,
	}
}

func (r *Record) addResponse(feed string, rowIndexes ...int) {
	r.history.Responses = append(r.history.Responses, newResponse(feed, 115_000, rowIndexes...))
}

func (h *History) newSignedRow(t *testing.T, o outcome) row {
	t.Helper()
	o.Interval, o.Included = o.Interval+firstInterval, slices.Clone(o.Included)
	r := row{
		outcome: o, Start: time.Unix(0, 0), End: time.Unix(900, 0), IncludedCount: len(o.Included), EnrolledCount: 20,
		IsFinal: true,
	}
	var err error
	if r.IncludedHash, err = hashIncluded(r); err != nil {
		t.Fatal(err)
	}
	message, err := h.encodeSignedMessage("fogsum/v1/outcome", r)
	if err != nil {
		t.Fatal(err)
	}
	r.Signature = hex.EncodeToString(ed25519.Sign(signingKey, message))
	return r
}

// expectViolation requires expectedKind to be the only kind, or none if it is empty.
func expectViolation(t *testing.T, report Report, expectedKind string) {
	t.Helper()
	hasOtherKind := slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Kind != expectedKind })
	if hasOtherKind || expectedKind != "" && len(report.Violations) == 0 {
		t.Errorf("violations are %v, expected kind %q", report.Violations, expectedKind)
	}
}

func checkWithoutSummary(r *Record) Report {
	report := Check(r, Options{})
	report.Violations = slices.DeleteFunc(report.Violations, func(v Violation) bool {
		return v.Kind == "wrong_summary"
	})
	return report
}

type mutation struct {
	name, expectedKind string
	apply              func(*Record)
}

func TestEachViolationOfTheRecordIsRejected(t *testing.T) {
	delayTotal := func(r *Record) { r.outcomes[0].ObservedMs = closeMs + 120_001 }
	withholdLater := func(reason string, observedMs int64) func(*Record) {
		return func(r *Record) {
			r.otherOutcomes = []outcome{
				{totalKey: totalKey{"n0", 1}, ObservedMs: closeMs + observedMs, Status: statusWithheld, Reason: reason},
			}
		}
	}
	for _, m := range []mutation{
		{"unchanged", "", func(*Record) {}},
		{"future interval withheld", "premature_outcome", withholdLater("too_few_meters", 899_999)},
		{"later interval withheld for good", "withheld_early", withholdLater("too_few_meters", 672*900_000)},
		{"later interval withheld at its expiry", "", withholdLater("too_few_meters", 673*900_000)},
		{"later interval expired", "wrongly_expired", withholdLater("expired", 2_000_000)},
		{"withheld for good at the deadline", "withheld_early", func(r *Record) { r.withholdForGood("dropout") }},
		{"withheld late", "late_outcome", func(r *Record) { r.provisionalOutcomes[0].ObservedMs = closeMs + 120_001 }},
		{"never withheld", "never_settled", func(r *Record) { r.provisionalOutcomes = nil }},
		{"published after a return", "", func(r *Record) { r.returnMeter(300_000); r.publishLate(540_000) }},
		{"published long after a return", "slow_recovery", func(r *Record) {
			r.returnMeter(300_000)
			r.publishLate(540_001)
		}},
		{"not published after a return", "lost_total", func(r *Record) { r.returnMeter(300_000) }},
		{"frozen after a return, and not published", "lost_total", func(r *Record) {
			r.returnMeter(300_000)
			r.provisionalOutcomes[0].IsPendingAgain = true
		}},
		{"pending at the deadline after a late return", "late_outcome", func(r *Record) {
			r.returnMeter(110_000)
			r.publishLate(120_001)
			r.provisionalOutcomes = nil
		}},
		{"withheld after it was published", "changed_outcome", func(r *Record) {
			r.returnMeter(90_000)
			r.publishLate(100_000)
		}},
		{"no readings", "invalid_record", func(r *Record) {
			r.readings, r.outcomes, r.provisionalOutcomes, r.topology.Neighborhoods = nil, nil, nil, nil
		}},
		{"repeated reading", "invalid_record", func(r *Record) { r.addReading("n0", 3) }},
		{"total off by 1 Wh", "wrong_total", func(r *Record) { *r.outcomes[0].TotalWh++ }},
		{"meter counted twice", "duplicate_meter", func(r *Record) {
			r.outcomes[0].Included = append(r.outcomes[0].Included, "m0")
		}},
		{"included without being sent", "unsent_reading", func(r *Record) { r.readings[0].FirstSentMs = nil }},
		{"acked and excluded", "acked_reading_missing", func(r *Record) { r.addReading("n0", 18) }},
		{"17 of 20", "below_privacy_floor", func(r *Record) {
			r.readings, r.outcomes[0].Included = r.readings[1:], r.outcomes[0].Included[1:]
		}},
		{"4 of 4", "below_privacy_floor", func(r *Record) {
			r.topology.Neighborhoods[0].MeterCount, r.readings = 4, r.readings[:4]
			r.outcomes[0].Included, *r.outcomes[0].TotalWh = r.outcomes[0].Included[:4], 6
		}},
		{"withheld with a total", "unpublished_total_disclosed", func(r *Record) {
			r.provisionalOutcomes[0].TotalWh = new(int64(136))
		}},
		{"shortened cutoff", "sealed_before_cutoff", func(r *Record) { r.outcomes[0].ObservedMs = closeMs + 30_000 }},
		{"second read with another total", "changed_outcome", func(r *Record) {
			r.outcomes = append(r.outcomes, r.outcomes[0])
			r.outcomes[1].TotalWh = new(int64(0))
		}},
		{"second read with another list", "changed_outcome", func(r *Record) {
			r.outcomes = append(r.outcomes, r.outcomes[0])
			r.outcomes[1].Included = r.outcomes[1].Included[1:]
		}},
		{"late with a minority down", "late_outcome", func(r *Record) {
			r.addFault("kill", "fog", "keep", 0, 10_000, 0)
			r.addFault("kill", "fog", "keep", 20_000, neverMs, 1)
			r.addFault("pause", "center", "keep", 0, neverMs, 0)
			delayTotal(r)
		}},
		{"late with a fog majority down", "", func(r *Record) {
			r.addFault("pause", "fog", "keep", 0, 100_000, 0, 1)
			delayTotal(r)
		}},
		{"late while a restarted center node waits", "", func(r *Record) {
			r.addFault("kill", "center", "keep", -9000, 110_000, 0)
			r.addFault("kill", "center", "keep", -8000, -7000, 1)
			delayTotal(r)
		}},
		{"late after a paused center node resumed", "late_outcome", func(r *Record) {
			r.addFault("kill", "center", "keep", -9000, 110_000, 0)
			r.addFault("pause", "center", "keep", -8000, -7000, 1)
			delayTotal(r)
		}},
		{"over two deadlines after an outage", "slow_recovery", func(r *Record) {
			r.addFault("pause", "fog", "keep", 0, 1000, 0, 1)
			r.outcomes[0].ObservedMs = closeMs + 241_001
		}},
		{"pending after an outage", "never_settled", func(r *Record) {
			r.addFault("pause", "fog", "keep", 0, 1000, 1, 2)
			r.provisionalOutcomes = nil
		}},
		{"pending in a permanent outage", "", func(r *Record) {
			r.addFault("pause", "fog", "keep", 0, neverMs, 2, 3)
			r.provisionalOutcomes = nil
		}},
		{"withheld at the floor", "lost_total", func(r *Record) { r.addReading("n1", 17) }},
		{"withheld at the floor, and published after the deadline", "late_outcome", func(r *Record) {
			r.returnMeter(82_500)
			r.publishLate(120_001)
		}},
		{"withheld because an outage kept a meter from sending", "lost_total", func(r *Record) {
			r.addFault("pause", "fog", "keep", 0, 100_000, 1, 2, 3)
			r.readings = append(r.readings,
				reading{totalKey: totalKey{"n1", 0}, Meter: "m17", AvailableMs: new(int64(closeMs))})
		}},
		{"withheld because a meter went dark with its reading", "", func(r *Record) {
			r.meterFaults = []meterFault{{"meters_dark", "n1", 1, closeMs + 20_000, nil}}
			r.addReading("n1", 17)
		}},
		{"withheld although that meter returned", "lost_total", func(r *Record) {
			r.meterFaults = []meterFault{{"meters_dark", "n1", 1, closeMs + 20_000, new(int64(closeMs + 500_000))}}
			r.addReading("n1", 17)
		}},
		{"withheld provisionally as undecodable", "wrongly_withheld", func(r *Record) {
			r.provisionalOutcomes[0].Reason = "undecodable"
		}},
		{"untested after a fault", "", func(r *Record) { r.withholdAsUntested("n1", closeMs) }},
		{"untested before the fault", "wrongly_withheld", func(r *Record) {
			r.withholdAsUntested("n1", closeMs+113_001)
		}},
		{"untested after a fault elsewhere", "wrongly_withheld", func(r *Record) {
			r.withholdAsUntested("n0", closeMs)
		}},
		{"untested until the end", "lost_total", func(r *Record) {
			r.withholdAsUntested("n1", closeMs)
			r.addReading("n1", 17)
		}},
		{"data_lost with one empty disk", "wrongly_withheld", func(r *Record) {
			r.addFault("kill", "fog", "empty", 0, 1000, 1)
			r.addFault("kill", "fog", "keep", 0, 1000, 2, 3)
			r.withholdForGood("data_lost")
		}},
		{"late after a power cut that one replica did not survive", "late_outcome", func(r *Record) {
			r.addFault("kill", "fog", "keep", -9000, neverMs, 0)
			r.addFault("kill", "fog", "keep", -9000, -8000, 1, 2)
			delayTotal(r)
		}},
		{"late after a cold start of 3 of 4 center nodes", "late_outcome", func(r *Record) {
			r.topology.CenterNodes = 4
			r.addFault("kill", "center", "keep", -20_000, neverMs, 0)
			r.addFault("kill", "center", "keep", -20_000, -19_000, 1, 2, 3)
			delayTotal(r)
		}},
		{"data_lost with every disk empty", "wrongly_withheld", func(r *Record) {
			r.addFault("kill", "fog", "empty", 0, 1000, 1, 2, 3)
			r.withholdForGood("data_lost")
		}},
		{"undecodable without corruption", "wrongly_withheld", func(r *Record) {
			r.withholdForGood("undecodable")
		}},
	} {
		t.Run(m.name, func(t *testing.T) {
			r := newValidRecord(t)
			r.history = nil
			m.apply(r)
			expectViolation(t, checkWithoutSummary(r), m.expectedKind)
		})
	}
}

func (r *Record) withholdAsUntested(faultyNeighborhood string, faultStartMs int64) {
	r.provisionalOutcomes[0].Reason = "untested"
	r.meterFaults = []meterFault{{"wrong_holders", faultyNeighborhood, 1, faultStartMs, nil}}
}

func TestEachViolationOfTheHistoryIsRejected(t *testing.T) {
	for _, m := range []mutation{
		{"unchanged", "", func(*Record) {}},
		{"no response", "invalid_record", func(r *Record) { r.history.Responses = nil }},
		{"expired cursor", "unexpected_status", func(r *Record) {
			r.history.Responses[3].StatusCode = http.StatusGone
		}},
		{"stale node", "pending_after_final", func(r *Record) { r.addResponse("", 2) }},
		{"absent row", "pending_after_final", func(r *Record) { r.addResponse("") }},
		{"provisional after final", "pending_after_final", func(r *Record) {
			r.addSecondFinalOutcome(t)
			r.addResponse("", 0, 1)
			r.history.Responses[5].IsProvisional = true
		}},
		{"provisional row for a client of the release", "unrequested_provisional", func(r *Record) {
			r.addResponse("", 0, 1)
		}},
		{"provisional row in the feed", "unrequested_provisional", func(r *Record) { r.addResponse("a", 1) }},
		{"signed provisional row", "wrong_finality", func(r *Record) { r.history.Rows[1].Signature = "00" }},
		{"final pending row", "wrong_finality", func(r *Record) {
			r.history.Rows = append(r.history.Rows, r.history.Rows[2])
			r.history.Rows[3].IsFinal = true
		}},
		{"count of more reports than were sent", "wrong_count", func(r *Record) { r.readings[20].FirstSentMs = nil }},
		{"withheld with a count at the floor", "wrong_count", func(r *Record) {
			r.addSecondFinalOutcome(t)
			r.history.Rows[1].ReportedCount++
		}},
		{"pending after another client's read", "pending_after_final", func(r *Record) {
			r.history.Responses[2] = newResponse("a", 45_000, 0)
		}},
		{"pending with a total", "unpublished_total_disclosed", func(r *Record) {
			r.history.Rows[2].TotalWh = new(int64(1))
		}},
		{"altered count", "invalid_signature", func(r *Record) { r.history.Rows[0].ReportedCount++ }},
		{"altered list", "invalid_signature", func(r *Record) { slices.Reverse(r.history.Rows[0].Included) }},
		{"second signed outcome", "changed_outcome", func(r *Record) {
			other := r.outcomes[0]
			other.TotalWh = new(int64(154))
			r.history.Rows[0] = r.history.newSignedRow(t, other)
		}},
		{"settled twice", "changed_outcome", func(r *Record) {
			r.history.Rows = append(r.history.Rows, r.history.Rows[0])
			r.history.Rows[3].SettledAt = "2027-01-01T00:00:00Z"
		}},
		{"total without readings", "unrecorded_total", func(r *Record) {
			other := r.outcomes[0]
			other.Interval++
			r.history.Rows = append(r.history.Rows, r.history.newSignedRow(t, other))
			r.addResponse("a", 3)
		}},
		{"future interval withheld in the feed alone", "premature_outcome", func(r *Record) {
			other := r.provisionalOutcomes[0].outcome
			other.Interval++
			r.history.Rows = append(r.history.Rows, r.history.newSignedRow(t, other))
			r.addResponse("a", 3)
		}},
		{"repeated feed row", "feed_duplicate", func(r *Record) { r.addResponse("a", 0) }},
		{"skipped feed row", "feed_order", func(r *Record) {
			r.addSecondFinalOutcome(t)
			r.addResponse("b", 3)
		}},
		{"premature end of the feed", "feed_gap", func(r *Record) { r.addResponse("b") }},
	} {
		t.Run(m.name, func(t *testing.T) {
			r := newValidRecord(t)
			m.apply(r)
			expectViolation(t, checkWithoutSummary(r), m.expectedKind)
		})
	}
}

func TestEachWrongSummaryFigureIsRejected(t *testing.T) {
	for name := range maps.Keys(newValidRecord(t).summary) {
		t.Run(name, func(t *testing.T) {
			r := newValidRecord(t)
			r.summary[name] = r.summary[name].(float64) + 0.01
			expectViolation(t, Check(r, Options{}), "wrong_summary")
		})
	}
}

func TestAddedLatencyBoundIsInclusive(t *testing.T) {
	expectViolation(t, Check(newValidRecord(t), Options{MaxAddedMs: 200}), "")
	expectViolation(t, Check(newValidRecord(t), Options{MaxAddedMs: 199}), "slow_failover")
}
