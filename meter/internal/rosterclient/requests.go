package rosterclient

// This file decides when a session sends its requests. See journal/setup-backoff.md.

import (
	"slices"

	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/outbox"
	"fogsum.example/fogsum/meter/internal/step"
)

// maxUrgentAttemptCount bounds the requests whose backoff mode.hasShortUrgentBackoff keeps short.
const maxUrgentAttemptCount = 24

// mode has the rules of a sync that depend on the link mode. All are false without a NAT.
type mode struct {
	// checksForReset is needed because no route notice passes a NAT.
	checksForReset bool
	// asksAllAfterPause asks every replica for the manifest again, and not only one. A leader that reaches no other
	// replica learns of the meter only from that request, and waits for few meters.
	asksAllAfterPause bool
	// suppressesOverdueConfirmation leaves the link to the retries of overdue reports, whose acks confirm the roster.
	suppressesOverdueConfirmation bool
	// hasShortUrgentBackoff is needed because a queued reply is lost once the NAT's binding has expired.
	hasShortUrgentBackoff bool
	// confirmsAtSendTime is needed because no request confirms a reading, so after an outage every meter asks.
	confirmsAtSendTime bool
	// defersUploadRetries leaves a full link to the reports, for which no window would make room.
	defersUploadRetries bool
}

var modes = [...]mode{
	membership.Direct: {}, membership.Relayed: {},
	membership.NAT: {
		checksForReset: true, asksAllAfterPause: true, suppressesOverdueConfirmation: true, hasShortUrgentBackoff: true,
		confirmsAtSendTime: true, defersUploadRetries: true,
	},
}

// SendRequests sends the requests of the session if they are due.
func (s *Syncer) SendRequests(now step.Time, out *step.Output) {
	if modes[s.n.Mode].checksForReset {
		s.scheduleResetCheck(now)
	}
	if s.session == nil || s.session.download.IsComplete() {
		return
	}
	onlyConfirms := s.session.goal == goalConfirmation && !s.hasManifest() && s.session.activity != progressing
	isFallback := onlyConfirms && s.Link.GetFallbackSpread() > 0
	if onlyConfirms && !s.isConfirmationDue(now, isFallback) {
		return
	}
	isDue, isUrgent := s.checkTimer(now)
	if !isDue {
		return
	}
	hasMoved := len(s.n.Epochs) > 0 && !s.n.HasOpenEnrollment() && s.Directory.HasOpenEnrollment()
	if hasMoved && !isUrgent && s.session.timer.AttemptCount > 4*step.FastAttemptCount {
		s.session = nil // These fog nodes may no longer know the meter.
		return
	}
	s.prepareAttempt(now)
	current := s.session
	current.activity, current.suppressedUntil, current.timer.IsUrgent = awaitingTimer, 0, isUrgent
	if isFallback && !s.Transmitter.IsRetrying() {
		current.confirmAt = now.Monotonic + s.Timers.DrawUpTo(s.Link.GetOverdueBackoff(now, s.GetOpenInterval(now)-1))
	}
	replica := s.Link.StartSetupAttempt(now, &current.timer, s.n)
	// After a repair, only the replica that has announced the new route may be alive, so it gets an equal turn.
	if current.goal == goalUpdate && !isUrgent && s.Link.IsSetUp() {
		replica = (s.n.GetPreferred() + int(current.timer.AttemptCount) - 1) % len(s.n.Route.Replicas)
	}
	// During a key setup, the short retries of all meters would fill a mesh.
	canBeShort := modes[s.n.Mode].hasShortUrgentBackoff && s.Link.IsSetUp()
	if canBeShort && isUrgent && current.timer.AttemptCount <= maxUrgentAttemptCount {
		limit := s.Link.DrawUrgentBackoff() + s.Link.GetTiming().RadioTimeout()
		current.timer.Due = min(current.timer.Due, now.Monotonic+limit)
		s.Timers.ScheduleWakeup(current.timer.Due)
	}
	isCopied := canBeShort && s.Outbox.HasUnencryptedReading() && replica != s.n.GetPreferred() &&
		s.Link.IsRetryCopied(current.timer.RetryTimer)
	for current.download.HasRequest() {
		request := current.download.AppendRequest(s.client.StartRequest(s.n), s.PublicKey)
		if isCopied {
			s.Link.Send(s.n, s.n.GetPreferred(), slices.Clone(request), out)
		}
		s.Link.Send(s.n, replica, request, out)
	}
}

// isConfirmationDue limits the requests of a session that the fog's next report request or ack would end. After an
// outage every meter of a mesh has such a session. isFallback means that the link has no spare capacity.
func (s *Syncer) isConfirmationDue(now step.Time, isFallback bool) bool {
	if current := s.session; isFallback {
		if current.confirmAt == 0 {
			current.confirmAt = now.Monotonic + s.Timers.DrawJitter(s.Link.GetFallbackSpread())
		}
		if s.suppressConfirmation(now) || !s.Timers.ExpireOrArm(now, current.confirmAt) ||
			s.Link.DeferRouted(now, &current.confirmAt, s.Link.GetRelaySpread(now)) {
			return false
		}
	}
	if modes[s.n.Mode].confirmsAtSendTime && s.Link.GetCongestedTime() > 0 && s.Outbox.HasUnencryptedReading() {
		closeAt := now.ConvertToMonotonic(s.Link.GetTiming().CloseTime(s.GetOpenInterval(now) - 1))
		if !s.Timers.ExpireOrArm(now, closeAt+s.Link.GetSchedule().SendDelay) {
			return false
		}
	}
	newest := s.Outbox.GetNewest()
	isOverdue := newest != nil && s.Link.IsOverdue(now, newest.Interval) || s.Link.IsOverloaded()
	return !modes[s.n.Mode].suppressesOverdueConfirmation || !isOverdue || !s.suppressConfirmation(now)
}

