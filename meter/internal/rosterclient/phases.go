package rosterclient

// This file is the sequence of a sync: what the section of each phase leads to.

import (
	"fmt"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/meter/internal/install"
	"fogsum.example/fogsum/meter/internal/keyring"
	"fogsum.example/fogsum/meter/internal/link"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/outbox"
	"fogsum.example/fogsum/meter/internal/routes"
	"fogsum.example/fogsum/meter/internal/step"
	"fogsum.example/fogsum/meter/internal/verifier"
)

// handleSection processes a complete download and starts the next.
func (s *Syncer) handleSection(now step.Time, out *step.Output) (err error) {
	current, section := s.session, s.session.download.GetResult()
	switch {
	case current.phase == phaseEarlyLateKeys:
		return s.answerWithLateKeys(now, section, out)
	case current.phase == phaseLateKeys:
		err = s.Holder.InstallLateKeys(current.lateKeyEpoch, section, current.request)
	case len(section) == 0:
		return s.handleEmptySection(now, out)
	case current.phase == phaseManifest:
		err = s.handleManifest(now, section, out)
	case current.phase == phaseEnrollment:
		return s.handleEnrollment(now, section, out)
	case current.phase == phasePeers:
		return s.installCandidate(now, current.candidate, section, out)
	case current.phase == phaseKeyUpload && len(current.manifest.Epochs) > 0:
		s.retry(now) // The grant for a late key reaches the fog nodes with their next configuration.
		return nil
	case current.phase == phaseKeyUpload:
		current.manifest.NextKeyEpoch = 0
	default:
		err = s.handleRoutes(section)
	}
	if err != nil {
		return err
	}
	return s.startNextDownload(now, out)
}

// handleEmptySection follows a replica's statement that it lacks the section.
func (s *Syncer) handleEmptySection(now step.Time, out *step.Output) error {
	switch current := s.session; {
	case current.phase == phaseManifest:
		s.handleWithheldManifest(now)
	case current.keyless != nil: // The center has dropped the epoch, which the fog lists until its next configuration.
		return s.installCandidate(now, current.keyless, nil, out)
	default: // The replica's versions differ from the manifest's.
		s.retry(now)
	}
	return nil
}

// answerWithLateKeys ends phaseEarlyLateKeys. An ordinary sync follows, which is urgent only if the request
// still waits.
func (s *Syncer) answerWithLateKeys(now step.Time, section []byte, out *step.Output) error {
	if err := s.Holder.InstallLateKeys(s.session.lateKeyEpoch, section, s.session.request); err != nil {
		return err
	}
	s.Restart()
	return s.answerDeferredRequest(now, out)
}

func (s *Syncer) answerDeferredRequest(now step.Time, out *step.Output) error {
	request := s.session.request
	if request == nil || request.NeedsSync(s.n) {
		return nil
	}
	s.session.request = nil
	return s.Holder.AnswerRequest(now, s.n, request, out)
}

func (s *Syncer) handleManifest(now step.Time, section []byte, out *step.Output) (err error) {
	n, current := s.n, s.session
	if current.manifest, err = rostersync.ParseManifest(section); err != nil {
		return err
	}
	current.manifestHorizon = min(current.requestHorizon, s.client.getContactHorizon(now))
	current.isLeaving, s.withheld = current.manifest.ForwardCount > 0, withheldManifests{}
	s.observeResetStep(now, current.manifest.Generation)
	entries := current.manifest.Epochs
	if len(entries) > 0 {
		current.lastEntry = &entries[len(entries)-1]
	}
	// The center drops an epoch only once the next one has ended, and every total of both is final.
	if len(entries) > 1 && (len(n.Epochs) == 0 || n.Epochs[0].Header.Format != roster.LegacyFormat) {
		current.servedFrom = min(entries[0].FirstInterval, entries[1].FirstInterval)
		err = s.Directory.StoreServedFrom(n, max(n.GetServedFrom(), current.servedFrom))
	}
	if err != nil || current.servedFrom == 0 ||
		entries[1].FirstInterval >= min(current.manifestHorizon, s.GetOpenInterval(now)+1) {
		return err
	}
	for report := range s.Outbox.IterateNewestFirst {
		if e := report.GetEpoch(); e != nil && e.Neighborhood == n && report.Interval < current.servedFrom {
			if err := s.Outbox.Settle(report, step.EventDropped, outbox.ErrEpochNotServed, out); err != nil {
				return err
			}
		}
	}
	return nil
}

