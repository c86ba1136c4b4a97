package node

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemes"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// neighborhoodConfig is the decoded form of rpc.NeighborhoodConfig.
type neighborhoodConfig struct {
	version uint64
	route   *roster.Route
	// meshKey is nil unless the route has one.
	meshKey *keys.Private
	// epochs is in ascending order, and is not empty.
	epochs     []*epoch
	syncServer *rostersync.Server
	// checkedAt is the last time at which this config is known to have been the center's latest.
	checkedAt time.Duration
	// resetAt is the time at which this node last learned that an epoch is revoked, or 0.
	resetAt time.Duration
	// collectedBefore is leader.getCollectionEnd as of the last update of the totals.
	collectedBefore uint32
	// locatedUntil holds, for each leaving meter, the expiry of the lookup of its next neighborhood.
	locatedUntil map[keys.Public]time.Duration
	// addressBackups holds what the center is known to have, by first slot.
	addressBackups map[uint32]*rpc.AddressBackup
}

type epoch struct {
	roster *roster.Roster
	scheme scheme.Epoch
	sizes  scheme.Sizes
	grants []byte
	// capabilities holds the wire.Capabilities of the first slots.
	capabilities []uint32
	// linkKeys is indexed by slot. A zero key has not been derived yet, and all
	// keys below derivedCount have been.
	linkKeys     []keys.Symmetric
	derivedCount int
	// relayKeys is like linkKeys, under the mesh key. It is nil until a report has been relayed.
	relayKeys []keys.Symmetric
	// keepalives holds the sources of each slot's keepalives. It may be nil.
	keepalives map[int]sources
	// served is nil or belongs to the last leadership of this node.
	served *servedEpoch
}

func (c *neighborhoodConfig) getLatestEpoch() *epoch { return c.epochs[len(c.epochs)-1] }

// findEpoch returns the epoch with the given number, or nil.
func (c *neighborhoodConfig) findEpoch(number uint16) *epoch {
	for _, e := range c.epochs {
		if e.roster.Epoch == number {
			return e
		}
	}
	return nil
}

// findEpochInForce returns the epoch of interval, or nil.
func (c *neighborhoodConfig) findEpochInForce(interval uint32) *epoch {
	for _, e := range slices.Backward(c.epochs) {
		if e.roster.FirstInterval <= interval {
			return e
		}
	}
	return nil
}

// findMeter returns the latest epoch that lists key, or nil, and the key's slot.
func (c *neighborhoodConfig) findMeter(key keys.Public) (*epoch, int) {
	for _, e := range slices.Backward(c.epochs) {
		if slot := e.findSlot(key); slot >= 0 {
			return e, slot
		}
	}
	return nil, 0
}

// getTableKey returns the key of the offsets or addresses of e. The seed tells them from those of a revoked
// epoch with the same number. Earlier releases stored the tables of their roster formats without it.
func (e *epoch) getTableKey(kind store.Kind) store.TableKey {
	key := store.TableKey{Kind: kind, Epoch: e.roster.Epoch}
	if e.roster.Format == roster.CurrentFormat {
		key.Interval = binary.BigEndian.Uint32(e.roster.Seed[:])
	}
	return key
}

// findSlot returns the slot of key, or -1.
func (e *epoch) findSlot(key keys.Public) int {
	for slot := range e.roster.Members {
		if member := &e.roster.Members[slot]; member.Key[0] == key[0] && member.Key == key {
			return slot
		}
	}
	return -1
}

// hasSameMeters reports whether other is a version of e that enrolls the same meters for interval.
func (e *epoch) hasSameMeters(other *epoch, interval uint32) bool {
	return e == other || e.roster.Epoch == other.roster.Epoch && e.roster.Seed == other.roster.Seed &&
		slices.Equal(e.roster.Enrolled(interval), other.roster.Enrolled(interval))
}

// hasCurrentConfig reports whether the group has the config that the center last
// announced.
func (g *group) hasCurrentConfig() bool {
	return g.config != nil && g.config.version >= g.latestConfigVersion
}

func (g *group) applyConfig(encoded *rpc.NeighborhoodConfig) {
	if g.config != nil && encoded.Version <= g.config.version {
		return
	}
	if len(encoded.Epochs) == 0 {
		g.unusableConfigVersion = encoded.Version
		return
	}
	config, err := g.node.parseConfig(encoded)
	if err != nil {
		g.logger.Error("invalid neighborhood config", "version", encoded.Version, "error", err)
		g.unusableConfigVersion = encoded.Version
		return
	}
	if g.config != nil {
		config.checkedAt, config.resetAt = g.config.checkedAt, g.config.resetAt
		if config.syncServer.Generation()-g.config.syncServer.Generation() >= wire.ResetGenerationStep {
			config.resetAt = g.node.timer.Now
		}
		for _, e := range config.epochs {
			if previous := g.config.findEpoch(e.roster.Epoch); previous != nil &&
				previous.roster.Seed == e.roster.Seed {
				e.derivedCount = min(previous.derivedCount, copy(e.linkKeys, previous.linkKeys))
				if e.served = previous.served; config.route.MeshKey == g.config.route.MeshKey {
					e.relayKeys = previous.relayKeys
				}
			}
		}
	}
	g.config = config
	g.Records.Reserve(len(config.getLatestEpoch().roster.Members))
	g.restoreAddresses(encoded.AddressBackups)
	g.node.hasUnderivedLinkKeys = true
	g.handleChange()
}

