package rosterclient

import (
	"fmt"
	"math/bits"
	"time"

	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/holder"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/step"
)

// Syncer keeps one neighborhood up to date. This file starts and ends its sessions, and handles their replies.
type Syncer struct {
	*Components
	client *Client
	n      *membership.Neighborhood
	// session is nil unless a sync is scheduled or in progress.
	session *session
	// syncedThrough is n.ConfirmedThrough as of the last complete sync, which includes the forward route.
	syncedThrough uint32
	// provenThrough is the highest interval that a contact has confirmed without relying on the wall clock.
	provenThrough uint32
	// unlimitedAt is the time of the contact that has set n.ConfirmedThrough, until an anchor has checked that.
	unlimitedAt *step.Time
	// resetCheckInterval is the last interval that scheduleResetCheck has handled.
	resetCheckInterval uint32
	withheld           withheldManifests
}

func (s *Syncer) hasManifest() bool { return s.session != nil && s.session.manifest != nil }

func (s *Syncer) newDownloadWithNonce(section rostersync.Section) *rostersync.Download {
	return rostersync.NewDownload(section, s.Timers.DrawNonce(), nil)
}

// IsRunning reports whether a sync is scheduled or in progress.
func (s *Syncer) IsRunning() bool { return s.session != nil }

// HasRequestBefore reports whether a sync is in progress, or is scheduled for before the monotonic time end.
func (s *Syncer) HasRequestBefore(end time.Duration) bool {
	return s.session != nil && s.session.timer.Due < end
}

// Restart replaces the session by one that starts at the manifest.
func (s *Syncer) Restart() {
	next := &session{}
	if next.enter(phaseManifest, s.newDownloadWithNonce(rostersync.SectionManifest)); s.session != nil {
		next.carriedOver = s.session.carriedOver
	}
	s.session = next
}

// Ensure makes a sync read the manifest.
func (s *Syncer) Ensure() {
	if s.session == nil {
		s.Restart()
	}
	s.session.goal = goalUpdate
}

// Confirm is Ensure for a meter that knows of no change.
func (s *Syncer) Confirm() {
	if s.session == nil {
		if s.Restart(); s.n.HasOpenEnrollment() {
			s.session.goal = goalConfirmation
		}
	}
}

// Expedite is Ensure, and ends the delay or long backoff of a running sync.
func (s *Syncer) Expedite() {
	s.Ensure()
	s.session.timer.Expedite()
}

// retry starts over at the next replica, after a backoff.
func (s *Syncer) retry(now step.Time) {
	s.Restart()
	s.n.SetPreferred(s.n.GetPreferred() + 1)
	s.session.failureCount = min(s.session.failureCount+1, 2*step.FastAttemptCount)
	s.session.delayStart(now, s.Link.DrawBackoff(s.session.failureCount))
}

// withheldManifests counts the replies without a manifest. replicas has a bit for the route index of each sender.
type withheldManifests struct {
	count    int
	replicas uint16
}

// handleWithheldManifest follows the reply of a replica without the center. Once each replica has given that reply,
// the session pauses for an interval.
func (s *Syncer) handleWithheldManifest(now step.Time) {
	previousGoal, replicaCount := s.session.goal, len(s.n.Route.Replicas)
	s.withheld.count++
	s.withheld.replicas |= 1 << s.n.GetPreferred()
	s.session.failureCount = 0
	s.retry(now)
	s.session.goal = previousGoal
	asksAll, minCount := modes[s.n.Mode].asksAllAfterPause, replicaCount
	if asksAll && bits.OnesCount16(s.withheld.replicas) < replicaCount {
		minCount *= 2 // The silent replica may be the only one with the center, and one lost request must not hide it.
	}
	if s.withheld.count >= minCount {
		if s.withheld = (withheldManifests{}); !asksAll {
			s.withheld.count = replicaCount - 1
		}
		interval := s.Deployment.Timing.Interval
		s.session.activity = paused
		s.session.delayStart(now, interval*9/8+s.Timers.DrawJitter(interval/4))
	}
}

