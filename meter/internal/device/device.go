// Package device has what all components of one meter share: its deployment, its long-term key, its store, its
// timers and its uptime.
package device

import (
	"errors"
	"fmt"
	"io"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
)

// Package meter documents these errors.
var (
	ErrNoKey     = errors.New("meter has no private key")
	ErrWrongRoot = errors.New("wrong trust root")
	ErrFuture    = errors.New("interval is in the future")
)

// MinFutureTolerance covers clock skew in deployments with short intervals.
const MinFutureTolerance = 10 * time.Second

// Device is embedded in each component.
type Device struct {
	Deployment *deployment.Deployment
	// Random is the source for keys and encryption.
	Random io.Reader
	// Key is the long-term key. It is nil before LoadKey.
	Key       *keys.Private
	PublicKey keys.Public
	Store     state.Store
	Timers    step.Timers
	Uptime    Uptime
	// HostCapabilities are those that depend on what the firmware around the meter offers.
	HostCapabilities wire.Capabilities
}

// Load reads the key and the uptime, converts state of an earlier version, and checks that the state belongs to
// the deployment.
func (d *Device) Load() error {
	for _, load := range []func() error{d.LoadKey, d.upgradeState, d.checkDeployment} {
		if err := load(); err != nil {
			return err
		}
	}
	return d.Uptime.load(&d.Store, d.Deployment.Timing.Interval)
}

// GetOpenInterval returns the interval that the wall clock shows.
func (d *Device) GetOpenInterval(now step.Time) uint32 {
	return d.Deployment.Timing.IntervalAt(now.Wall)
}

// CheckNotFuture returns ErrFuture if interval has yet to begin by the wall clock, allowing for skew.
func (d *Device) CheckNotFuture(now step.Time, interval uint32) error {
	timing := d.Deployment.Timing
	if limit := timing.IntervalAt(now.Wall.Add(max(timing.Interval, MinFutureTolerance))); interval >= limit {
		return fmt.Errorf("%w: interval is %d, expected less than %d", ErrFuture, interval, limit)
	}
	return nil
}

// IsFuture reports whether interval was recorded by a clock that has since stepped back. No fog node replies to it.
func (d *Device) IsFuture(now step.Time, interval uint32) bool {
	return d.CheckNotFuture(now, interval) != nil
}

// GetRetention returns the number of intervals of uptime after which a reading or an ended epoch is erased.
func (d *Device) GetRetention() int64 { return int64(d.Deployment.Timing.CountErasureIntervals()) }

// HasUpgradedServers relies on the center, which stores capabilities only once every node has been upgraded.
func (d *Device) HasUpgradedServers() bool { return d.Store.Get(state.KindCapabilities, 0) != nil }
