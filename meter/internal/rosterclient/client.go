// Package rosterclient owns the sync of each neighborhood, and the interval through which its rosters are confirmed.
//
// A sync downloads the manifest, the late keys that an answer needs, a newer route, and each newer roster in ascending
// order. The route to which the meter moves follows the roster that ends its enrollment. Then it uploads the next epoch
// key. It runs in Timing.IdlePeriod, unless a report or an answer waits for it. A session is volatile: after a
// restart, the generation in the next ack starts another.
package rosterclient

import (
	"fmt"
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/platform/simhook"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/device"
	"fogsum.example/fogsum/meter/internal/gate"
	"fogsum.example/fogsum/meter/internal/holder"
	"fogsum.example/fogsum/meter/internal/install"
	"fogsum.example/fogsum/meter/internal/keyring"
	"fogsum.example/fogsum/meter/internal/link"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/outbox"
	"fogsum.example/fogsum/meter/internal/routes"
	"fogsum.example/fogsum/meter/internal/step"
	"fogsum.example/fogsum/meter/internal/transmit"
)

// Components are the parts of the meter that a sync uses.
type Components struct {
	*device.Device
	Directory   *membership.Directory
	Gate        *gate.Gate
	Outbox      *outbox.Outbox
	Link        *link.Link
	Transmitter *transmit.Transmitter
	Holder      *holder.Holder
	Keyring     *keyring.Keyring
	Installer   *install.Installer
	Routes      *routes.Acceptor
	// Hook is zero except in a simulator.
	Hook simhook.Hook
}

// Client has one Syncer for each neighborhood, and the rules that concern several.
type Client struct {
	Components
	syncers   membership.Table[Syncer]
	statement capabilityStatement
	// clockOrigin is the wall time of monotonic time 0, as of the last HandleClockStep.
	clockOrigin time.Time
	hasSynced   bool
}

// New returns a client without a session.
func New(components Components) *Client { return &Client{Components: components} }

// GetSyncer returns the Syncer of n.
func (c *Client) GetSyncer(n *membership.Neighborhood) *Syncer {
	s := c.syncers.Get(n)
	s.Components, s.client, s.n = &c.Components, c, n
	return s
}

func (c *Client) iterateSyncers(yield func(*Syncer) bool) {
	for _, n := range c.Directory.Neighborhoods {
		if !yield(c.GetSyncer(n)) {
			return
		}
	}
}

func (c *Client) hasSyncer(matches func(*Syncer) bool) bool {
	return slices.ContainsFunc(c.Directory.Neighborhoods, func(n *membership.Neighborhood) bool {
		return matches(c.GetSyncer(n))
	})
}

// Load follows that of the directory.
func (c *Client) Load() error {
	for s := range c.iterateSyncers {
		if latest := s.n.GetLatestEpoch(); latest != nil && !latest.Header.HasAttestedKeys() {
			s.Ensure() // The manifest says whether the center needs the next key with the root attested.
		}
	}
	return c.statement.load(c.Device)
}

// SyncForEnrollment starts the syncs of a meter that has just started, and waits for a roster.
func (c *Client) SyncForEnrollment() {
	for s := range c.iterateSyncers {
		if len(s.n.Epochs) == 0 || !c.Directory.HasOpenEnrollment() {
			s.Ensure()
		}
	}
}

// ScheduleStartSync confirms the roster before the reading of the open interval needs it, but not before quietUntil.
// The time is random, because an outage restarts many meters at once.
func (c *Client) ScheduleStartSync(now step.Time, quietUntil time.Duration) {
	interval := c.GetOpenInterval(now)
	if e := c.Directory.FindEpoch(interval); e != nil && !e.IsConfirmed(interval) {
		s, remaining := c.GetSyncer(e.Neighborhood), c.Deployment.Timing.CloseTime(interval).Sub(now.Wall)
		s.Confirm()
		s.session.timer.Due, s.session.confirmAt = now.Monotonic+c.Timers.DrawJitter(remaining*3/4), quietUntil
	}
}

// ConfirmAll starts or expedites the syncs for which a new reading waits.
func (c *Client) ConfirmAll() {
	for s := range c.iterateSyncers {
		if s.n.HasOpenEnrollment() || !c.Directory.HasOpenEnrollment() {
			s.Confirm()
			s.session.timer.Expedite()
		}
	}
}

// ExpediteAll calls Syncer.Expedite for every neighborhood.
func (c *Client) ExpediteAll() {
	for s := range c.iterateSyncers {
		s.Expedite()
	}
}

// EnsureSyncedThrough reports whether the meter has every roster and forward route that can enroll it for interval.
// Otherwise it starts the syncs that are missing.
func (c *Client) EnsureSyncedThrough(now step.Time, interval uint32) bool {
	isSynced := true
	for s := range c.iterateSyncers {
		if s.syncedThrough < interval {
			s.Ensure()
			isSynced = false
		}
		if servedFrom := s.n.GetServedFrom(); servedFrom > c.GetOpenInterval(now) && len(s.n.Epochs) > 0 &&
			s.n.Epochs[0].Header.FirstInterval < servedFrom {
			isSynced = false // Either the wall clock or the manifest is wrong.
		}
	}
	return isSynced
}

// SyncBeforeMove syncs if interval is the last one before a move. The destination's fog nodes have sent no generation
// since the key setup, and may all have been replaced. The source then has their route.
func (c *Client) SyncBeforeMove(interval uint32) {
	if last, next := c.Directory.FindEpoch(interval), c.Directory.FindEpoch(interval+1); last != nil && next != nil &&
		last.Neighborhood != next.Neighborhood {
		c.GetSyncer(last.Neighborhood).Ensure()
		c.GetSyncer(next.Neighborhood).Ensure()
	}
}

