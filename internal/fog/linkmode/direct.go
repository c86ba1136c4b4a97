package linkmode

import (
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/fog/wakeup"
)

// Direct is the Mode of a mesh whose meters send each report once, and get a request if that is lost.
//
// On a link without spare capacity, only as many meters send within the burst as it carries. The others are deferred:
// they get the first requests after the burst, and send unasked only if none has come.
// See journal/bugs/collection/burst-collapses-mesh.md.
type Direct struct{ p *Policy }

const (
	// unaskedFraction is the part of its rate of requested reports that a multi-hop mesh carries without pacing.
	unaskedFraction = 0.6
	// maxRoundBursts bounds the round time, in bursts. A slower link asks too few meters before their deferral ends.
	maxRoundBursts = 4.0 / 3
	// A meter replaces a failed parent only after it has sent. A longer deferral would leave too little time for that.
	minDeferralTicks, maxDeferralTicks = 5, 11
	// A meter that retries needs no request after that repair. So it can wait for its turn in the round of requests.
	minRetriedDeferralTicks, maxRetriedDeferralTicks = 6, 21
)

// NeedsBinding implements Mode.
func (Direct) NeedsBinding() bool { return false }

// IsReachable implements Mode.
func (Direct) IsReachable(time.Duration) bool { return true }

// GetCollectorPrefix implements Mode.
func (Direct) GetCollectorPrefix(address netip.Addr) netip.Prefix {
	const ipv4PrefixBits, ipv6PrefixBits = 16, 64
	bitCount := ipv6PrefixBits
	if address.Is4() {
		bitCount = ipv4PrefixBits
	}
	prefix, _ := address.Prefix(bitCount) // bitCount is valid for address.
	return prefix
}

// GetRoundTime implements Mode. A link that has never queued is assumed to fit the burst with headroom.
func (d Direct) GetRoundTime(load Load) time.Duration {
	return d.p.computeRoundTime(load, d.p.timing.Burst()/headroom)
}

// GetSpread implements Mode. It is 0 unless the link carries all reports within the burst with headroom.
func (d Direct) GetSpread(load Load) time.Duration {
	if spread := headroom * d.p.GetRoundTime(load); spread <= d.p.timing.Burst() {
		return spread
	}
	return 0
}

// IsFull implements Mode.
func (Direct) IsFull(Load) bool { return false }

// GetRetryStart implements Mode.
func (d Direct) GetRetryStart() time.Duration { return d.p.GetSpreadEnd() }

// GetSendDelay implements Mode.
func (d Direct) GetSendDelay(load Load, sender Sender) time.Duration {
	if delay := d.getSpreadDelay(load, sender.Rank); delay > 0 {
		return delay
	} else if deferral := d.computeDeferral(load, load.Rate, sender); deferral > 0 {
		return d.p.timing.Burst() + deferral
	}
	return 0
}

// getSpreadDelay is 0 without a spread, and otherwise at least a tick: a meter takes any send delay within the burst,
// other than 0, to mean that the link has spare capacity.
func (d Direct) getSpreadDelay(load Load, rank uint32) time.Duration {
	spread := d.GetSpread(load)
	if spread == 0 {
		return 0
	}
	return max(spread*time.Duration(rank)/time.Duration(max(load.MeterCount, int(rank)+1)), d.p.timing.Tick())
}

// GetDeferral implements Mode.
func (d Direct) GetDeferral(load Load, sender Sender) time.Duration {
	return d.computeDeferral(load, load.PreviousRate, sender)
}

// computeDeferral returns the time after the burst at which sender sends on a link with rate, or 0.
func (d Direct) computeDeferral(load Load, rate float64, sender Sender) time.Duration {
	deferredCount, rank := d.countDeferred(load, rate), int(sender.Rank)
	if rank >= deferredCount {
		return 0
	}
	first, last := minDeferralTicks, maxDeferralTicks
	if sender.RetriesDeferred {
		first, last = minRetriedDeferralTicks, maxRetriedDeferralTicks
	}
	return time.Duration(first+(last-first)*rank/deferredCount) * d.p.timing.Tick()
}