// DeferShareRequest keeps request until the meter has the roster and the late keys that it needs.
func (s *Syncer) DeferShareRequest(request *holder.Request) {
	if s.hasManifest() && s.session.phase != phaseLateKeys {
		epochs := s.session.manifest.Epochs
		if len(epochs) == 0 || epochs[len(epochs)-1].Version < request.RosterVersion {
			s.Restart()
		}
	}
	s.Expedite()
	// Every holder lacks the same late key, and their manifests would double the traffic that the total waits for.
	if !s.hasManifest() && s.session.request == nil && !request.LacksRoster(s.n) {
		s.session.enterLateKeys(phaseEarlyLateKeys, s.n.FindEpochByNumber(request.EpochNumber), true)
		s.session.timer.RetryTimer = step.RetryTimer{}
	}
	s.session.request = request
}

// HandleReply handles an authentic sync reply from replica.
func (s *Syncer) HandleReply(now step.Time, replica int, header wire.Header, body []byte, out *step.Output) error {
	if epochNumber, count, isNotice := rostersync.ParseLateKeyNotice(body); isNotice {
		if e := s.n.FindEpochByNumber(epochNumber); e.IsHolder() && count > len(e.LateKeys) {
			s.Ensure()
			s.session.announcedEpoch = e
		}
		return nil
	}
	if s.observeRouteNotice(now, body); s.session == nil {
		return nil
	}
	if route := s.session.download.ParseRedirect(body); len(route) > 0 {
		// After an error, the request stays open for a redirect under another of the center's keys.
		if _, err := s.followRedirect(route); err != nil && s.Store.Err() == nil {
			out.AddEvent(step.EventRefused, 0, fmt.Errorf("redirect: %w", err))
		}
		return s.Store.Err()
	}
	isNew, err := s.session.download.HandleReply(body)
	if !isNew && err == nil {
		return nil
	}
	if s.n.HasOpenEnrollment() {
		if err := s.client.statement.observeReply(s.Device, header); err != nil {
			return err
		}
	}
	s.n.SetPreferred(replica)
	s.session.timer.RetryTimer, s.session.activity = step.RetryTimer{}, progressing
	if err != nil {
		return s.handleError(now, err, out)
	}
	return s.finishDownload(now, out)
}

// finishDownload processes the download if it is complete, unless Hook.AcquireKeySetup defers its key agreements.
func (s *Syncer) finishDownload(now step.Time, out *step.Output) error {
	if s.session == nil || !s.session.download.IsComplete() {
		return nil
	}
	if acquire := s.Hook.AcquireKeySetup; s.session.phase == phasePeers && acquire != nil &&
		!acquire(s.Hook.SyncSlot, s.session.candidate.IsHolder) {
		return nil
	}
	return s.handleError(now, s.handleSection(now, out), out)
}

// handleError restarts the sync unless err is nil or has stopped the meter.
func (s *Syncer) handleError(now step.Time, err error, out *step.Output) error {
	if err != nil && s.Store.Err() == nil {
		out.AddEvent(step.EventRefused, 0, fmt.Errorf("roster sync: %w", err))
		s.retry(now)
	}
	return s.Store.Err()
}

// followRedirect stores the route that a former replica has sent, if it is newer, and starts over with its replicas.
func (s *Syncer) followRedirect(encoded []byte) (isFollowed bool, _ error) {
	if isStored, err := s.Routes.AcceptRedirect(s.n, encoded); !isStored || err != nil {
		return false, err
	}
	s.Restart()
	s.session.request = nil // The index of its sender has changed.
	s.Transmitter.ResetRetries()
	return true, nil
}

// HandleRouteNotice follows a datagram that no replica of the stored route has sent, and reports whether it had a
// newer route. Only the center's signature authenticates that, so a meter that reaches its replicas ignores it.
func (s *Syncer) HandleRouteNotice(header wire.Header, body []byte) bool {
	route := rostersync.ParseRouteNotice(body)
	if header.Type != wire.TypeSyncReply || route == nil || !s.Link.HasTriedAllReplicas() {
		return false
	}
	isFollowed, _ := s.followRedirect(route) // Anyone can send an invalid route, so it causes no event.
	return isFollowed
}
