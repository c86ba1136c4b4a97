// Package retention erases what a meter no longer needs, so that whoever collects the device cannot read it: the
// secrets and readings of an epoch one retention period after its end, and each reading one retention period after it
// was recorded. It has no state of its own. No decision depends on the wall clock alone.
package retention

import (
	"slices"

	"fogsum.example/fogsum/meter/internal/device"
	"fogsum.example/fogsum/meter/internal/gate"
	"fogsum.example/fogsum/meter/internal/history"
	"fogsum.example/fogsum/meter/internal/keyring"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/outbox"
	"fogsum.example/fogsum/meter/internal/rosterclient"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
)

// idleIntervals is the period after which a meter without any input saves its uptime.
const idleIntervals = 2

// Eraser removes expired state from the other components.
type Eraser struct {
	*device.Device
	directory *membership.Directory
	history   *history.History
	gate      *gate.Gate
	outbox    *outbox.Outbox
	keyring   *keyring.Keyring
	rosters   *rosterclient.Client
}

// New returns the eraser of these components, and of those that rosters uses.
func New(readings *history.History, labelGate *gate.Gate, rosters *rosterclient.Client) *Eraser {
	return &Eraser{
		Device: rosters.Device, directory: rosters.Directory, history: readings, gate: labelGate,
		outbox: rosters.Outbox, keyring: rosters.Keyring, rosters: rosters,
	}
}

// EraseExpired erases the epochs, keys and readings that are due, and keeps the uptime durable.
func (r *Eraser) EraseExpired(now step.Time, out *step.Output) error {
	r.Uptime.Advance(now)
	for e := r.findExpiredEpoch(); e != nil; e = r.findExpiredEpoch() {
		if err := r.eraseEpoch(e, out); err != nil {
			return err
		}
	}
	if isReplaced, err := r.keyring.EraseExpiredKeys(); err != nil {
		return err
	} else if isReplaced {
		r.rosters.DiscardCandidates(nil)
	}
	period := idleIntervals * r.Deployment.Timing.Interval
	if r.Uptime.GetUnsaved() >= period {
		if err := r.Store.Commit(r.Uptime.MakeRecord()); err != nil {
			return err
		}
		if err := r.EvictReadings(now, out); err != nil {
			return err
		}
	}
	r.Timers.ScheduleWakeup(now.Monotonic + period - r.Uptime.GetUnsaved())
	return nil
}

func (r *Eraser) findExpiredEpoch() *membership.Epoch {
	for e := range r.directory.IterateEpochs {
		isDue := int64(min(e.GetEnd(), e.Header.ExpiryInterval)) <= r.directory.GetErasureHorizon(e)
		if isDue && (e.HasSlot() || !r.needsHeader(e)) {
			return e
		}
	}
	return nil
}

// needsHeader reports whether e is the meter's last link to a neighborhood from which it awaits an enrollment.
func (r *Eraser) needsHeader(e *membership.Epoch) bool {
	return e == e.Neighborhood.GetLatestEpoch() &&
		!slices.ContainsFunc(r.directory.Neighborhoods, func(n *membership.Neighborhood) bool {
			return n != e.Neighborhood && n.HasOpenEnrollment()
		})
}

func (r *Eraser) eraseEpoch(e *membership.Epoch, out *step.Output) error {
	if err := r.eraseEpochReadings(e, out); err != nil {
		return err
	}
	n, needsHeader := e.Neighborhood, r.needsHeader(e)
	var changes []state.Entry
	for _, kind := range state.EpochKinds {
		if !needsHeader || kind != state.KindHeader && kind != state.KindEpochTimer {
			changes = append(changes, kind.MakePurge(e.GetID()))
		}
	}
	changes = append(changes, r.keyring.MakeUnusedLateKeyDeletions(e)...)
	hadKey := e.HasSlot()
	if hadKey {
		out.AddEvent(step.EventErased, e.Header.FirstInterval, nil)
		changes = append(changes, r.keyring.MakeExpiryRecord())
	}
	r.rosters.DiscardCandidates(n) // They may hold the spare key of e.
	if e.ClearMembership(); !needsHeader {
		n.RemoveEpochs(e)
	}
	if syncer := r.rosters.GetSyncer(n); len(n.Epochs) == 0 {
		changes = append(changes, r.directory.RemoveNeighborhood(n)...)
	} else if needsHeader || hadKey && syncer.IsRunning() {
		// The candidate of a running sync may hold the key of e. Without a key, that sync may just have installed the
		// header of e, and would do so again after each restart.
		syncer.Restart()
	}
	return r.Store.Commit(changes...)
}

// eraseEpochReadings erases the reports of e, and all readings before its end.
func (r *Eraser) eraseEpochReadings(e *membership.Epoch, out *step.Output) error {
	isErased := func(_ uint32, other *membership.Epoch) bool { return other == e }
	if err := r.outbox.DropReports(isErased, out); err != nil {
		return err
	}
	end := min(e.GetEnd(), e.Header.ExpiryInterval)
	if err := r.outbox.DropHeldReadings(func(h *gate.HeldReading) bool { return h.Interval < end }, out); err != nil {
		return err
	}
	// A stolen key can sign an epoch and a time that are years ahead. Intervals that the meter has yet to measure must
	// stay usable after the revocation of that key.
	if end = min(end, r.history.FindEnd()); end == 0 {
		return nil
	}
	return r.eraseReadings(history.Range{End: end}, out)
}

// EvictReadings erases the held and the recorded readings that are too old or too many.
func (r *Eraser) EvictReadings(now step.Time, out *step.Output) (err error) {
	if isExpired := r.gate.SelectExpired(r.Uptime.CountIntervals()); isExpired != nil {
		err = r.outbox.DropHeldReadings(isExpired, out)
	}
	// The bound allows for erasure by whole pages, so a source that gives one reading per interval never reaches it.
	maxUnsettledCount := int(r.Deployment.Timing.CountRetainedIntervals()) + 2*history.ReadingsPerPage
	for err == nil && r.gate.CountHeld() > 0 && r.outbox.CountUnsettled() > maxUnsettledCount {
		interval := r.gate.FindFirstToEvict()
		err = r.outbox.DropHeldReadings(func(h *gate.HeldReading) bool { return h.Interval == interval }, out)
	}
	for err == nil {
		page, found := r.history.FindExpiredPage(now)
		if !found {
			break
		}
		err = r.eraseReadings(page, out)
	}
	return err
}

// eraseReadings erases the readings in erased, acked or not.
func (r *Eraser) eraseReadings(erased history.Range, out *step.Output) error {
	isErased := func(interval uint32, _ *membership.Epoch) bool { return erased.Contains(interval) }
	if err := r.outbox.DropReports(isErased, out); err != nil {
		return err
	}
	changes := r.history.EraseReadings(erased)
	// Before its first roster the meter has sent nothing, so those intervals stay usable.
	if r.directory.FindLatestExpiry() != 0 {
		changes = append(changes, r.history.MarkEvicted(erased))
	}
	return r.Store.Commit(changes...)
}
