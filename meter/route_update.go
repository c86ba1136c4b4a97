package meter

// Which route a meter accepts. Routes are ordered by the serial of their signing key first,
// so whatever version a stolen key signs, the next key's route replaces it.

import (
	"crypto/ed25519"
	"slices"

	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// UpdateRoute installs a signed route that arrived outside the meter link, for
// example from a head-end system. It ignores one that is not newer than the
// stored route. Call Tick next.
func (m *Meter) UpdateRoute(route []byte) error {
	if m.stopErr != nil {
		return m.stopErr
	}
	return m.acceptBootstrapRoute(route)
}

// followRedirect stores the route that a former replica of n has sent, if it is newer.
func (m *Meter) followRedirect(n *neighborhood, encoded []byte) error {
	route, err := m.parseRoute(encoded)
	if err != nil || route.Neighborhood != n.route.Neighborhood || !m.isRouteNewer(n, route) {
		return err
	}
	if err := m.verifyRoute(route, false); err != nil {
		return err
	}
	if _, err := m.storeRoute(route, false); err != nil {
		return err
	}
	m.restartSync(n)
	n.sync.request, m.link.retries = nil, retryTimer{}
	return nil
}

// handleRouteNotice follows a datagram that no replica of the stored route has sent, and reports whether it had a
// newer route. Only the center's signature authenticates that, so a meter that reaches its replicas ignores it.
func (m *Meter) handleRouteNotice(n *neighborhood, header wire.Header, body []byte) bool {
	route, stored := rostersync.ParseRouteNotice(body), n.route
	if header.Type != wire.TypeSyncReply || route == nil || m.connection.unansweredCount < maxUnansweredCount {
		return false
	}
	return m.followRedirect(n, route) == nil && n.route != stored
}

// observeRouteNotice follows a replica's sync reply. A notice of a newer route may announce a reset, which
// revokes an epoch at once, so the next reading waits for a sync.
func (m *Meter) observeRouteNotice(now Time, n *neighborhood, body []byte) {
	encoded := rostersync.ParseRouteNotice(body)
	if encoded == nil {
		return
	}
	if route, err := m.parseRoute(encoded); err == nil && route.Version > n.route.Version {
		m.withdrawConfirmation(now, n)
		if m.ensureSync(n); n.sync.manifest != nil && n.sync.manifest.RouteVersion < route.Version {
			m.restartSync(n)
		}
	}
}

// syncBeforeMove syncs after the last reading before a move. The destination's fog nodes have sent no generation since
// the key setup, and may all have been replaced. The source then has their route.
func (m *Meter) syncBeforeMove(interval uint32) {
	if last, next := m.findEpoch(interval), m.findEpoch(interval+1); last != nil && next != nil &&
		last.neighborhood != next.neighborhood {
		m.ensureSync(last.neighborhood)
		m.ensureSync(next.neighborhood)
	}
}

// syncFormerNeighborhoods fetches the forward route again, for a meter that does not reach its destination.
func (m *Meter) syncFormerNeighborhoods(now Time) {
	for _, n := range m.neighborhoods {
		if !n.hasOpenEnrollment() && n.sync == nil {
			m.ensureSync(n)
			m.scheduleWakeup(now.Monotonic + m.getTiming().Tick())
		}
	}
}

// isRouteNewer reports whether route replaces the stored route of n.
func (m *Meter) isRouteNewer(n *neighborhood, route *verifiedRoute) bool {
	switch {
	case route.KeySerial == n.route.KeySerial:
		return route.Version > n.route.Version
	case route.KeySerial > n.route.KeySerial:
		return true
	}
	// The stored route may have been forwarded from a neighborhood that rotated first. Its
	// key may also be one that only a revoked roster has named.
	return route.KeySerial == n.getRosterKeySerial() &&
		(route.Version >= n.route.Version || m.verifyRoute(n.route, true) != nil)
}

// getRosterKeySerial returns the serial of the key that signs the routes of n: that of
// its latest roster, or without one that of its stored route.
func (n *neighborhood) getRosterKeySerial() uint16 {
	if latest := n.getLatestEpoch(); latest != nil {
		return latest.header.Center.Serial
	}
	return n.route.KeySerial
}

// needsRoute reports whether the meter downloads the route whose version a manifest lists.
// A listedVersion of 0 means that it has done so.
func (n *neighborhood) needsRoute(listedVersion uint32) bool {
	return listedVersion > n.route.Version || listedVersion != 0 && n.route.KeySerial != n.getRosterKeySerial()
}

// verifyRoute accepts the center's signing key in any roster that the meter holds under a certificate that
// is not revoked. It accepts those of the deployment file for Config.Route, and until the rosters have replaced them.
func (m *Meter) verifyRoute(route *verifiedRoute, isConfigured bool) error {
	var signingKeys []ed25519.PublicKey
	addKey := func(serial uint16, key ed25519.PublicKey) {
		if serial == route.KeySerial || route.IsLegacy() {
			signingKeys = append(signingKeys, key)
		}
	}
	isFileCurrent := isConfigured || m.findLatestExpiry() == 0
	for e := range m.iterateEpochs {
		if center := &e.header.Center; center.Serial <= m.deployment.GetCenterKeys().Serial {
			isFileCurrent = true
		} else if e.header.certificateRank >= m.getCertificateRank(e.neighborhood) {
			addKey(center.Serial, center.Signing[:])
		}
	}
	previous := m.deployment.PreviousCenterKeys
	for serial, center := range m.deployment.ListCenterKeys() {
		if isFileCurrent && (serial == len(previous) || previous[serial].RevokedAt.IsZero()) {
			addKey(center.Serial, center.Signing[:])
		}
	}
	matches := func(verified *[]ed25519.PublicKey) bool {
		return slices.EqualFunc(*verified, signingKeys, slices.Equal)
	}
	_, err := memoize(m.cache, route, matches, func() (*[]ed25519.PublicKey, error) {
		return &signingKeys, route.Verify(m.deployment.ID, signingKeys)
	})
	return err
}