// handleEnrollment accepts a roster, and installs it or starts the exchange that it still needs.
func (s *Syncer) handleEnrollment(now step.Time, section []byte, out *step.Output) error {
	c, err := s.Installer.VerifyEnrollment(s.n, section)
	if err != nil {
		return err
	}
	if hasRevoked, err := s.Installer.RevokeContradicted(s.n, c, out); err != nil {
		return err
	} else if hasRevoked {
		s.session.announcedEpoch = nil
		s.client.DiscardCandidates(s.n)
	}
	if err := s.Installer.Accept(s.n, c, out); err != nil {
		return err
	}
	// During phasePeers, acks confirm the old epoch up to the first interval in the manifest, which is unsigned.
	entries := s.session.manifest.Epochs
	if listed := entries[0].FirstInterval; listed != c.Header.FirstInterval {
		return fmt.Errorf("manifest has first interval %d, but roster version %d has %d",
			listed, c.Header.Version, c.Header.FirstInterval)
	}
	switch {
	case c.Key == nil:
		return s.installCandidate(now, c, nil, out)
	case c.HasGrant():
		return s.fetchPeers(now, c, out)
	}
	if err := s.startKeyUpload(c.Header.Epoch, c.Key); err != nil {
		return err
	}
	hasEnded := len(entries) > 1 && entries[1].FirstInterval <= s.GetOpenInterval(now)
	if hasEnded && !s.n.FindEpochByNumber(c.Header.Epoch).HasSlot() {
		c.DropKey()
		s.session.keyless = c
	}
	return nil
}

// fetchPeers downloads the part of the peers of c that the meter lacks.
func (s *Syncer) fetchPeers(now step.Time, c *keyring.Candidate, out *step.Output) error {
	held, section := s.n.FindEpochByNumber(c.Header.Epoch), rostersync.SectionMembers
	var known []byte
	switch {
	case !c.IsHolder && (!held.HasSlot() || held.IsHolder()):
		section = rostersync.SectionCommittee
	case c.IsHolder && !held.IsHolder():
	case held.IsHolder() && held.Header.PeersHash != c.Header.PeersHash:
		// With the known keys as its prefix, an amendment that changes one of them fails.
		known = held.Encoded[:keys.Size*held.Header.MemberCount]
	default:
		return s.installCandidate(now, c, held.Encoded, out)
	}
	current, timing := s.session, s.Deployment.Timing
	current.enter(phasePeers, rostersync.NewDownload(section, c.Header.Version, known))
	// The neighborhood spreads its key setup over half of the time that is left.
	spread := min(timing.StartTime(c.Header.FirstInterval).Sub(now.Wall)/2, timing.ScalePeriod(install.MaxPacingTime))
	if current.lacksRouteKey {
		spread = min(spread, timing.Interval/2)
	}
	current.candidate = c
	current.timer = step.SetupTimer{RetryTimer: step.RetryTimer{Due: now.Monotonic + s.Timers.DrawJitter(spread)}}
	return nil
}

func (s *Syncer) installCandidate(now step.Time, c *keyring.Candidate, peers []byte, out *step.Output) error {
	isForwarded := s.session.isLeaving || s.client.hasSyncer(func(other *Syncer) bool {
		return other != s && other.session != nil && other.syncedThrough == 0
	})
	if err := s.Installer.Install(now, s.n, c, peers, isForwarded); err != nil {
		return err
	}
	if c.Key != nil {
		for other := range s.client.iterateSyncers {
			if other != s && c.Until == 0 && other.n.HasOpenEnrollment() {
				other.Ensure() // The roster may cancel a move, which only the other neighborhood can confirm.
			}
		}
		s.client.DiscardCandidates(s.n)
		s.Link.Apply(link.SetupStarted)
	}
	s.Link.Apply(link.RosterInstalled)
	s.session.manifest.Epochs = s.session.manifest.Epochs[1:]
	return s.startNextDownload(now, out)
}

// handleRoutes ends phaseRoute or phaseForwards.
func (s *Syncer) handleRoutes(section []byte) error {
	current := s.session
	batch, err := s.Routes.VerifySection(section)
	if err != nil && current.lastEntry != nil {
		// The center signs with the key of the latest roster, whether or not that lists the meter.
		if len(current.manifest.Epochs) == 0 {
			current.manifest.Epochs = []rostersync.ManifestEntry{*current.lastEntry}
		}
		current.lacksRouteKey, current.lastEntry = true, nil
		return nil
	} else if err != nil && current.phase == phaseRoute && current.manifest.ForwardCount > 0 &&
		!s.n.HasOpenEnrollment() {
		// A closed neighborhood keeps its signing key after the revocation. The meter needs only its forward routes.
		current.manifest.RouteVersion = 0
		return nil
	} else if err != nil {
		return err
	}
	for _, route := range batch {
		if current.phase == phaseRoute && route.Neighborhood != s.n.Route.Neighborhood {
			return fmt.Errorf("route is for neighborhood %d, expected %d", route.Neighborhood, s.n.Route.Neighborhood)
		}
		if err := s.followRoute(route, batch); err != nil {
			return err
		}
	}
	if current.phase == phaseForwards {
		current.manifest.ForwardCount = 0
	} else {
		current.manifest.RouteVersion = 0
	}
	return nil
}

// followRoute stores a route of batch, and starts the sync of its neighborhood.
func (s *Syncer) followRoute(route *verifier.Route, batch []*verifier.Route) error {
	known := s.Directory.FindNeighborhood(route.Neighborhood)
	isReplaced := known != nil && s.Routes.IsNewer(known, route)
	isNew := known == nil || len(known.Epochs) == 0 || isReplaced
	n, err := s.Routes.StoreDownloaded(route, batch)
	if err != nil {
		return err
	}
	// Two neighborhoods forward to each other if the meter is scheduled to return. Their syncs must not start each
	// other for ever.
	target := s.client.GetSyncer(n)
	if isNew || !s.Directory.HasOpenEnrollment() {
		target.Ensure()
		target.session.request = nil // The index of its sender may have changed.
	}
	if s.session.phase == phaseForwards && isReplaced {
		target.session.timer.Expedite()
	}
	return nil
}

