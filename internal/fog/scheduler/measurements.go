package scheduler

// What a Link has measured, and its transfer to the next leader.

import (
	"time"

	"fogsum.example/fogsum/internal/fog/congestion"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// GetTimeout returns the time after which a request counts as unanswered.
func (l *Link) GetTimeout() time.Duration { return l.window.GetTimeout() }

// GetRoundTrip returns the smoothed round trip, or 0.
func (l *Link) GetRoundTrip() time.Duration { return l.window.Smoothed }

// GetBaseRoundTrip returns the round trip without queues, or 0.
func (l *Link) GetBaseRoundTrip() time.Duration { return l.window.Base }

// NeedsSamples is congestion.RoundTrip.NeedsSamples.
func (l *Link) NeedsSamples() bool { return l.window.NeedsSamples(l.scheduler.timing) }

// GetWindow returns the window, in requests for one report.
func (l *Link) GetWindow() float64 { return l.window.Size }

// GetRate returns the reports per second that the link has carried if each is requested, or 0.
func (l *Link) GetRate() float64 { return l.window.Rate.Get() }

// GetPeakRate returns the highest rate of this interval.
func (l *Link) GetPeakRate() float64 { return l.window.Rate.Peak }

// GetPreviousRate returns the estimate from the earlier intervals.
func (l *Link) GetPreviousRate() float64 { return l.window.Rate.Previous }

// HasQueued reports whether the link has ever been at its capacity. Until then GetRate is only the demand.
func (l *Link) HasQueued() bool { return l.window.Rate.IsLimit() }

// HasCollected reports whether EndCollection has been called, on this leader or on an earlier one.
func (l *Link) HasCollected() bool { return l.window.Rate.HasCollected }

// EndCollection precedes Scheduler.StartInterval. If mayBeSlow, the first call discards all earlier rates.
func (l *Link) EndCollection(mayBeSlow bool) { l.window.Rate.EndCollection(mayBeSlow) }

// HasQueuedInInterval reports whether the link has been at its capacity in this interval.
func (l *Link) HasQueuedInInterval() bool { return l.window.Rate.IsCongested }

// IsCongested reports whether the link's capacity, and not absent meters, is why reports are missing.
func (l *Link) IsCongested() bool {
	return l.HasQueuedInInterval() && (l.IsSilent() || l.CountQueued(ClassHeads)+l.CountQueued(ClassReports) > 0)
}

// EncodeState returns the argument of the next leader's AddLink, without a prefix.
func (l *Link) EncodeState() *rpc.CollectorState {
	w := l.window
	return &rpc.CollectorState{
		Window: float32(w.GetProvenSize()),
		Rate:   float32(w.Rate.Previous), IsRateLimit: w.Rate.WasCongested,
		PeakRate: float32(w.Rate.Peak), IsCongested: w.Rate.IsCongested, HasCollected: w.Rate.HasCollected,
		BaseUs: uint32(w.Base.Microseconds()), SmoothedUs: uint32(w.Smoothed.Microseconds()),
		DeviationUs: uint32(w.Deviation.Microseconds()),
		IdleMeanUs:  uint32(w.Jitter.GetIdleMean().Microseconds()),
	}
}

// IsValidState reports whether new samples would correct each value of state. One that they cannot correct, such as a
// rate of NaN, would pass from each leader to the next.
func (s *Scheduler) IsValidState(state *rpc.CollectorState) bool {
	const maxRate = 1e9
	roundTripUs := max(state.BaseUs, state.SmoothedUs, state.DeviationUs, state.IdleMeanUs)
	return min(state.Rate, state.PeakRate) >= 0 && max(state.Rate, state.PeakRate) < maxRate &&
		time.Duration(roundTripUs)*time.Microsecond < s.timing.Deadline
}

func decodeWindowState(state *rpc.CollectorState) congestion.State {
	return congestion.State{
		Size: float64(state.GetWindow()),
		RoundTrip: congestion.RoundTrip{
			Base:      time.Duration(state.GetBaseUs()) * time.Microsecond,
			Smoothed:  time.Duration(state.GetSmoothedUs()) * time.Microsecond,
			Deviation: time.Duration(state.GetDeviationUs()) * time.Microsecond,
			Jitter:    congestion.NewJitter(time.Duration(state.GetIdleMeanUs()) * time.Microsecond),
		},
		Rate: congestion.Rate{
			Previous: float64(state.GetRate()), WasCongested: state.GetIsRateLimit(),
			Peak: float64(state.GetPeakRate()), IsCongested: state.GetIsCongested(),
			HasCollected: state.GetHasCollected(),
		},
	}
}
