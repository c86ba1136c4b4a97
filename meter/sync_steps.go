package meter

// This file is the sequence of a sync: what each completed section leads to.

import (
	"fmt"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
)

// handleSection processes a complete download and starts the next.
func (m *Meter) handleSection(now Time, n *neighborhood, out *Output) (err error) {
	s, section := n.sync, n.sync.download.GetResult()
	if len(section) == 0 && s.download.Section() == rostersync.SectionManifest {
		m.handleWithheldManifest(now, n)
		return nil
	} else if len(section) == 0 && s.keyless != nil {
		// The center has dropped the epoch, which the fog nodes list until their next configuration.
		s.candidate, s.keyless = s.keyless, nil
		return m.installCandidate(now, n, nil, out)
	} else if len(section) == 0 && s.download.Section() != rostersync.SectionLateKeys {
		m.retrySync(now, n) // the replica's versions differ from the manifest's
		return nil
	}
	switch s.download.Section() {
	case rostersync.SectionManifest:
		err = m.handleManifest(now, n, section, out)
	case rostersync.SectionEnrollment:
		if s.candidate, err = m.verifyEnrollment(n, section, out); err == nil {
			return m.fetchPeers(now, n, out)
		}
	case rostersync.SectionLateKeys:
		err = m.installLateKeys(s.lateKeyEpoch, section, s.request)
	case rostersync.SectionEpochKey:
		if len(s.manifest.Epochs) > 0 {
			m.retrySync(now, n) // the grant for a late key reaches the fog nodes with their next configuration
			return nil
		}
		s.manifest.NextKeyEpoch = 0
	case rostersync.SectionCommittee, rostersync.SectionMembers:
		return m.installCandidate(now, n, section, out)
	case rostersync.SectionRoute, rostersync.SectionForward, rostersync.SectionForwards:
		err = m.handleRoutes(n, section)
	}
	if err != nil {
		return err
	}
	return m.startNextDownload(now, n, out)
}

func (m *Meter) handleManifest(now Time, n *neighborhood, section []byte, out *Output) (err error) {
	s := n.sync
	if s.manifest, err = rostersync.ParseManifest(section); err != nil {
		return err
	}
	s.manifestHorizon = min(s.requestHorizon, m.getContactHorizon(now))
	s.isLeaving = s.manifest.ForwardCount > 0
	m.observeResetStep(now, n, s.manifest.Generation)
	entries := s.manifest.Epochs
	n.withheldCount = 0
	if len(entries) > 0 {
		s.lastEntry = &entries[len(entries)-1]
	}
	// The center drops an epoch only once the next one has ended, and every total of both is final.
	if len(entries) > 1 && (len(n.epochs) == 0 || n.epochs[0].header.Format != roster.LegacyFormat) {
		s.servedFrom = min(entries[0].FirstInterval, entries[1].FirstInterval)
		err = m.storeServedFrom(n, max(n.servedFrom, s.servedFrom))
	}
	if s.servedFrom == 0 || entries[1].FirstInterval >= min(s.manifestHorizon, m.getOpenInterval(now)+1) {
		return err
	}
	for index := len(m.pending) - 1; index >= 0 && err == nil; index-- {
		if r := m.pending[index]; r.epoch != nil && r.epoch.neighborhood == n && r.interval < s.servedFrom {
			err = m.settleReport(index, EventDropped, errEpochNotServed, out)
		}
	}
	return err
}