// hasLostKey reports whether the center lacks a late key that the meter uses in n, as after a restore. An entry
// of a higher rank may be a reset that reuses the number of a forged epoch, so the meter verifies that first.
func hasLostKey(n *membership.Neighborhood, entry rostersync.ManifestEntry) bool {
	held := n.FindEpochByNumber(entry.Epoch)
	return entry.LacksKey && held.HasSlot() && entry.CertificateRank <= held.Header.CertificateRank
}

// startNextDownload selects the next phase from what remains of the manifest, or ends the session.
func (s *Syncer) startNextDownload(now step.Time, out *step.Output) error {
	if err := s.answerDeferredRequest(now, out); err != nil {
		return err
	}
	n, current, manifest := s.n, s.session, s.session.manifest
	for len(manifest.Epochs) > 0 && !s.Installer.NeedsRoster(n, manifest.Epochs, current.lacksRouteKey) &&
		!hasLostKey(n, manifest.Epochs[0]) {
		manifest.Epochs = manifest.Epochs[1:]
	}
	s.confirmFromManifest()
	hasAllRosters := len(manifest.Epochs) == 0
	needsForwards := hasAllRosters || n.HasEndingEnrollment() && !current.lacksRouteKey
	switch request := current.request; {
	case request != nil && !request.LacksRoster(n) && current.lateKeyDownloadCount < 2:
		current.lateKeyDownloadCount++
		isFirst := current.lateKeyDownloadCount == 1
		current.enterLateKeys(phaseLateKeys, n.FindEpochByNumber(request.EpochNumber), isFirst)
	case current.announcedEpoch != nil:
		current.enterLateKeys(phaseLateKeys, current.announcedEpoch, true)
		current.announcedEpoch = nil
	case !current.lacksRouteKey && manifest.RouteVersion > n.Route.Version,
		hasAllRosters && routes.NeedsDownload(n, manifest.RouteVersion):
		current.enter(phaseRoute, s.newDownloadWithNonce(rostersync.SectionRoute))
	case needsForwards && manifest.ForwardCount == 1:
		current.enter(phaseForwards, s.newDownloadWithNonce(rostersync.SectionForward))
	case needsForwards && manifest.ForwardCount > 1:
		current.enter(phaseForwards, s.newDownloadWithNonce(rostersync.SectionForwards))
	case !hasAllRosters && hasLostKey(n, manifest.Epochs[0]):
		return s.uploadSelectedKey(manifest.Epochs[0].Epoch)
	case !hasAllRosters:
		version := manifest.Epochs[0].Version
		current.enter(phaseEnrollment, rostersync.NewDownload(rostersync.SectionEnrollment, version, nil))
	case manifest.NextKeyEpoch != 0 && keyring.CanSignNextKey(n, manifest.NextKeyEpoch):
		return s.uploadSelectedKey(manifest.NextKeyEpoch)
	case manifest.NextKeyEpoch != 0 && s.Keyring.NeedsUpgradeKey(n):
		key, err := s.Keyring.ReserveUpgradeKey(n, manifest.NextKeyEpoch)
		if err != nil {
			return err
		}
		return s.startKeyUpload(manifest.NextKeyEpoch, key)
	default:
		return s.finishSession(now)
	}
	return nil
}

// uploadSelectedKey uploads the key that the meter uses in epochNumber, or else the unused one.
func (s *Syncer) uploadSelectedKey(epochNumber uint16) error {
	key, err := s.Keyring.SelectKey(s.n.FindEpochByNumber(epochNumber))
	if err != nil {
		return err
	}
	return s.startKeyUpload(epochNumber, key)
}

func (s *Syncer) startKeyUpload(epochNumber uint16, key *keys.Private) error {
	upload, err := s.Keyring.MakeUpload(s.n, epochNumber, key)
	if err == nil {
		s.session.enter(phaseKeyUpload, upload)
	}
	return err
}

// finishSession ends the session. Acks do not announce an enrollment or a move, so a meter that waits for one
// schedules another session.
func (s *Syncer) finishSession(now step.Time) error {
	n, finished := s.n, s.session
	if err := s.Directory.StoreServedFrom(n, finished.servedFrom); err != nil {
		return err
	}
	s.client.hasSynced, s.syncedThrough = true, finished.manifestHorizon
	isStored := n.Generation == finished.manifest.Generation
	n.Generation, finished.request = finished.manifest.Generation, nil
	switch {
	case s.Directory.HasOpenEnrollment():
		s.session = nil
	case len(n.Epochs) == 0:
		s.retry(now)
	default:
		s.Restart()
		s.session.delayStart(now, s.Deployment.Timing.Interval*3/4)
	}
	if isStored {
		return nil
	}
	return s.Store.Commit(n.MakeContactRecord())
}