// countDeferred returns the number of deferred meters on a link with rate. They have the lowest ranks.
func (d Direct) countDeferred(load Load, rate float64) int {
	burstCapacity := rate * d.p.timing.Burst().Seconds()
	if !load.HasQueued || float64(load.MeterCount) > maxRoundBursts*burstCapacity {
		return 0
	}
	return max(load.MeterCount-int(unaskedFraction*burstCapacity), 0)
}

// GetPollTime implements Mode.
func (Direct) GetPollTime(Load) time.Duration { return 0 }

// GetShareRate implements Mode. With deferred meters, so few answers follow the burst of a storm that load.Rate falls,
// and the last seal would come too early for the meters whose routes are being repaired.
func (d Direct) GetShareRate(load Load) float64 {
	if d.countDeferred(load, load.PreviousRate) > 0 {
		return max(load.Rate, load.PreviousRate*2/3)
	}
	return load.Rate
}

// GetExchangeRateLimit implements Mode.
func (Direct) GetExchangeRateLimit(Load) float64 { return 0 }

// DefersBacklog implements Mode. The window gives the current reports priority anyway.
func (Direct) DefersBacklog() bool { return false }

// GetMonitoredPeriod implements Mode. No request is due during the burst, so an outage that loses the reports would
// otherwise be found only after it.
func (d Direct) GetMonitoredPeriod(a Activity) (activeAt, endAt time.Duration, isMonitored bool) {
	return max(a.CloseAt, a.ProgressAt), a.CloseAt + d.p.timing.Burst(), true
}

// MayMissRequests implements Mode. It takes a renumbering, of which one meter's new address is no evidence.
func (d Direct) MayMissRequests(since time.Duration) bool { return d.p.Retries.HaveMoved(2, since) }

// GetRetryEnd implements Mode.
func (d Direct) GetRetryEnd(t Total) time.Duration {
	p := d.p
	if !t.IsLate() {
		return max(t.GetCloseTime()+p.getAttemptsEnd(), p.getOutageRetryEnd(t))
	}
	since := p.getWaitStart(t.GetFloorTime())
	if !d.MayMissRequests(t.GetCloseTime() + p.timing.Cutoff) {
		return max(since+p.timing.Cutoff, p.GetAnnouncementEnd(t))
	}
	return p.getLateRetryEnd(t, since, p.getRetryPeriod())
}

// GetAnnouncementEnd implements Mode. Waiting after every outage would delay each total with a dead meter, so it takes
// evidence: one new address, or many missing meters after an outage whose start is known. The backoff of an
// announcement grows with the outage, up to roundCount times the round time in the meter's last ack. That may exceed
// the present estimate, so at least Timing.Burst is assumed.
func (d Direct) GetAnnouncementEnd(t Total) time.Duration {
	const roundCount, maxDeadCount, maxDeadPercent = 3, 2, 2
	startAt, endAt := d.p.mesh.GetLastOutage()
	lacksMany := t.CountMissing() > max(maxDeadCount, t.CountSlots()*maxDeadPercent/100)
	if !d.p.Retries.HaveMoved(1, startAt) && (!lacksMany || startAt == wakeup.MinTime) {
		return wakeup.MinTime
	}
	roundTime := d.p.timing.Burst()
	for index := range d.p.mesh.CountCollectors() {
		roundTime = max(roundTime, d.GetRoundTime(d.p.mesh.GetLoad(index)))
	}
	outageLength := endAt - max(startAt, endAt-roundCount*roundTime)
	return endAt + outageLength
}

// GetPauseEnd implements Mode. A paused meter still answers requests.
func (Direct) GetPauseEnd(Total) time.Duration { return wakeup.MinTime }

// GetBurstEnd implements Mode.
func (Direct) GetBurstEnd() time.Duration { return wakeup.MinTime }

// GetAbsenceTime implements Mode.
func (Direct) GetAbsenceTime(_ Load, lastReceivedAt, lateTimeout time.Duration) time.Duration {
	return lastReceivedAt + lateTimeout
}

// LimitLateIdleTime implements Mode.
func (Direct) LimitLateIdleTime(limit time.Duration) time.Duration { return limit }

// GetSealReserve implements Mode.
func (Direct) GetSealReserve(recoveryTime time.Duration) time.Duration { return recoveryTime }

// RecordReport implements Mode.
func (Direct) RecordReport(Total, int) {}

// RecordManifest implements Mode.
func (Direct) RecordManifest(*Epoch, int, bool) {}
