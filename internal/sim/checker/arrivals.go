package checker

import "slices"

// measureArrivals counts readings, transmissions and acks, and finds when the total was ready.
func (t *totalState) measureArrivals(enrolledCount int, cutoffMs int64) {
	var availableTimes []int64
	t.result.AckHistogram = map[int64]int{}
	for index, r := range t.readings {
		if !r.taken || r.availableMs == never {
			continue
		}
		availableTimes = append(availableTimes, r.availableMs)
		includedCount := 0
		if _, isIncluded := slices.BinarySearch(t.included, int32(index)); isIncluded {
			includedCount = 1
		}
		if r.availableMs <= cutoffMs {
			t.result.LiveCount++
			t.result.LiveIncludedCount += includedCount
			if r.darkMs <= cutoffMs {
				t.result.DarkOmittedCount += 1 - includedCount
			}
		}
		if r.receiptedMs <= cutoffMs {
			t.result.ReceiptedCount++
			t.result.ReceiptedIncludedCount += includedCount
		}
		if r.firstSentMs == never {
			continue
		}
		t.result.SentCount++
		if r.ackedMs != never {
			t.result.AckedCount++
			t.result.AckHistogram[roundUpLatency(r.ackedMs-r.firstSentMs)]++
		}
	}
	t.result.AvailableCount = len(availableTimes)
	required := CountRequired(enrolledCount)
	if len(availableTimes) < required {
		return
	}
	slices.Sort(availableTimes)
	readyMs := max(cutoffMs, availableTimes[required-1])
	if len(availableTimes) >= enrolledCount {
		readyMs = min(readyMs, availableTimes[enrolledCount-1])
	}
	t.result.ReadyMs = &readyMs
}

// roundUpLatency rounds up to two significant digits.
func roundUpLatency(milliseconds int64) int64 {
	unit := int64(1)
	for milliseconds/unit >= 100 {
		unit *= 10
	}
	return (milliseconds + unit - 1) / unit * unit
}
