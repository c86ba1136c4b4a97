package ack

import (
	"maps"
	"time"

	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/rostercache"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// outcomeCacheIntervals is the time for which an outcome is kept for acks.
const outcomeCacheIntervals = 4

type totalID struct {
	neighborhood, interval uint32
}

// outcome is the center's decision on one total.
type outcome struct {
	// included is empty if the total was withheld without a freeze.
	included slotset.Set
	// isHeld means that a restored center does not know the outcome.
	isHeld    bool
	expiresAt time.Duration
}

func (a *Sender) requestOutcome(n *replica.Neighborhood, interval uint32) {
	a.mesh.RequestFrozen(n, interval, func(result *rpc.Result) {
		// Acks cannot come from the frozen set of an unsettled total, which may still be withheld.
		if !result.State.IsSettled(interval) || result.Frozen == nil && result.Code != rpc.Code_CODE_NOT_FOUND {
			return
		}
		a.outcomes[totalID{n.Number, interval}] = outcome{
			included: result.Frozen.GetIncluded(), isHeld: result.Frozen == nil,
			expiresAt: a.mesh.Timer.Now + outcomeCacheIntervals*a.mesh.Timing.Interval,
		}
	})
}

// ExpireOutcomes deletes the outcomes that were read outcomeCacheIntervals ago.
func (a *Sender) ExpireOutcomes() {
	maps.DeleteFunc(a.outcomes, func(_ totalID, o outcome) bool { return a.mesh.Timer.Now >= o.expiresAt })
}

// findEpochStatus returns the status of the meters of e in included. isKnown is false, and the status
// pending, until the outcome has been read from the center.
func (a *Sender) findEpochStatus(
	n *replica.Neighborhood, e *rostercache.Epoch, interval uint32,
) (_ wire.Status, included slotset.Set, isKnown bool) {
	result, found := a.outcomes[totalID{n.Number, interval}]
	switch {
	case !n.State.IsSettled(interval) || result.isHeld || !n.IsKnownInForce(e, interval):
		return wire.StatusPending, nil, true
	case !found:
		return wire.StatusPending, nil, false
	case len(result.included) == 0:
		return wire.StatusWithheld, nil, true
	}
	return wire.StatusIncluded, result.included, true
}

// FindStatus returns the status of the report of m for interval. isKnown is false, and the status
// pending, until the outcome has been read from the center.
func (a *Sender) FindStatus(m served.Meter, interval uint32) (_ wire.Status, isKnown bool) {
	status, included, isKnown := a.findEpochStatus(m.Neighborhood, m.Epoch, interval)
	return status.ForSlot(included, m.Slot), isKnown
}
