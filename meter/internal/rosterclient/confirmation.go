package rosterclient

// This file moves Neighborhood.ConfirmedThrough. A reading that is encrypted under a replaced epoch is lost, and a
// reset revokes a forged epoch without notice. See journal/bugs/authority/reset-loses-its-interval.md.

import (
	"slices"

	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/outbox"
	"fogsum.example/fogsum/meter/internal/routes"
	"fogsum.example/fogsum/meter/internal/step"
)

// contactLead is the number of intervals after the last closed one whose roster a contact with the fog confirms.
const contactLead = 2

// ObserveAck handles a current ack. isPending means that it is for a pending report.
func (s *Syncer) ObserveAck(now step.Time, ack wire.Ack, isPending bool) {
	s.observeGeneration(now, ack.Interval, ack.Generation)
	if isPending && s.session != nil && s.session.activity != paused && s.Outbox.HasUnencryptedReading() {
		s.session.timer.Expedite() // The fog is back, and the ack of an old report confirms no newer interval.
	}
}

// HandleWrongEpoch follows an ack which shows that a confirmation was wrong.
func (s *Syncer) HandleWrongEpoch() {
	s.n.ConfirmedThrough = 0
	s.Directory.StoreConfirmation(s.n, 0)
	s.Ensure()
}

// ObserveRequest uses what a report request shows of the fog's roster. epochNumber, from its header, names the epoch in
// force, so the reading need not wait for a sync.
func (s *Syncer) ObserveRequest(now step.Time, epochNumber uint16, request wire.ReportRequest) {
	if s.canConfirmReading(now, request.Interval) {
		s.observeGeneration(now, request.Interval, request.Generation)
		e := s.Directory.FindEpoch(request.Interval)
		isNamed := request.OwnCount > 0 && e != nil && e == s.n.FindEpochByNumber(epochNumber)
		if isNamed && s.isUnrevoked(e, max(request.Interval, s.GetOpenInterval(now)-1), request.Generation) {
			s.n.ConfirmedThrough = max(s.n.ConfirmedThrough, request.Interval)
		}
	}
	if s.session != nil {
		s.Link.EndSetupBackoff(now, &s.session.timer)
	}
}

// canConfirmReading reports whether a request about interval is recent enough for the next reading, or for a pending
// one. An older request may be a replay. While a reading waits for its epoch, the fog repeats only its newest request,
// which can be several short intervals old.
func (s *Syncer) canConfirmReading(now step.Time, interval uint32) bool {
	openInterval := s.GetOpenInterval(now)
	if s.Outbox.FindReport(interval) != nil || interval == openInterval || interval+1 == openInterval {
		return true
	}
	return interval < openInterval && s.Outbox.HasReport(func(report *outbox.Report) bool {
		return report.Interval < interval && report.GetStage() == outbox.AwaitingRoster
	})
}

// isUnrevoked reports whether the number of e, which a reset can reuse, still names e at a fog node with generation.
// A meter that was in contact shortly before interval can tell a rotation from a reset, and so need not wait for its
// manifest: see journal/bugs/collection/rotation-stalls-congested-link.md.
func (s *Syncer) isUnrevoked(e *membership.Epoch, interval uint32, generation uint8) bool {
	known := s.n.Generation
	if s.hasManifest() {
		if slices.ContainsFunc(s.session.manifest.Epochs, func(entry rostersync.ManifestEntry) bool {
			return entry.Epoch <= e.Header.Epoch && entry.CertificateRank > e.Header.CertificateRank
		}) {
			return false
		}
		known = s.session.manifest.Generation
	}
	rise := (generation - known) &^ wire.UnconfirmedGenerationMask
	return rise == 0 || rise <= routes.MaxOrdinaryStep && interval <= s.n.ConfirmedThrough+contactLead
}

// observeGeneration handles the generation of an ack or a request about interval. That may be a replay from the close
// of interval, so it confirms no more than a contact at that time did.
func (s *Syncer) observeGeneration(now step.Time, interval uint32, generation uint8) {
	n, current, horizon := s.n, s.session, s.client.getContactHorizon(now)
	// The reply to an announcement or a poll has the interval that the wall clock has named.
	provenHorizon, known := s.limitByAnchor(now, min(horizon, interval+contactLead)), n.Generation
	if s.hasManifest() {
		known = current.manifest.Generation
	}
	isUnconfirmed := generation == known^wire.UnconfirmedGenerationMask // The replica lacks the center.
	if current != nil && current.activity == paused && !isUnconfirmed {
		current.activity = awaitingTimer
		current.delayStart(now, s.Timers.DrawJitter(max(s.Link.GetFallbackSpread(), s.Link.GetRetryTimeout())))
	}
	if generation == known && s.Gate.HasAnchor() {
		s.provenThrough = max(s.provenThrough, provenHorizon)
	} else if generation == known {
		s.unlimitedAt = new(now)
	}
	switch {
	case isUnconfirmed:
	case !s.hasManifest() && generation == known:
		s.withheld, n.ConfirmedThrough = withheldManifests{}, min(max(n.ConfirmedThrough, provenHorizon), horizon)
		if current != nil && current.goal == goalConfirmation && n.ConfirmedThrough == horizon {
			s.session = nil
		}
	case !s.hasManifest():
		s.observeResetStep(now, generation)
		s.Ensure()
	case generation == known:
		current.manifestHorizon = min(max(current.manifestHorizon, provenHorizon), horizon)
		s.confirmFromManifest()
	case !current.download.HasReceivedChunk(): // The manifest is outdated, and nothing is lost by a restart.
		s.Restart()
	}
	if s.session != nil {
		s.session.requestedThrough = max(s.session.requestedThrough, interval)
	}
}

