// Package routes decides which route a meter accepts. It has no state of its own.
//
// Routes are ordered by the serial of their signing key first, so whatever version a stolen key signs, the route of
// the next key replaces it.
package routes

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/device"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/verifier"
)

// MaxOrdinaryStep is the largest rise of a generation or a route version that a meter attributes to ordinary changes.
// A reset raises either the route version, or the rest of the generation, by more.
const MaxOrdinaryStep = wire.ResetGenerationStep/2 - 1

// Acceptor adds routes to a directory.
type Acceptor struct {
	*device.Device
	directory *membership.Directory
}

// New returns the acceptor of directory.
func New(directory *membership.Directory) *Acceptor {
	return &Acceptor{Device: directory.Device, directory: directory}
}

// AcceptConfigured stores a route that has arrived outside the meter link, unless the meter has a newer one, or has
// moved from that neighborhood to another. A meter that has any route also ignores one under a revoked key, such as the
// file of its first start.
func (a *Acceptor) AcceptConfigured(encoded []byte) error {
	route, err := a.directory.Verifier.ParseRoute(encoded)
	if err != nil {
		return err
	}
	n := a.directory.FindNeighborhood(route.Neighborhood)
	wasMember := a.Store.Get(state.KindRosterVersion, uint64(route.Neighborhood)) != nil
	hasMoved := n == nil && wasMember && a.directory.HasOpenEnrollment()
	if hasMoved || n != nil && !a.IsNewer(n, route) {
		return nil
	}
	if err := a.verifyRoute(route, true); err != nil && len(a.directory.Neighborhoods) > 0 &&
		a.Deployment.AreCenterKeysRevoked(route.KeySerial) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w: check id and center_signing_key in the deployment file", err)
	}
	// The generation includes the route version. If it stayed, a route from outside the meter link would make every
	// meter of the mesh download a manifest.
	if n != nil && route.Version-n.Route.Version <= MaxOrdinaryStep {
		n.Generation = uint8(n.RosterVersion) + uint8(route.Version)
	}
	_, err = a.storeRoute(n, route, nil)
	return err
}

// AcceptRedirect stores the route that a former replica of n has sent, if it is a newer one of n.
func (a *Acceptor) AcceptRedirect(n *membership.Neighborhood, encoded []byte) (isStored bool, _ error) {
	route, err := a.directory.Verifier.ParseRoute(encoded)
	if err != nil || route.Neighborhood != n.Route.Neighborhood || !a.IsNewer(n, route) {
		return false, err
	}
	if err := a.verifyRoute(route, false); err != nil {
		return false, err
	}
	_, err = a.storeRoute(n, route, nil)
	return true, err
}

// VerifySection returns the routes of a downloaded section.
func (a *Acceptor) VerifySection(section []byte) (batch []*verifier.Route, _ error) {
	parts := roster.SplitRoutes(section)
	if len(parts) > rostersync.MaxForwardCount {
		return nil, fmt.Errorf("section has %d routes, expected at most %d", len(parts), rostersync.MaxForwardCount)
	}
	for _, encoded := range parts {
		route, err := a.directory.Verifier.ParseRoute(encoded)
		if err == nil {
			err = a.verifyRoute(route, false)
		}
		if err != nil {
			return nil, err
		}
		batch = append(batch, route)
	}
	return batch, nil
}

// StoreDownloaded stores a route of the batch that VerifySection has returned, unless the meter has that or a newer
// one. It returns the neighborhood of route.
func (a *Acceptor) StoreDownloaded(route *verifier.Route, batch []*verifier.Route) (*membership.Neighborhood, error) {
	n := a.directory.FindNeighborhood(route.Neighborhood)
	if n != nil && !a.IsNewer(n, route) {
		return n, nil
	}
	return a.storeRoute(n, route, batch)
}

// storeRoute replaces the route of n, or adds a neighborhood if n is nil.
func (a *Acceptor) storeRoute(
	n *membership.Neighborhood, route *verifier.Route, batch []*verifier.Route,
) (*membership.Neighborhood, error) {
	changes := []state.Entry{
		state.KindRoute.MakeRecord(uint64(route.Neighborhood), route.Encoded), a.MakeDeploymentRecord(),
	}
	if n != nil {
		a.directory.SetRoute(n, route)
		return n, a.Store.Commit(append(changes, n.MakeContactRecord())...)
	}
	// A fog node can forward the meter to any number of neighborhoods, and so fill its storage. Of those that have not
	// delivered a roster, only batch is kept.
	for _, other := range slices.Backward(a.directory.Neighborhoods) {
		isOther := func(listed *verifier.Route) bool { return listed.Neighborhood == other.Route.Neighborhood }
		if len(other.Epochs) == 0 && !slices.ContainsFunc(batch, isOther) {
			changes = append(changes, a.directory.RemoveNeighborhood(other)...)
		}
	}
	n, err := a.directory.AddNeighborhood(route)
	if err != nil {
		return nil, err
	}
	return n, a.Store.Commit(changes...)
}

// IsNewer reports whether route replaces the stored route of n.
func (a *Acceptor) IsNewer(n *membership.Neighborhood, route *verifier.Route) bool {
	switch {
	case route.KeySerial == n.Route.KeySerial:
		return route.Version > n.Route.Version
	case route.KeySerial > n.Route.KeySerial:
		return true
	}
	// The stored route may have been forwarded from a neighborhood that rotated first. Its key may also be one that
	// only a revoked roster has named.
	return route.KeySerial == getRosterKeySerial(n) &&
		(route.Version >= n.Route.Version || a.verifyRoute(n.Route, true) != nil)
}

// getRosterKeySerial returns the serial of the key that signs the routes of n: that of its latest roster, or without
// one that of its stored route.
func getRosterKeySerial(n *membership.Neighborhood) uint16 {
	if latest := n.GetLatestEpoch(); latest != nil {
		return latest.Header.Center.Serial
	}
	return n.Route.KeySerial
}

// NeedsDownload reports whether the meter downloads the route of n whose version a manifest lists. A listedVersion of
// 0 means that it has done so.
func NeedsDownload(n *membership.Neighborhood, listedVersion uint32) bool {
	return listedVersion > n.Route.Version || listedVersion != 0 && n.Route.KeySerial != getRosterKeySerial(n)
}

// verifyRoute accepts the center's signing key in any roster that the meter holds under a certificate that is not
// revoked. It accepts the keys of the deployment file if isConfigured, and until the rosters have replaced them.
func (a *Acceptor) verifyRoute(route *verifier.Route, isConfigured bool) error {
	var signingKeys []ed25519.PublicKey
	addKey := func(serial uint16, key ed25519.PublicKey) {
		if serial == route.KeySerial || route.IsLegacy() {
			signingKeys = append(signingKeys, key)
		}
	}
	isFileCurrent := isConfigured || a.directory.FindLatestExpiry() == 0
	for e := range a.directory.IterateEpochs {
		if center := &e.Header.Center; center.Serial <= a.Deployment.GetCenterKeys().Serial {
			isFileCurrent = true
		} else if e.Header.CertificateRank >= a.directory.GetCertificateRank(e.Neighborhood) {
			addKey(center.Serial, center.Signing[:])
		}
	}
	previous := a.Deployment.PreviousCenterKeys
	for serial, center := range a.Deployment.ListCenterKeys() {
		if isFileCurrent && (serial == len(previous) || previous[serial].RevokedAt.IsZero()) {
			addKey(center.Serial, center.Signing[:])
		}
	}
	return a.directory.Verifier.VerifyRoute(route, signingKeys)
}