// fetchPeers downloads the part of the candidate's peers that the meter lacks.
func (m *Meter) fetchPeers(now Time, n *neighborhood, out *Output) error {
	s := n.sync
	held, version := n.findEpochByNumber(s.candidate.header.Epoch), s.candidate.header.Version
	// During the delay below, acks confirm the old epoch up to the first interval
	// in the unsigned manifest.
	first := s.candidate.header.FirstInterval
	if listed := s.manifest.Epochs[0].FirstInterval; listed != first {
		return fmt.Errorf("manifest has first interval %d, but roster version %d has %d", listed, version, first)
	}
	if s.candidate.key == nil {
		return m.installCandidate(now, n, nil, out)
	}
	if !s.candidate.HasGrant() {
		candidate := s.candidate
		s.candidate = nil
		if entries := s.manifest.Epochs; !held.hasSlot() && len(entries) > 1 &&
			entries[1].FirstInterval <= m.getOpenInterval(now) {
			s.keyless = &candidateRoster{Enrollment: candidate.Enrollment, header: candidate.header}
		}
		return m.startKeyUpload(n, candidate.header.Epoch, candidate.key)
	}
	switch {
	case !s.candidate.IsHolder && (!held.hasSlot() || held.isHolder()):
		s.download = rostersync.NewDownload(rostersync.SectionCommittee, version, nil)
	case s.candidate.IsHolder && !held.isHolder():
		s.download = rostersync.NewDownload(rostersync.SectionMembers, version, nil)
	case held.isHolder() && held.header.PeersHash != s.candidate.header.PeersHash:
		// Keeping the known keys also makes an amendment that changes one fail.
		s.download = rostersync.NewDownload(rostersync.SectionMembers, version,
			held.encoded[:keys.Size*held.header.MemberCount])
	default:
		return m.installCandidate(now, n, held.encoded, out)
	}
	// Spread the neighborhood's key setup over half of the time that is left.
	timing := m.deployment.Timing
	spread := min(timing.StartTime(first).Sub(now.Wall)/2, maxPacingIntervals*timing.Interval)
	if s.lacksRouteKey {
		spread = min(spread, timing.Interval/2)
	}
	s.timer = setupTimer{retryTimer: retryTimer{due: now.Monotonic + m.drawJitter(spread)}}
	return nil
}

func (m *Meter) installCandidate(now Time, n *neighborhood, peers []byte, out *Output) error {
	s := n.sync
	if err := m.installRoster(now, n, s.candidate, peers); err != nil {
		return err
	}
	s.candidate, s.manifest.Epochs = nil, s.manifest.Epochs[1:]
	m.setupLossScore = 0 // It counted the time in the fog's queue of sync replies, which offsets bypass.
	return m.startNextDownload(now, n, out)
}

// verifyRoutes returns the routes of a section.
func (m *Meter) verifyRoutes(section []byte) (routes []*verifiedRoute, _ error) {
	parts := roster.SplitRoutes(section)
	if len(parts) > rostersync.MaxForwardCount {
		return nil, fmt.Errorf("section has %d routes, expected at most %d", len(parts), rostersync.MaxForwardCount)
	}
	for _, encoded := range parts {
		route, err := m.parseRoute(encoded)
		if err == nil {
			err = m.verifyRoute(route, false)
		}
		if err != nil {
			return nil, err
		}
		routes = append(routes, route)
	}
	return routes, nil
}

func (m *Meter) handleRoutes(n *neighborhood, section []byte) error {
	routes, err := m.verifyRoutes(section)
	s := n.sync
	if err != nil && s.lastEntry != nil {
		// The center signs with the key of the latest roster, whether or not that lists the meter.
		if len(s.manifest.Epochs) == 0 {
			s.manifest.Epochs = []rostersync.ManifestEntry{*s.lastEntry}
		}
		s.lacksRouteKey, s.lastEntry = true, nil
		return nil
	} else if err != nil {
		return err
	}
	isForward := s.download.Section() != rostersync.SectionRoute
	for _, route := range routes {
		if !isForward && route.Neighborhood != n.route.Neighborhood {
			return fmt.Errorf("route is for neighborhood %d, expected %d", route.Neighborhood, n.route.Neighborhood)
		}
		known := m.findNeighborhood(route.Neighborhood)
		isReplaced := known != nil && m.isRouteNewer(known, route)
		isNew := known == nil || len(known.epochs) == 0 || isReplaced
		target, err := m.storeRoute(route, false, routes...)
		if err != nil {
			return err
		}
		// Two neighborhoods forward to each other if the meter is scheduled to return.
		if isNew || !m.hasOpenEnrollment() {
			m.ensureSync(target)
			target.sync.request = nil // its sender's index may have changed
		}
		if isForward && isReplaced {
			target.sync.expedite()
		}
	}
	if isForward {
		s.manifest.ForwardCount = 0
	} else {
		s.manifest.RouteVersion = 0
	}
	return nil
}

