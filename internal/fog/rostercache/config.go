// Package rostercache holds the decoded rosters and route of a neighborhood, and the keys that a fog node derives from
// them. It does no I/O.
package rostercache

import (
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemes"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Config is the decoded form of one rpc.NeighborhoodConfig. The next version replaces it as a whole.
type Config struct {
	Version uint64
	Route   *roster.Route
	// Epochs is in ascending order, and is not empty.
	Epochs     []*Epoch
	SyncServer *rostersync.Server
	// CheckedAt is the last time at which Version is known to have been the center's latest.
	CheckedAt time.Duration
	// ResetAt is the time at which this node last learned that an epoch is revoked, or 0.
	ResetAt time.Duration
	// LocatedUntil holds, for each leaving meter, the expiry of the lookup of its next neighborhood.
	LocatedUntil map[keys.Public]time.Duration
	// AddressBackups holds the addresses that the center is known to have, by first slot.
	AddressBackups map[uint32]*rpc.AddressBackup

	// meshKey is nil unless Route has one.
	meshKey *keys.Private
	// formerMeshKey is nil, or the key that a change of the replicas has replaced at meshKeyChangedAt.
	formerMeshKey    *keys.Private
	meshKeyChangedAt time.Duration
}

// Parse decodes encoded, which has at least one epoch.
func Parse(d *deployment.Deployment, encoded *rpc.NeighborhoodConfig) (*Config, error) {
	route, err := roster.ParseRoute(encoded.Route)
	if err != nil {
		return nil, err
	}
	config := &Config{
		Version: encoded.Version, Route: route, LocatedUntil: map[keys.Public]time.Duration{},
		AddressBackups: map[uint32]*rpc.AddressBackup{},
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
		e := &Epoch{
			Roster: parsed, Grants: encodedEpoch.Grants, linkKeys: make([]keys.Symmetric, len(parsed.Members)),
			capabilities: slices.Clone(encodedEpoch.Capabilities),
		}
		// A closing epoch has no slots, so no datagram or total refers to its scheme.
		if !parsed.IsClosing() {
			if e.Scheme, err = schemes.NewEpoch(parsed.SchemeParams(d)); err != nil {
				return nil, fmt.Errorf("epoch %d: %w", parsed.Epoch, err)
			}
			e.Sizes = e.Scheme.Sizes()
		}
		config.Epochs = append(config.Epochs, e)
		served = append(served, rostersync.Epoch{
			Roster: parsed, Grants: encodedEpoch.Grants, NextKeySlots: encodedEpoch.NextKeySlots,
		})
	}
	for _, backup := range encoded.AddressBackups {
		config.AddressBackups[backup.FirstSlot] = backup
	}
	if config.SyncServer, err = rostersync.NewServer(d, encoded.Route, served); err == nil {
		config.SyncServer.RendezvousNodes = encoded.RendezvousNodes
		config.SyncServer.EarlierKeyRoutes = roster.SplitRoutes(encoded.EarlierKeyRoutes)
	}
	return config, err
}

// Inherit copies the times and the derived keys of previous, which c replaces at now.
func (c *Config) Inherit(previous *Config, now time.Duration) {
	c.CheckedAt, c.ResetAt = previous.CheckedAt, previous.ResetAt
	if c.SyncServer.Generation()-previous.SyncServer.Generation() >= wire.ResetGenerationStep {
		c.ResetAt = now
	}
	switch {
	case c.Route.KeySerial != previous.Route.KeySerial: // The center's former key may have been stolen.
	case c.Route.MeshKey != previous.Route.MeshKey:
		c.formerMeshKey, c.meshKeyChangedAt = previous.meshKey, now
	default:
		c.formerMeshKey, c.meshKeyChangedAt = previous.formerMeshKey, previous.meshKeyChangedAt
	}
	for _, e := range c.Epochs {
		if earlier := previous.FindEpoch(e.Roster.Epoch); e.IsVersionOf(earlier) {
			e.derivedCount = min(earlier.derivedCount, copy(e.linkKeys, earlier.linkKeys))
			if c.Route.MeshKey == previous.Route.MeshKey {
				e.relayKeys = earlier.relayKeys
			}
		}
	}
}

// AdoptFormerMeshKey takes the former mesh key from encoded, unless c has inherited one. encoded has none before
// cluster version 6. origin is the center's time at the monotonic time 0.
func (c *Config) AdoptFormerMeshKey(encoded *rpc.NeighborhoodConfig, origin time.Time) {
	if key, err := keys.NewPrivate(encoded.FormerMeshPrivateKey); err == nil && c.formerMeshKey == nil {
		c.formerMeshKey, c.meshKeyChangedAt = key, time.UnixMilli(encoded.MeshKeyChangedUnixMs).Sub(origin)
	}
}

// ReplaceCapabilities adopts the result of rpc.GetCapabilities, unless that is nil or of another version.
func (c *Config) ReplaceCapabilities(encoded *rpc.NeighborhoodConfig) {
	if encoded.GetVersion() == c.Version && len(encoded.GetEpochs()) == len(c.Epochs) {
		for index, e := range c.Epochs {
			e.capabilities = encoded.Epochs[index].GetCapabilities()
		}
	}
}

// EncodeMemberKeys returns the identity keys of c for a replica that lacks the center.
func (c *Config) EncodeMemberKeys() *rpc.MemberKeys {
	message := &rpc.MemberKeys{ConfigVersion: c.Version}
	for _, e := range c.Epochs {
		encoded := &rpc.MemberKeys_Epoch{Epoch: uint32(e.Roster.Epoch)}
		for slot := range e.Roster.Members {
			encoded.Keys = append(encoded.Keys, e.Roster.Members[slot].Key[:]...)
		}
		message.Epochs = append(message.Epochs, encoded)
	}
	return message
}

// ParseMemberKeys returns a Config whose epochs have only their number and their members' keys.
func ParseMemberKeys(message *rpc.MemberKeys) *Config {
	config := &Config{Version: message.GetConfigVersion()}
	for _, encoded := range message.GetEpochs() {
		r := &roster.Roster{Members: make([]roster.Member, len(encoded.Keys)/keys.Size)}
		r.Epoch = uint16(encoded.Epoch)
		for slot := range r.Members {
			r.Members[slot].Key = keys.Public(encoded.Keys[slot*keys.Size:])
		}
		config.Epochs = append(config.Epochs, &Epoch{Roster: r, linkKeys: make([]keys.Symmetric, len(r.Members))})
	}
	return config
}

// GetVersion returns 0 if c is nil.
func (c *Config) GetVersion() uint64 {
	if c == nil {
		return 0
	}
	return c.Version
}

// GetLatestEpoch returns the epoch with the highest number.
func (c *Config) GetLatestEpoch() *Epoch { return c.Epochs[len(c.Epochs)-1] }

// FindEpoch returns the epoch with the given number, or nil.
func (c *Config) FindEpoch(number uint16) *Epoch {
	for _, e := range c.Epochs {
		if e.Roster.Epoch == number {
			return e
		}
	}
	return nil
}

// FindEpochInForce returns the epoch of interval, or nil.
func (c *Config) FindEpochInForce(interval uint32) *Epoch {
	for _, e := range slices.Backward(c.Epochs) {
		if e.Roster.FirstInterval <= interval {
			return e
		}
	}
	return nil
}

// FindMeter returns the latest epoch that lists key, or nil, and the key's slot.
func (c *Config) FindMeter(key keys.Public) (*Epoch, int) {
	for _, e := range slices.Backward(c.Epochs) {
		if slot := e.FindSlot(key); slot >= 0 {
			return e, slot
		}
	}
	return nil, 0
}
