package meter

// A sync brings one neighborhood up to date. It downloads the manifest, the late keys that an
// answer needs, a newer route, and each newer roster in ascending order. The route to which the meter
// moves follows the roster that ends its enrollment. Then it uploads the next epoch key.
// It runs in the setup window, unless a report or an answer
// waits for it. A session is volatile: after a reboot, the generation in the next
// ack starts another.

import (
	"fmt"
	"math"
	"time"

	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// maxPacingIntervals bounds the period over which a neighborhood spreads the key
// setup of a future epoch.
const maxPacingIntervals = 96

// maxUrgentAttemptCount bounds the requests of a sync behind a NAT whose backoff stays short.
const maxUrgentAttemptCount = 24

type syncSession struct {
	download *rostersync.Download
	timer    setupTimer
	// hasProgress is true from a new chunk until the requests that follow it.
	hasProgress bool
	// onlyConfirms means that the session is needless once a fog node shows the stored generation.
	onlyConfirms bool
	// confirmAt is the earliest time of the next request of such a session, or 0 before the first.
	confirmAt time.Duration
	// suppressedUntil is the time at which it sends one despite unanswered reports, or 0.
	suppressedUntil time.Duration
	// isPaused means that the session waits for the next reading, because no replica has the center.
	isPaused bool
	// requestedThrough is the last interval of a request or an ack. A reading that is still unconfirmed needs the sync.
	requestedThrough uint32
	// failureCount counts the preceding sessions that ended without a result.
	failureCount uint16

	// requestHorizon is the contact horizon at the first request with the manifest's nonce, or 0 before that.
	// The reply may be that old.
	requestHorizon uint32
	// manifest is nil until it has arrived. Each part is removed once it is done.
	manifest *rostersync.Manifest
	// manifestHorizon is the highest interval for which the manifest is complete.
	manifestHorizon uint32
	// servedFrom is the manifest's. It lowers that of the neighborhood only once every roster is installed.
	servedFrom uint32
	candidate  *candidateRoster
	// keyless is the header of the manifest's first epoch while its late key is being uploaded, if that has ended.
	keyless *candidateRoster
	// isLeaving means that the manifest has a forward route, also after that download.
	isLeaving bool
	// lacksRouteKey means that a route waits for the roster that names its signing key.
	lacksRouteKey bool
	// lastEntry is that of the manifest's last epoch, unless a route has already waited for it.
	lastEntry *rostersync.ManifestEntry
	// request waits for the roster version that it names, or for a late key.
	request *shareRequest
	// announcedEpoch, if set, has late keys that the meter lacks.
	announcedEpoch *epoch
	// lateKeyEpoch is the epoch of the last of lateKeyDownloadCount downloads.
	lateKeyEpoch         *epoch
	lateKeyDownloadCount int
}

// restartSync replaces the session of n by one that starts at the manifest.
func (m *Meter) restartSync(n *neighborhood) {
	session := &syncSession{download: m.newDownloadWithNonce(rostersync.SectionManifest)}
	if n.sync != nil {
		session.request, session.failureCount = n.sync.request, n.sync.failureCount
		session.requestedThrough = n.sync.requestedThrough
	}
	n.sync = session
}

func (m *Meter) newDownloadWithNonce(section rostersync.Section) *rostersync.Download {
	return rostersync.NewDownload(section, uint16(m.jitter.Uint64()), nil)
}

func (m *Meter) ensureSync(n *neighborhood) {
	if n.sync == nil {
		m.restartSync(n)
	}
	n.sync.onlyConfirms = false
}

// confirmRoster is ensureSync for a meter that knows of no change.
func (m *Meter) confirmRoster(n *neighborhood) {
	if n.sync == nil {
		m.restartSync(n)
		n.sync.onlyConfirms = n.hasOpenEnrollment()
	}
}

// syncForIgnoredReport starts a sync, once in two intervals, while retries go unanswered and the oldest report has an
// epoch that the center may have dropped. The fog nodes ignore such an epoch, and only a manifest shows that.
func (m *Meter) syncForIgnoredReport(now Time) {
	if len(m.pending) == 0 || m.pending[0].epoch == nil || m.link.retries.attemptCount <= 2 {
		return
	}
	e := m.pending[0].epoch
	if n := e.neighborhood; n.getLatestEpoch().header.Epoch > e.header.Epoch+1 &&
		n.syncedThrough < m.getOpenInterval(now) {
		m.ensureSync(n)
	}
}

// expediteSync starts a sync, or ends the delay or long backoff of a running one.
func (m *Meter) expediteSync(n *neighborhood) {
	m.ensureSync(n)
	n.sync.expedite()
}

func (s *syncSession) expedite() { s.timer.expedite() }

// retrySync starts over at the next replica, after a backoff.
func (m *Meter) retrySync(now Time, n *neighborhood) {
	m.restartSync(n)
	n.leader = uint8((int(n.leader) + 1) % len(n.route.Replicas))
	n.sync.failureCount = min(n.sync.failureCount+1, 2*fastAttemptCount)
	n.sync.delayStart(now, m.drawBackoff(n.sync.failureCount))
}

// handleWithheldManifest follows the reply of a replica without the center. Once each has given it, the meter
// asks only one per interval, because a leader with the center sends requests. Behind a NAT it asks all of them
// again: a leader that reaches no other replica learns of the meter only from that request, and waits for few.
func (m *Meter) handleWithheldManifest(now Time, n *neighborhood) {
	onlyConfirms, replicaCount, roundSize := n.sync.onlyConfirms, len(n.route.Replicas), 1
	if n.route.Link.HasNAT {
		roundSize = replicaCount
	}
	n.sync.failureCount = 0
	m.retrySync(now, n)
	n.sync.onlyConfirms = onlyConfirms
	if n.withheldCount++; n.withheldCount >= replicaCount {
		n.withheldCount = replicaCount - roundSize
		n.sync.isPaused = true
		n.sync.delayStart(now, m.deployment.Timing.Interval*9/8+m.drawJitter(m.deployment.Timing.Interval/4))
	}
}

// delayStart sets a delay that only expediteSync shortens.
func (s *syncSession) delayStart(now Time, delay time.Duration) {
	s.timer = setupTimer{retryTimer: retryTimer{due: now.Monotonic + delay}, isUrgent: true}
}

// deferShareRequest keeps request until the meter has the roster that it names.
func (m *Meter) deferShareRequest(n *neighborhood, request shareRequest) {
	if s := n.sync; s != nil && s.manifest != nil && s.download.Section() != rostersync.SectionLateKeys {
		if epochs := s.manifest.Epochs; len(epochs) == 0 || epochs[len(epochs)-1].Version < request.RosterVersion {
			m.restartSync(n)
		}
	}
	m.expediteSync(n)
	// Every holder lacks the same late key, and their manifests would double the traffic that the total waits for.
	if s := n.sync; s.manifest == nil && s.request == nil && !n.lacksRoster(&request) {
		s.fetchLateKeys(n.findEpochByNumber(request.epoch), true)
		s.timer.retryTimer = retryTimer{}
	}
	n.sync.request = &request
}

// hasSkippedManifest reports whether the download is that of the late keys for request, ahead of the manifest.
func (s *syncSession) hasSkippedManifest() bool {
	return s.manifest == nil && s.download.Section() == rostersync.SectionLateKeys
}

// answerWithLateKeys ends the download of hasSkippedManifest. An ordinary sync follows, which is urgent only if
// the request still waits.
func (m *Meter) answerWithLateKeys(now Time, n *neighborhood, out *Output) error {
	s := n.sync
	if err := m.installLateKeys(s.lateKeyEpoch, s.download.GetResult(), s.request); err != nil {
		return err
	}
	if m.restartSync(n); s.request == nil || n.needsSyncToAnswer(s.request) {
		return nil
	}
	n.sync.request = nil
	return m.handleShareRequest(now, n, *s.request, out)
}

// observeGeneration handles the generation of an ack or a request about interval. That may be a replay
// from the close of interval, so it confirms no more than a contact at that time did.
func (m *Meter) observeGeneration(now Time, n *neighborhood, interval uint32, generation uint8) {
	s, horizon := n.sync, m.getContactHorizon(now)
	hasManifest, provenHorizon := s != nil && s.manifest != nil, min(horizon, interval+2)
	if generation != n.generation^wire.UnconfirmedGenerationMask && s != nil && s.isPaused {
		s.isPaused = false
		s.delayStart(now, m.drawJitter(max(m.getFallbackSpread(), m.getRetryTimeout())))
	}
	switch {
	case !hasManifest && generation == n.generation:
		n.withheldCount = 0
		n.confirmedThrough = min(max(n.confirmedThrough, provenHorizon), horizon)
		if s != nil && s.onlyConfirms && n.confirmedThrough == horizon {
			n.sync = nil
		}
	case !hasManifest && generation == n.generation^wire.UnconfirmedGenerationMask,
		hasManifest && generation == s.manifest.Generation^wire.UnconfirmedGenerationMask:
	case !hasManifest:
		m.observeResetStep(now, n, generation)
		m.ensureSync(n)
	case generation == s.manifest.Generation:
		s.manifestHorizon = min(max(s.manifestHorizon, provenHorizon), horizon)
		n.confirmFromManifest()
	case !s.download.HasReceivedChunk():
		m.restartSync(n)
	}
	if n.sync != nil {
		n.sync.requestedThrough = max(n.sync.requestedThrough, interval)
	}
}

// getContactHorizon returns the highest interval whose roster a fog node holds
// by now. It relies on the center installing a change at least two whole
// intervals before it takes effect.
func (m *Meter) getContactHorizon(now Time) uint32 {
	horizon := m.getOpenInterval(now) + 1
	if len(m.pending) > 0 {
		horizon = max(horizon, m.pending[len(m.pending)-1].interval)
	}
	return horizon
}

// handleClockStep lowers the contact horizons if the wall clock has stepped back
// by more than Timing.Cutoff, because they may come from a clock that was ahead.
func (m *Meter) handleClockStep(now Time) {
	timing, origin := m.deployment.Timing, now.Wall.Add(-now.Monotonic)
	step := m.clockOrigin.Sub(origin) // negative at the first Tick
	if m.clockOrigin = origin.Round(0); step <= timing.Cutoff {
		return
	}
	intervalCount := uint32(min((step-1)/timing.Interval+1, math.MaxUint32))
	for _, n := range m.neighborhoods {
		if s := n.sync; s != nil {
			s.manifestHorizon -= min(s.manifestHorizon, intervalCount)
			s.requestHorizon -= min(s.requestHorizon, intervalCount)
		}
		n.confirmedThrough -= min(n.confirmedThrough, intervalCount)
		n.syncedThrough -= min(n.syncedThrough, intervalCount)
	}
}

// confirmFromManifest confirms the intervals that no outstanding roster affects.
func (n *neighborhood) confirmFromManifest() {
	switch epochs := n.sync.manifest.Epochs; {
	case len(epochs) == 0:
		n.confirmedThrough = n.sync.manifestHorizon
	case n.findEpochByNumber(epochs[0].Epoch) == nil:
		n.confirmedThrough = min(n.sync.manifestHorizon, max(epochs[0].FirstInterval, 1)-1)
	}
}

// isShortExchangeInProgress reports whether the session has begun an upload, or to download
// the manifest or the route. These small exchanges continue after the setup window,
// because a meter with an old route is cut off once its last replica is gone.
func (s *syncSession) isShortExchangeInProgress() bool {
	section := s.download.Section()
	return (section == rostersync.SectionManifest || section == rostersync.SectionRoute ||
		section == rostersync.SectionEpochKey) &&
		(s.hasProgress || s.timer.attemptCount > 0) && s.timer.attemptCount < 2*fastAttemptCount
}

// isConfirmationDue limits the requests of a session that the fog's next report request would end. After an
// outage a whole mesh has one.
func (m *Meter) isConfirmationDue(now Time, s *syncSession) bool {
	if s.confirmAt == 0 {
		s.confirmAt = now.Monotonic + m.drawJitter(m.getFallbackSpread())
	}
	return !m.suppressConfirmation(now, s) && m.expireOrArmTimer(now, s.confirmAt) &&
		!m.deferWhileRelaying(now, &s.confirmAt, m.getRelaySpread(now))
}

// suppressConfirmation limits s to about one request per interval while the retries of a report show that the
// meter is there. The fog ignores those for ever if it no longer has their epoch.
func (m *Meter) suppressConfirmation(now Time, s *syncSession) (isSuppressed bool) {
	if !m.isRetrying() {
		return false
	}
	if interval := m.deployment.Timing.Interval; s.suppressedUntil == 0 {
		s.suppressedUntil = now.Monotonic + interval/2 + m.drawJitter(interval)
	}
	return !m.expireOrArmIdleTimer(now, &s.suppressedUntil)
}

func (m *Meter) sendSyncRequests(now Time, n *neighborhood, out *Output) {
	s := n.sync
	if s == nil || s.download.IsComplete() {
		return
	}
	onlyConfirms := s.onlyConfirms && s.manifest == nil && !s.hasProgress
	isFallback := onlyConfirms && m.getFallbackSpread() > 0
	if isFallback && !m.isConfirmationDue(now, s) || onlyConfirms && n.route.Link.HasNAT && m.isRetrying() &&
		m.isOverdue(now, m.pending[len(m.pending)-1].interval) && m.suppressConfirmation(now, s) {
		return
	}
	isUrgent := s.request != nil || m.hasUnencryptedReading() || m.countEnrolledEpochs() == 0
	if m.canDeferSync(n) {
		if isUrgent = false; !m.isDeferredSyncDue(now, s) {
			return
		}
	}
	isDue := s.isShortExchangeInProgress() && s.timer.due <= now.Monotonic
	if !isDue && !m.expireOrArmSetupTimer(now, &s.timer, isUrgent) {
		return
	}
	if s.timer.attemptCount > 4*fastAttemptCount && len(n.epochs) > 0 && !n.hasOpenEnrollment() &&
		m.hasOpenEnrollment() && !isUrgent {
		n.sync = nil // the meter has moved, and these fog nodes may no longer know it
		return
	}
	// A node that no longer lists the meter, or no longer serves n, ignores requests for other sections.
	if (s.manifest != nil || s.hasSkippedManifest()) && s.timer.attemptCount >= replicaCycleLength &&
		s.manifestHorizon < m.getOpenInterval(now) {
		m.restartSync(n)
		n.sync.timer, s = s.timer, n.sync
	}
	if s.manifest == nil && s.timer.attemptCount >= fastAttemptCount && n.hasOpenEnrollment() {
		m.syncFormerNeighborhoods(now)
	}
	if s.download.Section() == rostersync.SectionManifest && s.requestHorizon < m.getOpenInterval(now) {
		if s.requestHorizon != 0 {
			s.download = m.newDownloadWithNonce(rostersync.SectionManifest)
		}
		s.requestHorizon = m.getContactHorizon(now)
	}
	if !s.hasProgress {
		s.download.HandleTimeout()
	}
	s.hasProgress, s.isPaused, s.suppressedUntil, s.timer.isUrgent = false, false, 0, isUrgent
	if isFallback && !m.isRetrying() {
		s.confirmAt = now.Monotonic + m.drawOverdueBackoff(now, m.getOpenInterval(now)-1)
	}
	replica := m.startSetupAttempt(now, &s.timer, n)
	if isUrgent && n.route.Link.HasNAT && m.hasEmittedSetUp && s.timer.attemptCount <= maxUrgentAttemptCount {
		// A queued reply is lost once the NAT's binding has expired. In a first key setup, these retries fill a mesh.
		s.timer.due = min(s.timer.due, now.Monotonic+m.drawUrgentBackoff()+m.getTiming().RadioTimeout())
		m.scheduleWakeup(s.timer.due)
	}
	for s.download.HasRequest() {
		untagged := s.download.AppendRequest(m.startSyncRequest(n), m.publicKey)
		out.Datagrams = append(out.Datagrams, m.finishDatagram(n, replica, untagged))
	}
}

func (m *Meter) startSyncRequest(n *neighborhood) []byte {
	return startDatagram(wire.Header{
		Type: wire.TypeSyncRequest, Neighborhood: n.route.Neighborhood, Epoch: uint16(capabilities),
		Slot: m.hook.SyncSlot,
	}, rostersync.RequestSize)
}

func (m *Meter) handleSyncReply(
	now Time, n *neighborhood, replica int, header wire.Header, body []byte, out *Output,
) error {
	if epochNumber, count, isNotice := rostersync.ParseLateKeyNotice(body); isNotice {
		if e := n.findEpochByNumber(epochNumber); e.isHolder() && count > len(e.lateKeys) {
			m.ensureSync(n)
			n.sync.announcedEpoch = e
		}
		return nil
	}
	m.observeRouteNotice(now, n, body)
	s := n.sync
	if s == nil {
		return nil
	}
	if route := s.download.ParseRedirect(body); len(route) > 0 {
		// The request stays open for a redirect under another of the center's keys.
		if err := m.followRedirect(n, route); err != nil && m.stopErr == nil {
			out.addEvent(EventRefused, 0, fmt.Errorf("redirect: %w", err))
		}
		return m.stopErr
	}
	isNew, err := s.download.HandleReply(body)
	if !isNew && err == nil {
		return nil
	}
	if err := m.observeCapabilities(n, header); err != nil {
		return err
	}
	n.leader, s.timer.retryTimer, s.hasProgress = uint8(replica), retryTimer{}, true
	if err != nil {
		return m.handleSyncError(now, n, err, out)
	}
	return m.finishDownload(now, n, out)
}

// finishDownload processes the download of n if it is complete, unless the hook
// defers its key agreements.
func (m *Meter) finishDownload(now Time, n *neighborhood, out *Output) error {
	s, acquire := n.sync, m.hook.AcquireKeySetup
	if s == nil || !s.download.IsComplete() {
		return nil
	}
	if s.hasSkippedManifest() {
		return m.handleSyncError(now, n, m.answerWithLateKeys(now, n, out), out)
	}
	if s.candidate != nil && acquire != nil && !acquire(m.hook.SyncSlot, s.candidate.IsHolder) {
		return nil
	}
	return m.handleSyncError(now, n, m.handleSection(now, n, out), out)
}

// handleSyncError restarts the sync unless err is nil or has stopped the meter.
func (m *Meter) handleSyncError(now Time, n *neighborhood, err error, out *Output) error {
	if err != nil && m.stopErr == nil {
		out.addEvent(EventRefused, 0, fmt.Errorf("roster sync: %w", err))
		m.retrySync(now, n)
	}
	return m.stopErr
}