// confirmFromManifest confirms the intervals that no outstanding roster affects.
func (s *Syncer) confirmFromManifest() {
	switch epochs := s.session.manifest.Epochs; {
	case len(epochs) == 0:
		s.n.ConfirmedThrough = s.session.manifestHorizon
	case s.n.FindEpochByNumber(epochs[0].Epoch) == nil:
		s.n.ConfirmedThrough = min(s.session.manifestHorizon, max(epochs[0].FirstInterval, 1)-1)
	default:
		return
	}
	s.unlimitedAt = new(s.session.requestedAt)
	s.limitConfirmation()
}

// limitConfirmation applies limitByAnchor to the last confirmation, once there is an anchor.
func (s *Syncer) limitConfirmation() {
	if s.unlimitedAt != nil && s.Gate.HasAnchor() {
		limit := max(s.limitByAnchor(*s.unlimitedAt, s.n.ConfirmedThrough), s.provenThrough)
		s.n.ConfirmedThrough, s.unlimitedAt = min(s.n.ConfirmedThrough, limit), nil
	}
}

// limitByAnchor lowers the horizon of a contact to that by the center's time, if the wall clock was ahead of it. Such a
// clock holds no reading back if the source has its own.
func (s *Syncer) limitByAnchor(contact step.Time, horizon uint32) uint32 {
	if timing := s.Deployment.Timing; s.Gate.HasAnchor() {
		// The fog's horizon allows for a quarter of an interval.
		centerTime := s.Gate.EstimateCenterTime(contact.Monotonic)
		if contact.Wall.Sub(centerTime) > timing.Interval/4 {
			return min(horizon, timing.IntervalAt(centerTime)+1)
		}
	}
	return horizon
}

// lowerHorizons follows a step of the wall clock back by intervalCount.
func (s *Syncer) lowerHorizons(intervalCount uint32) {
	if current := s.session; current != nil {
		current.manifestHorizon -= min(current.manifestHorizon, intervalCount)
		current.requestHorizon -= min(current.requestHorizon, intervalCount)
	}
	s.n.ConfirmedThrough -= min(s.n.ConfirmedThrough, intervalCount)
	s.syncedThrough -= min(s.syncedThrough, intervalCount)
}

// withdrawConfirmation makes the readings from the last closed interval on wait for a sync.
func (s *Syncer) withdrawConfirmation(now step.Time) {
	s.n.ConfirmedThrough = min(s.n.ConfirmedThrough, s.GetOpenInterval(now)-2)
}

// observeResetStep suspects a reset if generation is too far from the stored one for ordinary changes, or for a
// replica that lags.
func (s *Syncer) observeResetStep(now step.Time, generation uint8) {
	const mask = wire.UnconfirmedGenerationMask
	if min((generation-s.n.Generation)&^mask, (s.n.Generation-generation)&^mask) > routes.MaxOrdinaryStep {
		s.withdrawConfirmation(now)
	}
}

// observeRouteNotice handles a sync reply that announces a route. A newer route may announce a reset, which revokes an
// epoch at once, so the next reading waits for a sync.
func (s *Syncer) observeRouteNotice(now step.Time, body []byte) {
	encoded := rostersync.ParseRouteNotice(body)
	if encoded == nil {
		return
	}
	if route, err := s.Directory.Verifier.ParseRoute(encoded); err == nil && route.Version > s.n.Route.Version {
		s.withdrawConfirmation(now)
		if s.Ensure(); s.hasManifest() && s.session.manifest.RouteVersion < route.Version {
			s.Restart()
		}
	}
}

// scheduleResetCheck fetches the manifest shortly before each close, while a reset could return the meter to an
// earlier epoch.
func (s *Syncer) scheduleResetCheck(now step.Time) {
	interval := s.GetOpenInterval(now)
	if s.resetCheckInterval == interval || !hasFallbackEpoch(s.n, interval) {
		return
	}
	timing, timeout := s.Link.GetTiming(), s.Link.GetRetryTimeout()
	start, end := timing.IdlePeriod()
	lead := min(2*s.Link.GetSchedule().RoundTime+3*timeout, end-start)
	if !s.Timers.ExpireOrArm(now, now.ConvertToMonotonic(timing.StartTime(interval).Add(end-lead))) {
		return
	}
	if s.resetCheckInterval = interval; s.session == nil && interval <= s.n.ConfirmedThrough {
		s.Confirm()
		s.session.timer.Due = now.Monotonic + s.Timers.DrawJitter(max(lead-2*timeout, lead/2))
	}
}

// hasFallbackEpoch reports whether an earlier epoch of n would enroll the meter for interval if a later one were
// revoked.
func hasFallbackEpoch(n *membership.Neighborhood, interval uint32) bool {
	return slices.ContainsFunc(n.Epochs, func(e *membership.Epoch) bool {
		isReplaced := e.HasSlot() && e.Header.Covers(interval) && e.GetEnd() <= interval
		return isReplaced && (e.Until == 0 || interval < e.Until)
	}) && slices.ContainsFunc(n.Epochs, func(e *membership.Epoch) bool { return e.CoversInterval(interval) })
}