// suppressConfirmation limits the session to about one request per interval while the retries of a report show the fog
// that the meter is there. It cannot stop altogether: the fog ignores those retries if it no longer has their epoch.
func (s *Syncer) suppressConfirmation(now step.Time) (isSuppressed bool) {
	if !s.Transmitter.IsRetrying() {
		return false
	}
	if interval := s.Deployment.Timing.Interval; s.session.suppressedUntil == 0 {
		s.session.suppressedUntil = now.Monotonic + interval/2 + s.Timers.DrawJitter(interval)
	}
	return !s.Link.ExpireOrArmIdle(now, &s.session.suppressedUntil, 0)
}

// checkTimer reports whether the session's timer has expired, and arms it otherwise. isUrgent means that a share
// request, a reading or the first enrollment waits for the session.
func (s *Syncer) checkTimer(now step.Time) (isDue, isUrgent bool) {
	const roundsPerSync, maxDeadlines = 6, 4
	timer := &s.session.timer
	if s.canDefer() { // The syncs of a mesh start at a rate that the link can carry.
		spread := min(roundsPerSync*s.Link.GetSchedule().RoundTime, maxDeadlines*s.Link.GetTiming().Deadline)
		// The change may be a new epoch, so each missed idle period halves the spread.
		wasDue := timer.Due <= now.Monotonic
		if timer.IsUrgent = false; !s.Link.ExpireOrArmIdle(now, &timer.Due, spread>>s.session.deferralCount) {
			if wasDue {
				s.session.deferralCount++
			}
			return false, false
		}
	} else {
		isUrgent = s.session.request != nil || s.Outbox.HasUnencryptedReading() ||
			s.Directory.CountEnrolledEpochs() == 0
	}
	isUploadRetry := s.session.phase == phaseKeyUpload && s.session.activity != progressing
	isDeferred := isUploadRetry && modes[s.n.Mode].defersUploadRetries && s.Link.GetCongestedTime() > 0
	isDue = s.session.isShortExchangeInProgress() && !isDeferred && timer.Due <= now.Monotonic
	return isDue || s.Link.ExpireOrArmSetup(now, timer, isUrgent), isUrgent
}

// canDefer reports whether the session can wait for an idle period, on a link without spare capacity. It can while the
// fog's requests confirm the epoch. See journal/bugs/collection/roster-change-collapses-mesh.md.
func (s *Syncer) canDefer() bool {
	current := s.session
	if current.goal == goalConfirmation || current.request != nil || current.phase == phaseRoute {
		return false
	}
	if s.Link.GetFallbackSpread() == 0 || s.Directory.CountEnrolledEpochs() == 0 {
		return false
	}
	isNewEpoch := func(entry rostersync.ManifestEntry) bool { return s.n.FindEpochByNumber(entry.Epoch) == nil }
	if s.hasManifest() && slices.ContainsFunc(current.manifest.Epochs, isNewEpoch) {
		return false
	}
	return !s.Outbox.HasReport(func(report *outbox.Report) bool {
		if report.GetStage() != outbox.AwaitingRoster {
			return false
		}
		e := s.Directory.FindEpoch(report.Interval)
		isOwn := e != nil && e.Neighborhood == s.n
		return !isOwn || report.Interval <= current.requestedThrough ||
			report.Interval > s.n.ConfirmedThrough+contactLead
	})
}

// prepareAttempt replaces what has become useless while the session had no reply. It may replace the session.
func (s *Syncer) prepareAttempt(now step.Time) {
	openInterval := s.GetOpenInterval(now)
	// A node that no longer lists the meter, or no longer serves the neighborhood, answers only for the manifest.
	if stalled := s.session; stalled.phase != phaseManifest &&
		stalled.timer.AttemptCount >= membership.ReplicaCycleLength && stalled.manifestHorizon < openInterval {
		s.Restart()
		s.session.timer = stalled.timer
	}
	current := s.session
	if !s.hasManifest() && current.timer.AttemptCount >= step.FastAttemptCount && s.n.HasOpenEnrollment() {
		s.client.syncFormerNeighborhoods(now)
	}
	// A reply with the old nonce could not confirm the open interval.
	if current.phase == phaseManifest && current.requestHorizon < openInterval {
		if current.requestHorizon != 0 {
			current.enter(phaseManifest, s.newDownloadWithNonce(rostersync.SectionManifest))
		}
		current.requestHorizon, current.requestedAt = s.client.getContactHorizon(now), now
	}
	if current.activity != progressing {
		current.download.HandleTimeout()
	}
}