// StartDueSyncs starts the syncs that no datagram causes.
func (c *Client) StartDueSyncs(now step.Time) {
	c.syncers.Prune()
	c.syncForIgnoredReport(now)
	if c.statement.advance(now, c.Device) {
		for s := range c.iterateSyncers {
			if s.session == nil && s.n.HasOpenEnrollment() {
				s.Restart()
			}
		}
	}
}

// syncForIgnoredReport starts a sync, once in two intervals, while retries go unanswered and the oldest report has an
// epoch that the center may have dropped. The fog nodes ignore such an epoch, and only a manifest shows that.
func (c *Client) syncForIgnoredReport(now step.Time) {
	oldest := c.Outbox.GetOldest()
	if oldest == nil || oldest.GetEpoch() == nil || c.Transmitter.CountRetries() <= 2 {
		return
	}
	e := oldest.GetEpoch()
	if s := c.GetSyncer(e.Neighborhood); s.n.GetLatestEpoch().Header.Epoch > e.Header.Epoch+1 &&
		s.syncedThrough < c.GetOpenInterval(now) {
		s.Ensure()
	}
}

// syncFormerNeighborhoods fetches the forward route again, for a meter that does not reach its destination.
func (c *Client) syncFormerNeighborhoods(now step.Time) {
	for s := range c.iterateSyncers {
		if !s.n.HasOpenEnrollment() && s.session == nil {
			s.Ensure()
			c.Timers.ScheduleWakeup(now.Monotonic + c.Link.GetTiming().Tick())
		}
	}
}

// DiscardCandidates restarts each sync with a candidate, except that of kept, which may be nil. A candidate holds a
// copy of a key, and has been checked against the certificates, so it must not outlive a change of either.
func (c *Client) DiscardCandidates(kept *membership.Neighborhood) {
	for s := range c.iterateSyncers {
		if s.n != kept && s.session != nil && s.session.candidate != nil {
			s.Restart()
		}
	}
}

// FinishDeferredDownloads processes the downloads whose key agreements Hook.AcquireKeySetup has deferred.
func (c *Client) FinishDeferredDownloads(now step.Time, out *step.Output) error {
	for s := range c.iterateSyncers {
		if err := s.finishDownload(now, out); err != nil {
			return err
		}
	}
	return nil
}

// CompleteRevocation makes up for a revocation that the installer has deferred, once the meter has followed its
// forward routes.
func (c *Client) CompleteRevocation(now step.Time) error {
	var current *membership.Epoch
	for s := range c.iterateSyncers {
		if s.session != nil {
			return nil
		} else if s.syncedThrough > 0 && s.n.HasOpenEnrollment() {
			current = s.n.GetLatestEpoch()
		}
	}
	if current == nil {
		return nil
	}
	return c.Installer.CompleteRevocation(now, current)
}

// HandleClockStep lowers the contact horizons if the wall clock has stepped back by more than Timing.Cutoff since the
// last call, because they may come from a clock that was ahead.
func (c *Client) HandleClockStep(now step.Time) {
	timing, origin := c.Deployment.Timing, now.Wall.Add(-now.Monotonic)
	stepBack := c.clockOrigin.Sub(origin) // negative at the first call
	if c.clockOrigin = origin.Round(0); stepBack <= timing.Cutoff {
		return
	}
	intervalCount := uint32(min((stepBack-1)/timing.Interval+1, math.MaxUint32))
	for s := range c.iterateSyncers {
		s.lowerHorizons(intervalCount)
	}
}

// LimitConfirmations applies an anchor that has arrived after a manifest.
func (c *Client) LimitConfirmations() {
	for s := range c.iterateSyncers {
		s.limitConfirmation()
	}
}

// getContactHorizon returns the highest interval whose roster a fog node holds by now. It relies on the center
// installing a change at least two whole intervals before it takes effect.
func (c *Client) getContactHorizon(now step.Time) uint32 {
	horizon := c.GetOpenInterval(now) + 1
	if newest := c.Outbox.GetNewest(); newest != nil {
		horizon = max(horizon, newest.Interval)
	}
	return horizon
}

// HasSynced reports whether a sync has completed since the start.
func (c *Client) HasSynced() bool { return c.hasSynced }

// HasOutstandingRoster reports whether a manifest lists a roster that is not installed yet.
func (c *Client) HasOutstandingRoster() bool {
	return c.hasSyncer(func(s *Syncer) bool { return s.hasManifest() && len(s.session.manifest.Epochs) > 0 })
}

// MayBringRoster reports whether a running sync may still enroll the meter for the open interval.
func (c *Client) MayBringRoster(now step.Time) bool {
	return c.hasSyncer(func(s *Syncer) bool {
		return s.hasManifest() || s.session != nil && s.syncedThrough < c.GetOpenInterval(now)
	})
}

// StartRequest returns the header of a sync request to n, which states the firmware's capabilities.
func (c *Client) StartRequest(n *membership.Neighborhood) []byte {
	return link.StartDatagram(wire.Header{
		Type: wire.TypeSyncRequest, Neighborhood: n.Route.Neighborhood, Epoch: uint16(getCapabilities(c.Device)),
		Slot: c.Hook.SyncSlot,
	}, rostersync.RequestSize)
}

// CheckInvariants checks the session of each neighborhood.
func (c *Client) CheckInvariants() error {
	for s := range c.iterateSyncers {
		if s.session == nil {
			continue
		}
		if err := s.session.checkInvariants(); err != nil {
			return fmt.Errorf("sync of neighborhood %d: %w", s.n.GetID(), err)
		}
	}
	return nil
}
