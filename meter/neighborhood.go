package meter

import (
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// neighborhood is the meter's link to one replica group, and the epochs that it
// has learned from it.
type neighborhood struct {
	route *verifiedRoute
	// linkKeys is indexed like the route. A key is zero until its first use.
	linkKeys []keys.Symmetric
	// relayKey is nil until its first use.
	relayKey *keys.Symmetric
	poll     pollState
	// announcement is nil unless the fog nodes have yet to learn the address of the meter.
	announcement *announcement
	// epochs is in ascending order.
	epochs []*epoch
	// sync is nil unless a sync is scheduled or in progress.
	sync *syncSession

	// confirmedThrough is the highest interval for which no roster that the
	// meter lacks can be in force. See storeConfirmation for what survives a restart.
	confirmedThrough uint32
	// syncedThrough is confirmedThrough as of the last complete sync, which includes the forward route.
	syncedThrough uint32
	// servedFrom is the first interval whose epoch the fog nodes still have, or 0 if they may have all.
	servedFrom uint32
	// resetCheckInterval is the last interval that scheduleResetCheck has handled.
	resetCheckInterval uint32
	// withheldCount counts the replicas that have withheld the manifest: see handleWithheldManifest.
	withheldCount int
	// rosterVersion is the highest version ever accepted.
	rosterVersion uint16
	// generation is that of the last complete sync.
	generation uint8
	// leader is the route index for first attempts.
	leader uint8
	// statedLeader is that of the last ack or request. A sync changes only leader, to whichever replica has replied.
	statedLeader    uint8
	hasStatedLeader bool
}

func (n *neighborhood) getID() uint64 { return uint64(n.route.Neighborhood) }

func (n *neighborhood) makeContactRecord() Entry {
	return makeIntegerRecord(kindContact, n.getID(), 0, uint32(n.generation))
}

// storeConfirmation adds the part of n.confirmedThrough that a final ack of interval proves to the commit of its
// settlement. The rest may come from a clock that was ahead, and is corrected while the meter is off.
func (m *Meter) storeConfirmation(n *neighborhood, interval uint32) {
	m.settled = append(m.settled, makeIntegerRecord(kindConfirmation, n.getID(), min(n.confirmedThrough, interval+2)))
}

// storeServedFrom sets n.servedFrom. Nothing else ends a dropped epoch whose end the meter has never seen.
func (m *Meter) storeServedFrom(n *neighborhood, interval uint32) error {
	if interval == n.servedFrom {
		return nil
	}
	n.servedFrom = interval
	return m.commitChanges(makeIntegerRecord(kindServedFrom, n.getID(), interval))
}

func (n *neighborhood) setLeader(replica uint8) {
	n.leader, n.statedLeader, n.hasStatedLeader = replica, replica, true
}

func (n *neighborhood) setRoute(route *verifiedRoute) {
	n.route, n.linkKeys, n.leader = route, make([]keys.Symmetric, len(route.Replicas)), 0
	n.relayKey, n.hasStatedLeader = nil, false
}

func (m *Meter) findNeighborhood(number uint32) *neighborhood {
	for _, n := range m.neighborhoods {
		if n.route.Neighborhood == number {
			return n
		}
	}
	return nil
}

// acceptBootstrapRoute stores Config.Route, unless the meter has moved from that
// neighborhood to another.
func (m *Meter) acceptBootstrapRoute(encoded []byte) error {
	route, err := m.parseRoute(encoded)
	if err != nil {
		return err
	}
	wasMember := m.storage.Get(kindRosterVersion.makeKey(uint64(route.Neighborhood))) != nil
	if n := m.findNeighborhood(route.Neighborhood); n != nil && !m.isRouteNewer(n, route) ||
		n == nil && wasMember && m.hasOpenEnrollment() {
		return nil
	}
	if err := m.verifyRoute(route, true); err != nil {
		return fmt.Errorf("%w: check id and center_signing_key in the deployment file", err)
	}
	_, err = m.storeRoute(route, true)
	return err
}

// storeRoute persists route, unless the meter holds that or a newer one. It has arrived together with batch.
func (m *Meter) storeRoute(route *verifiedRoute, isConfigured bool, batch ...*verifiedRoute) (*neighborhood, error) {
	n := m.findNeighborhood(route.Neighborhood)
	if n != nil && !m.isRouteNewer(n, route) {
		return n, nil
	}
	changes := []Entry{
		{Key: kindRoute.makeKey(uint64(route.Neighborhood)), Value: route.encoded}, m.makeDeploymentRecord(),
	}
	if n != nil {
		// The generation includes the route version. Without this, a route from outside the
		// meter link would make every meter of the mesh download a manifest.
		if isConfigured && route.Version-n.route.Version <= maxOrdinaryStep {
			n.generation = uint8(n.rosterVersion) + uint8(route.Version)
		}
		n.setRoute(route)
		return n, m.commitChanges(append(changes, n.makeContactRecord())...)
	}
	// A fog node can forward the meter to any neighborhood, so keep only the last batch
	// of those that have not delivered a roster.
	for index := len(m.neighborhoods) - 1; index >= 0; index-- {
		other := m.neighborhoods[index]
		if len(other.epochs) == 0 && !slices.ContainsFunc(batch, func(listed *verifiedRoute) bool {
			return listed.Neighborhood == other.route.Neighborhood
		}) {
			changes = append(changes, m.removeNeighborhood(index)...)
		}
	}
	n, err := m.addNeighborhood(route)
	if err != nil {
		return nil, err
	}
	return n, m.commitChanges(changes...)
}

func (m *Meter) addNeighborhood(route *verifiedRoute) (*neighborhood, error) {
	n := &neighborhood{}
	n.setRoute(route)
	var generation, rosterVersion uint32
	if err := loadIntegerRecord(m.storage, kindContact, n.getID(), new(uint32), &generation); err != nil {
		return nil, err
	}
	if err := loadIntegerRecord(m.storage, kindRosterVersion, n.getID(), &rosterVersion); err != nil {
		return nil, err
	}
	if err := loadIntegerRecord(m.storage, kindConfirmation, n.getID(), &n.confirmedThrough); err != nil {
		return nil, err
	}
	if err := loadIntegerRecord(m.storage, kindServedFrom, n.getID(), &n.servedFrom); err != nil {
		return nil, err
	}
	n.generation, n.rosterVersion = uint8(generation), uint16(rosterVersion)
	m.neighborhoods = append(m.neighborhoods, n)
	return n, nil
}

// removeNeighborhood removes m.neighborhoods[index], and returns the deletions
// for the caller to commit.
func (m *Meter) removeNeighborhood(index int) []Entry {
	id := m.neighborhoods[index].getID()
	m.neighborhoods = slices.Delete(m.neighborhoods, index, index+1)
	return []Entry{
		{Key: kindRoute.makeKey(id)}, {Key: kindContact.makeKey(id)},
		{Key: kindConfirmation.makeKey(id)}, {Key: kindServedFrom.makeKey(id)},
	}
}

func (m *Meter) loadNeighborhoods() error {
	for _, id := range listIDs(m.storage, kindRoute) {
		route, err := m.parseRoute(m.storage.Get(kindRoute.makeKey(id)))
		if err != nil {
			return fmt.Errorf("stored route: %w", err)
		}
		if _, err := m.addNeighborhood(route); err != nil {
			return err
		}
	}
	return nil
}

func (m *Meter) getLinkKey(n *neighborhood, replica int) *keys.Symmetric {
	key := &n.linkKeys[replica]
	if *key == (keys.Symmetric{}) {
		fogKey := n.route.Replicas[replica].Key
		secret, err := m.key.Agree(fogKey)
		if err != nil {
			panic(fmt.Sprintf("meter: verifyRoute accepted an invalid key: %v", err))
		}
		*key = wire.DeriveLinkKey(secret, m.deployment.ID, m.publicKey, fogKey)
	}
	return key
}

// authenticateDatagram returns the route index of the replica that sent datagram.
func (m *Meter) authenticateDatagram(n *neighborhood, datagram []byte) (replica int, isAuthentic bool) {
	for distance := range n.route.Replicas {
		replica = (int(n.leader) + distance) % len(n.route.Replicas)
		if wire.Verify(datagram, m.getLinkKey(n, replica)) {
			m.connection.unansweredCount, m.link.isAnswered = 0, true
			return replica, true
		}
	}
	return 0, false
}

// startDatagram returns an encoded header, with capacity for an interval number,
// payloadSize more bytes and the tag.
func startDatagram(header wire.Header, payloadSize int) []byte {
	return wire.AppendHeader(make([]byte, 0, wire.Overhead+4+payloadSize), header)
}

func (m *Meter) finishDatagram(n *neighborhood, replica int, untagged []byte) Datagram {
	m.connection.countSent()
	endpoint := &n.route.Replicas[replica]
	return Datagram{
		Node: endpoint.Node, Address: endpoint.Address, Data: wire.AppendTag(untagged, m.getLinkKey(n, replica)),
	}
}
