package simtest

// These tests bound the bytes that meters send and receive.

import (
	"flag"
	"slices"
	"testing"
	"time"
)

const (
	// udpHeaderBytes is the size of the IPv4 and UDP headers, which a cellular plan charges.
	udpHeaderBytes         = 28
	meshFrameOverheadBytes = 160
)

// sumFrameBytes returns the routed traffic of meters so far, with overheadBytes for each datagram.
func (s *simulation) sumFrameBytes(meters []*meterNode, overheadBytes int) (sum int) {
	for _, m := range meters {
		usage := s.history.linkUsage[m]
		sum += usage.byteCount + usage.datagramCount*overheadBytes
	}
	return sum
}

// scheduleMeasurement stores in result how much read has grown over intervalCount intervals from first on.
func (s *simulation) scheduleMeasurement(first uint32, intervalCount int, result *int, read func() int) {
	start := s.getCloseTime(first) - s.Timing.Interval/4
	s.scheduleAt(start, func() { *result = -read() })
	s.scheduleAt(start+time.Duration(intervalCount)*s.Timing.Interval, func() { *result += read() })
}

func computeMean(values []int) float64 {
	sum := 0
	for _, value := range values {
		sum += value
	}
	return float64(sum) / float64(len(values))
}

func TestMonthlyTrafficBehindANAT(t *testing.T) {
	t.Parallel()
	const meterCount, measuredCount, intervalsPerMonth = 200, 12, 31 * intervalsPerDay
	s := newLinkSimulation(natLink.newPlan(*firstSeed, measuredCount+2, meterCount))
	// As in most real intervals, a meter is missing, so that holders wait for the cutoff.
	s.scheduleFault(MeterDark, s.Timing.Interval/2, never/4, 0)
	byteCounts := make([]int, meterCount)
	for index := range byteCounts {
		s.scheduleMeasurement(firstInterval+2, measuredCount, &byteCounts[index], func() int {
			return s.sumFrameBytes(s.meters[index:index+1], udpHeaderBytes)
		})
	}
	requireAllPublished(t, s)
	byRole := map[bool][]int{}
	for slot := 1; slot < meterCount; slot++ {
		isHolder := slices.Contains(s.operator.neighborhoods[0].roster.Committee, slot)
		byRole[isHolder] = append(byRole[isHolder], byteCounts[slot]*intervalsPerMonth/measuredCount)
	}
	meterBytes, holderBytes := computeMean(byRole[false]), computeMean(byRole[true])
	t.Logf("a month takes %.2f MB for a meter and %.2f MB for a holder", meterBytes/1e6, holderBytes/1e6)
	if meterBytes > 1e6 || holderBytes > 2e6 {
		t.Error("expected at most 1 MB and 2 MB")
	}
}

// For 7 days after a rotation, a meter fetches a manifest before each close.
func TestResetCheckBehindANATTakesOneExchange(t *testing.T) {
	t.Parallel()
	const meterCount, measuredCount, maxBytes = 100, 6, 250
	runEpochScript(t, natLink.newPlan(*firstSeed, 0, meterCount), func(s *simulation) {
		measureBytes := func() int {
			before := s.sumFrameBytes(s.meters, udpHeaderBytes)
			s.advanceIntervals(measuredCount)
			return (s.sumFrameBytes(s.meters, udpHeaderBytes) - before) / meterCount / measuredCount
		}
		calmBytes := measureBytes()
		s.applyRoster(s.buildEpoch(2, 2, s.listNextMembers(s.operator.neighborhoods[0].roster, nil), 0), 1)
		s.advanceIntervals(5)
		addedBytes := measureBytes() - calmBytes
		if t.Logf("an interval takes %d bytes, and %d more", calmBytes, addedBytes); addedBytes > maxBytes {
			t.Errorf("expected at most %d more", maxBytes)
		}
	})
}

var centerOutageCount = flag.Int("center-outage", 12,
	"number of intervals of the outage in TestOutageOfTheCenterAtMostDoublesTheTraffic; a day has 96")

func TestOutageOfTheCenterAtMostDoublesTheTraffic(t *testing.T) {
	for _, link := range []namedLink{natLink, channelLink} {
		t.Run(link.name, func(t *testing.T) {
			t.Parallel()
			// The measurement includes two more intervals, in which the backlog is recovered and acked.
			const calmCount, firstOutageInterval = 4, firstInterval + 6
			measuredCount := *centerOutageCount + 2
			s := newLinkSimulation(link.newPlan(*firstSeed, 6+measuredCount, 100))
			s.HasScriptedOutage = true
			start := s.getCloseTime(firstOutageInterval) - s.Timing.Interval/4
			end := start + time.Duration(*centerOutageCount)*s.Timing.Interval
			s.scheduleFault(MeterDark, s.Timing.Interval/2, never/4, 0)
			s.scheduleFault(CenterCrash, start, end, 0)
			var calm, outage int
			read := func() int { return s.sumFrameBytes(s.meters, udpHeaderBytes) }
			s.scheduleMeasurement(firstOutageInterval-calmCount, calmCount, &calm, read)
			s.scheduleMeasurement(firstOutageInterval, measuredCount, &outage, read)
			requireNoViolation(t, s)
			ids := s.listTotalIDs(firstOutageInterval + uint32(*centerOutageCount))
			delay := requirePublishedBy(t, s, ids, end+2*s.Timing.Interval) - end
			ratio := float64(outage) / float64(measuredCount) / (float64(calm) / calmCount)
			t.Logf("%.2f times the calm traffic; all published %.0f s after the outage", ratio, delay.Seconds())
			if ratio > 2 {
				t.Error("expected at most twice the calm traffic")
			}
		})
	}
}