// hasLostKey reports whether the center lacks a late key that the meter uses, as after a restore.
func (n *neighborhood) hasLostKey(entry rostersync.ManifestEntry) bool {
	return entry.LacksKey && n.findEpochByNumber(entry.Epoch).hasSlot()
}

// fetchLateKeys downloads the late keys of e. Those that the meter has are a prefix of
// them, unless a restore of the center has changed their order.
func (s *syncSession) fetchLateKeys(e *epoch, skipsKnown bool) {
	var prefix []byte
	if skipsKnown {
		prefix = roster.AppendLateKeys(nil, e.lateKeys)
	}
	s.lateKeyEpoch, s.download = e, rostersync.NewDownload(rostersync.SectionLateKeys, e.header.Epoch, prefix)
}

func (m *Meter) startNextDownload(now Time, n *neighborhood, out *Output) error {
	s := n.sync
	if request := s.request; request != nil && !n.lacksRoster(request) && !n.needsSyncToAnswer(request) {
		s.request = nil
		if err := m.handleShareRequest(now, n, *request, out); err != nil {
			return err
		}
	}
	for len(s.manifest.Epochs) > 0 && !m.needsRoster(n, s.manifest.Epochs[0]) && !n.hasLostKey(s.manifest.Epochs[0]) {
		s.manifest.Epochs = s.manifest.Epochs[1:]
	}
	n.confirmFromManifest()
	hasAllRosters := len(s.manifest.Epochs) == 0
	needsForwards := hasAllRosters || n.hasEndingEnrollment() && !s.lacksRouteKey
	switch {
	case s.request != nil && !n.lacksRoster(s.request) && s.lateKeyDownloadCount < 2:
		s.lateKeyDownloadCount++
		s.fetchLateKeys(n.findEpochByNumber(s.request.epoch), s.lateKeyDownloadCount == 1)
	case s.announcedEpoch != nil:
		s.fetchLateKeys(s.announcedEpoch, true)
		s.announcedEpoch = nil
	case !s.lacksRouteKey && s.manifest.RouteVersion > n.route.Version,
		hasAllRosters && n.needsRoute(s.manifest.RouteVersion):
		s.download = m.newDownloadWithNonce(rostersync.SectionRoute)
	case needsForwards && s.manifest.ForwardCount == 1:
		s.download = m.newDownloadWithNonce(rostersync.SectionForward)
	case needsForwards && s.manifest.ForwardCount > 1:
		s.download = m.newDownloadWithNonce(rostersync.SectionForwards)
	case !hasAllRosters && n.hasLostKey(s.manifest.Epochs[0]):
		return m.startUpload(n, s.manifest.Epochs[0].Epoch)
	case !hasAllRosters:
		s.download = rostersync.NewDownload(rostersync.SectionEnrollment, s.manifest.Epochs[0].Version, nil)
	case s.manifest.NextKeyEpoch != 0 && n.canSignNextKey(s.manifest.NextKeyEpoch):
		return m.startUpload(n, s.manifest.NextKeyEpoch)
	case s.manifest.NextKeyEpoch != 0 && m.needsUpgradeKey(n):
		return m.startUpgradeKeyUpload(n, s.manifest.NextKeyEpoch)
	default:
		return m.finishSync(now, n)
	}
	return nil
}

// finishSync ends the session. Acks do not announce an enrollment or a move, so
// a meter that waits for one schedules another.
func (m *Meter) finishSync(now Time, n *neighborhood) error {
	if err := m.storeServedFrom(n, n.sync.servedFrom); err != nil {
		return err
	}
	m.connection.hasSynced, n.syncedThrough = true, n.sync.manifestHorizon
	isStored := n.generation == n.sync.manifest.Generation
	n.generation, n.sync.request = n.sync.manifest.Generation, nil
	switch {
	case m.hasOpenEnrollment():
		n.sync = nil
	case len(n.epochs) == 0:
		m.retrySync(now, n)
	default:
		m.restartSync(n)
		n.sync.delayStart(now, m.deployment.Timing.Interval*3/4)
	}
	if isStored {
		return nil
	}
	return m.commitChanges(n.makeContactRecord())
}