func (n *Node) parseConfig(encoded *rpc.NeighborhoodConfig) (*neighborhoodConfig, error) {
	route, err := roster.ParseRoute(encoded.Route)
	if err != nil {
		return nil, err
	}
	config := &neighborhoodConfig{
		version: encoded.Version, route: route, locatedUntil: map[keys.Public]time.Duration{},
	}
	if len(encoded.MeshPrivateKey) > 0 {
		if config.meshKey, err = keys.NewPrivate(encoded.MeshPrivateKey); err != nil {
			return nil, fmt.Errorf("mesh key: %w", err)
		}
	}
	var served []rostersync.Epoch
	for _, encodedEpoch := range encoded.Epochs {
		parsed, err := roster.Parse(encodedEpoch.Roster)
		if err != nil {
			return nil, err
		}
		e := &epoch{
			roster: parsed, grants: encodedEpoch.Grants, linkKeys: make([]keys.Symmetric, len(parsed.Members)),
			capabilities: slices.Clone(encodedEpoch.Capabilities),
		}
		// A closing epoch has no slots, so no datagram or total refers to its scheme.
		if !parsed.IsClosing() {
			if e.scheme, err = schemes.NewEpoch(parsed.SchemeParams(n.Deployment)); err != nil {
				return nil, fmt.Errorf("epoch %d: %w", parsed.Epoch, err)
			}
			e.sizes = e.scheme.Sizes()
		}
		config.epochs = append(config.epochs, e)
		served = append(served, rostersync.Epoch{
			Roster: parsed, Grants: encodedEpoch.Grants, NextKeySlots: encodedEpoch.NextKeySlots,
		})
	}
	config.syncServer, err = rostersync.NewServer(n.Deployment, encoded.Route, served)
	return config, err
}

// getLinkKey returns the key that this node shares with the meter in slot, or
// nil if there is no such meter.
func (n *Node) getLinkKey(e *epoch, slot int) *keys.Symmetric {
	if e == nil || slot >= len(e.linkKeys) {
		return nil
	}
	if e.linkKeys[slot] == (keys.Symmetric{}) {
		meterKey := e.roster.Members[slot].Key
		secret, err := n.Key.Agree(meterKey)
		if err != nil {
			return nil
		}
		e.linkKeys[slot] = wire.DeriveLinkKey(secret, n.Deployment.ID, meterKey, n.Key.Public())
	}
	return &e.linkKeys[slot]
}

// getRelayKey returns the key that the mesh shares with m, or nil.
func (m meter) getRelayKey() *keys.Symmetric {
	e, meshKey := m.epoch, m.group.config.meshKey
	if meshKey == nil {
		return nil
	}
	e.relayKeys = append(e.relayKeys, make([]keys.Symmetric, max(len(e.linkKeys)-len(e.relayKeys), 0))...)
	if e.relayKeys[m.slot] == (keys.Symmetric{}) {
		meterKey := e.roster.Members[m.slot].Key
		secret, err := meshKey.Agree(meterKey)
		if err != nil {
			return nil
		}
		e.relayKeys[m.slot] = wire.DeriveRelayKey(secret, m.group.node.Deployment.ID, meterKey, meshKey.Public())
	}
	return &e.relayKeys[m.slot]
}

// deriveLinkKeys derives one batch of link keys ahead of their first use, and
// reports whether it found any. It starts with the neighborhoods that this node
// leads, and pauses while reports arrive.
func (n *Node) deriveLinkKeys() bool {
	if !n.hasUnderivedLinkKeys || n.canDatagramsWait() {
		return false
	}
	for _, isLed := range []bool{true, false} {
		for _, m := range n.meshes {
			for _, g := range m.groups {
				if g.config != nil && (m.leader != nil) == isLed &&
					slices.ContainsFunc(g.config.epochs, n.deriveLinkKeyBatch) {
					return true
				}
			}
		}
	}
	n.hasUnderivedLinkKeys = false
	return false
}

func (n *Node) deriveLinkKeyBatch(e *epoch) (derived bool) {
	for end := min(e.derivedCount+linkKeyBatchSize, len(e.linkKeys)); e.derivedCount < end; e.derivedCount++ {
		n.getLinkKey(e, e.derivedCount)
		derived = true
	}
	return derived
}
