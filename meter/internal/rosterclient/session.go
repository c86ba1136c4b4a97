package rosterclient

import (
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/meter/internal/holder"
	"fogsum.example/fogsum/meter/internal/keyring"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/step"
)

// phase is the exchange that a session has in progress. Only session.enter changes it.
type phase uint8

const (
	// phaseManifest is the first phase of every session.
	phaseManifest phase = iota
	// phaseEarlyLateKeys downloads the late keys for a share request, ahead of the manifest. A new session follows it.
	phaseEarlyLateKeys
	// The phases from here on have the manifest, and Syncer.startNextDownload selects among them.
	phaseLateKeys
	phaseRoute
	phaseForwards
	phaseEnrollment
	// phasePeers downloads the committee or the members of the candidate. Only phaseEnrollment leads to it.
	phasePeers
	phaseKeyUpload
)

// phaseSections lists the sections that each phase may exchange.
var phaseSections = [...][]rostersync.Section{
	phaseManifest:      {rostersync.SectionManifest},
	phaseEarlyLateKeys: {rostersync.SectionLateKeys},
	phaseLateKeys:      {rostersync.SectionLateKeys},
	phaseRoute:         {rostersync.SectionRoute},
	phaseForwards:      {rostersync.SectionForward, rostersync.SectionForwards},
	phaseEnrollment:    {rostersync.SectionEnrollment},
	phasePeers:         {rostersync.SectionCommittee, rostersync.SectionMembers},
	phaseKeyUpload:     {rostersync.SectionEpochKey},
}

// goal is the reason for a session.
type goal uint8

const (
	// goalUpdate means that the meter knows of a change, or must read the manifest for another reason.
	goalUpdate goal = iota
	// goalConfirmation means that the session is needless once a fog node shows the stored generation.
	goalConfirmation
)

// activity is what a session waits for.
type activity uint8

const (
	// awaitingTimer means that the next requests are the first of the session, or follow a timeout.
	awaitingTimer activity = iota
	// progressing lasts from a new chunk until the requests that follow it.
	progressing
	// paused means that the session waits for the next reading, because no replica has the center.
	paused
)

// session is one attempt to bring a neighborhood up to date.
type session struct {
	download *rostersync.Download
	timer    step.SetupTimer
	phase    phase
	goal     goal
	activity activity
	// confirmAt is the earliest time of the next request with goalConfirmation, or 0 before the first.
	confirmAt time.Duration
	// suppressedUntil is the time at which such a request is sent despite unanswered reports, or 0.
	suppressedUntil time.Duration
	carriedOver

	// requestHorizon is the contact horizon at the first request with the manifest's nonce, or 0 before that.
	// The reply may be that old.
	requestHorizon uint32
	// requestedAt is the time of that request.
	requestedAt step.Time
	// manifest is nil until it has arrived. Each of its parts is cleared once it is done.
	manifest *rostersync.Manifest
	// manifestHorizon is the highest interval for which the manifest is complete.
	manifestHorizon uint32
	// servedFrom is the manifest's. It lowers that of the neighborhood only once every roster is installed.
	servedFrom uint32
	// isLeaving means that the manifest has a forward route. It stays true after that download.
	isLeaving bool
	// lacksRouteKey means that a route waits for the roster that names its signing key.
	lacksRouteKey bool
	// lastEntry is the manifest's last entry, whose roster may name the signing key of a route. It is nil once a route
	// has waited for that roster, so that a forged route cannot make the session loop.
	lastEntry *rostersync.ManifestEntry
	// announcedEpoch, if set, has late keys that the meter lacks.
	announcedEpoch *membership.Epoch
	// lateKeyDownloadCount counts the downloads of late keys for request.
	lateKeyDownloadCount int

	// candidate is the roster of phasePeers.
	candidate *keyring.Candidate
	// keyless is set in the phaseKeyUpload of a late key for an epoch that has ended. It is installed without a slot
	// if the center has dropped that epoch.
	keyless *keyring.Candidate
	// lateKeyEpoch is the epoch of phaseEarlyLateKeys and phaseLateKeys.
	lateKeyEpoch *membership.Epoch
	// deferralCount is the number of times that timer has been moved to a later idle period.
	deferralCount uint
}

// carriedOver is the part of a session that the next one inherits.
type carriedOver struct {
	// request waits for the roster version that it names, or for a late key.
	request *holder.Request
	// requestedThrough is the last interval of a request or an ack. A reading up to it that is still unconfirmed needs
	// the sync.
	requestedThrough uint32
	// failureCount counts the preceding sessions that ended without a result.
	failureCount uint16
}

// enter starts download, and clears the fields of the phase that it leaves.
func (s *session) enter(next phase, download *rostersync.Download) {
	s.phase, s.download, s.candidate, s.keyless, s.lateKeyEpoch = next, download, nil, nil, nil
}

// enterLateKeys downloads the late keys of e. With skipsKnown, those that the meter has are taken for a prefix of
// them, which holds unless a restore of the center has changed their order.
func (s *session) enterLateKeys(next phase, e *membership.Epoch, skipsKnown bool) {
	var prefix []byte
	if skipsKnown {
		prefix = roster.AppendLateKeys(nil, e.LateKeys)
	}
	s.enter(next, rostersync.NewDownload(rostersync.SectionLateKeys, e.Header.Epoch, prefix))
	s.lateKeyEpoch = e
}

// delayStart sets a delay that only SetupTimer.Expedite shortens.
func (s *session) delayStart(now step.Time, delay time.Duration) {
	s.timer = step.SetupTimer{RetryTimer: step.RetryTimer{Due: now.Monotonic + delay}, IsUrgent: true}
}

// isShortExchangeInProgress reports whether the session has begun an upload, or to download the manifest or the
// route. These small exchanges continue after the idle period, because a meter with an old route is cut off once its
// last replica is gone.
func (s *session) isShortExchangeInProgress() bool {
	isShort := s.phase == phaseManifest || s.phase == phaseRoute || s.phase == phaseKeyUpload
	hasBegun := s.activity == progressing || s.timer.AttemptCount > 0
	return isShort && hasBegun && s.timer.AttemptCount < 2*step.FastAttemptCount
}

// checkInvariants checks that the session has exactly the fields of its phase.
func (s *session) checkInvariants() error {
	hasLateKeyPhase := s.phase == phaseEarlyLateKeys || s.phase == phaseLateKeys
	switch {
	case !slices.Contains(phaseSections[s.phase], s.download.Section()):
		return fmt.Errorf("phase %d exchanges section %d", s.phase, s.download.Section())
	case (s.manifest != nil) != (s.phase >= phaseLateKeys):
		return fmt.Errorf("phase %d contradicts the presence of the manifest", s.phase)
	case (s.candidate != nil) != (s.phase == phasePeers), s.keyless != nil && s.phase != phaseKeyUpload:
		return fmt.Errorf("phase %d contradicts the presence of a candidate", s.phase)
	case (s.lateKeyEpoch != nil) != hasLateKeyPhase:
		return fmt.Errorf("phase %d contradicts the presence of lateKeyEpoch", s.phase)
	case s.activity == paused && s.manifest != nil:
		return fmt.Errorf("session is paused in phase %d", s.phase)
	}
	return nil
}
