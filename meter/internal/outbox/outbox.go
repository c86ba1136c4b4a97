// Package outbox owns the readings that have no final event yet, from their admission to their settlement.
//
// Invariants:
//   - A reading is encrypted at most once. The payload is durable before it is sent, and every attempt sends the
//     stored bytes.
//   - Each report has a KindReport record and a reading in the history, and its epoch is in the directory.
package outbox

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/device"
	"fogsum.example/fogsum/meter/internal/gate"
	"fogsum.example/fogsum/meter/internal/history"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
)

var (
	errUnverified = errors.New("the center's time did not confirm the reading's interval while the meter kept it")
	errPremature  = errors.New("the fog nodes find the reading's interval in the future")
	// ErrEpochNotServed is the reason for dropping a report of an epoch that the center has dropped.
	ErrEpochNotServed = errors.New("the interval's total is final, and the fog nodes no longer have its epoch")
)

// Outbox is the list of pending reports. A *Report is valid until the next insertion or removal.
type Outbox struct {
	*device.Device
	directory *membership.Directory
	history   *history.History
	gate      *gate.Gate
	reports   []Report // ascending by interval
	// defersSettlement leaves Store.CommitDeferred to the caller of the meter.
	defersSettlement bool
}

// New returns an empty outbox.
func New(directory *membership.Directory, readings *history.History, labelGate *gate.Gate) *Outbox {
	return &Outbox{Device: directory.Device, directory: directory, history: readings, gate: labelGate}
}

// Load reads the stored reports. The directory and the history must be loaded.
func (o *Outbox) Load() error {
	for _, id := range o.Store.ListIDs(state.KindReport) {
		value := o.Store.Get(state.KindReport, id)
		if id != uint64(uint32(id)) || !o.history.HasReading(uint32(id)) || len(value) < state.ReportPrefixSize {
			return state.KindReport.DescribeCorruption(id, errors.New("report is malformed or has no reading"))
		}
		var e *membership.Epoch
		if epochID := binary.BigEndian.Uint64(value); epochID != 0 {
			if e = o.directory.FindEpochByID(epochID); e == nil {
				return state.KindReport.DescribeCorruption(id, errors.New("report has an unknown epoch"))
			}
		}
		o.reports = append(o.reports, NewReport(uint32(id), e))
	}
	return nil
}

// DeferSettlement makes Settle leave its deletions to Store.CommitDeferred. A caller that delivers the final events
// before that commit loses none in a crash.
func (o *Outbox) DeferSettlement() { o.defersSettlement = true }

// CountReports returns the number of pending reports, encrypted or not.
func (o *Outbox) CountReports() int { return len(o.reports) }

// CountUnsettled also counts the readings that the gate holds.
func (o *Outbox) CountUnsettled() int { return len(o.reports) + o.gate.CountHeld() }

// GetOldest returns the report with the lowest interval, or nil.
func (o *Outbox) GetOldest() *Report {
	if len(o.reports) == 0 {
		return nil
	}
	return &o.reports[0]
}

// GetNewest returns the report with the highest interval, or nil.
func (o *Outbox) GetNewest() *Report {
	if len(o.reports) == 0 {
		return nil
	}
	return &o.reports[len(o.reports)-1]
}

// IterateOldestFirst yields each report. The loop must not add or remove one.
func (o *Outbox) IterateOldestFirst(yield func(*Report) bool) {
	for index := 0; index < len(o.reports) && yield(&o.reports[index]); {
		index++
	}
}

// IterateNewestFirst yields each report. The loop may settle the report that it is given.
func (o *Outbox) IterateNewestFirst(yield func(*Report) bool) {
	for index := len(o.reports) - 1; index >= 0 && yield(&o.reports[index]); {
		index--
	}
}

// HasReport reports whether any report matches.
func (o *Outbox) HasReport(matches func(*Report) bool) bool {
	for index := range o.reports {
		if matches(&o.reports[index]) {
			return true
		}
	}
	return false
}

func (o *Outbox) findIndex(interval uint32) (index int, found bool) {
	return slices.BinarySearchFunc(o.reports, interval, func(report Report, interval uint32) int {
		return cmp.Compare(report.Interval, interval)
	})
}

// FindReport returns the report of interval, or nil.
func (o *Outbox) FindReport(interval uint32) *Report {
	if index, found := o.findIndex(interval); found {
		return &o.reports[index]
	}
	return nil
}

// FindEncrypted returns the report of interval if it is encrypted under e, or nil.
func (o *Outbox) FindEncrypted(e *membership.Epoch, interval uint32) *Report {
	if report := o.FindReport(interval); report != nil && e != nil && report.epoch == e {
		return report
	}
	return nil
}

// HasUnencryptedReading reports whether a reading waits for its roster, or for the center's time.
func (o *Outbox) HasUnencryptedReading() bool {
	return o.gate.IsAwaitingAnchor() || o.HasReport(func(report *Report) bool { return report.epoch == nil })
}

// HasEncrypted reports whether the meter is known to have encrypted interval under e. After a restart it is false for
// a report that has been settled.
func (o *Outbox) HasEncrypted(e *membership.Epoch, interval uint32) bool {
	return o.FindEncrypted(e, interval) != nil || interval != 0 && interval == e.LatestSettled
}

// Insert adds report, whose record has been committed.
func (o *Outbox) Insert(report Report) {
	index, _ := o.findIndex(report.Interval)
	o.reports = slices.Insert(o.reports, index, report)
}

// FindRecordEpoch returns the epoch under which the value of a KindReport record is encrypted, or nil.
func (o *Outbox) FindRecordEpoch(record []byte) *membership.Epoch {
	if len(record) <= state.ReportPrefixSize {
		return nil
	}
	return o.directory.FindEpochByID(binary.BigEndian.Uint64(record))
}

// MakeRecord returns the KindReport record of a reading. It encrypts energy under e, unless e is nil.
func (o *Outbox) MakeRecord(e *membership.Epoch, interval uint32, energy state.Energy) (state.Entry, error) {
	if e == nil {
		return state.KindReport.MakeRecord(uint64(interval), make([]byte, state.ReportPrefixSize)), nil
	}
	payload, err := e.Scheme.Encrypt(o.Random, o.Store.Get(state.KindMeterSecret, e.GetID()), interval,
		energy.ListValues(e.Header.HasReactive)...)
	if err != nil {
		return state.Entry{}, fmt.Errorf("encrypt interval %d: %w", interval, err)
	}
	value := binary.BigEndian.AppendUint64(make([]byte, 0, state.ReportPrefixSize+len(payload)), e.GetID())
	return state.KindReport.MakeRecord(uint64(interval), append(value, payload...)), nil
}

// Encrypt commits the payload under e of a report that awaits its roster.
func (o *Outbox) Encrypt(report *Report, e *membership.Epoch) error {
	if report.stage != AwaitingRoster {
		return fmt.Errorf("interval %d has been encrypted before", report.Interval)
	}
	energy, _ := o.history.FindReading(report.Interval) // Load has checked that it exists.
	record, err := o.MakeRecord(e, report.Interval, energy)
	if err != nil {
		return err
	}
	if err := o.Store.Commit(record); err != nil {
		return err
	}
	report.setEpoch(e)
	return nil
}

// LoadPayload returns the stored bytes of an encrypted report.
func (o *Outbox) LoadPayload(report *Report) wire.Report {
	record := o.Store.Get(state.KindReport, uint64(report.Interval))
	return wire.Report{Interval: report.Interval, Payload: record[state.ReportPrefixSize:]}
}

// Settle removes report and its records, and adds its final event.
func (o *Outbox) Settle(report *Report, kind step.EventKind, reason error, out *step.Output) error {
	interval := report.Interval
	o.Store.Defer(state.KindReport.MakeDeletion(uint64(interval)), state.KindStamp.MakeDeletion(uint64(interval)))
	if !o.defersSettlement {
		if err := o.Store.CommitDeferred(); err != nil {
			return err
		}
	}
	if e := report.epoch; e != nil {
		e.LatestSettled = max(e.LatestSettled, interval)
	}
	o.remove(interval)
	out.AddEvent(kind, interval, reason)
	return nil
}

func (o *Outbox) remove(interval uint32) {
	index, _ := o.findIndex(interval)
	if o.reports = slices.Delete(o.reports, index, index+1); len(o.reports) == 0 && cap(o.reports) > 1 {
		o.reports = nil // Release the capacity of a drained backlog.
	}
}

// ReturnToGate moves report back to the gate after a premature ack.
func (o *Outbox) ReturnToGate(report *Report, out *step.Output) error {
	interval, id := report.Interval, uint64(report.Interval)
	changes := o.gate.ReturnReport(interval, o.Store.Get(state.KindReport, id), o.Store.Get(state.KindStamp, id),
		o.Uptime.CountIntervals())
	o.remove(interval)
	out.AddEvent(step.EventHeld, interval, errPremature)
	return o.Store.Commit(append(changes, state.KindReport.MakeDeletion(id), state.KindStamp.MakeDeletion(id))...)
}

// DropHeldReadings erases the held readings and returned reports that match.
func (o *Outbox) DropHeldReadings(matches func(*gate.HeldReading) bool, out *step.Output) error {
	dropped, changes := o.gate.RemoveReadings(matches)
	for _, h := range dropped {
		reason := errUnverified
		if h.State == gate.LabelVerified {
			reason = history.ErrEvicted
		}
		out.AddEvent(step.EventDropped, h.Interval, reason)
	}
	return o.Store.CommitIfAny(changes)
}

// DropReports gives up the pending and the returned reports that match, before their reading or epoch is erased.
func (o *Outbox) DropReports(matches func(interval uint32, e *membership.Epoch) bool, out *step.Output) error {
	err := o.DropHeldReadings(func(h *gate.HeldReading) bool {
		e := o.FindRecordEpoch(h.Report)
		return e != nil && matches(h.Interval, e)
	}, out)
	for index := 0; index < len(o.reports) && err == nil; {
		if report := &o.reports[index]; matches(report.Interval, report.epoch) {
			err = o.Settle(report, step.EventDropped, history.ErrEvicted, out)
		} else {
			index++
		}
	}
	return err
}

// CheckInvariants compares the reports with the IDs of their records. To stay cheap with a week's backlog, it reads
// the records and the readings of only the oldest and the newest reports, where nearly all changes happen.
func (o *Outbox) CheckInvariants() error {
	const readCount = 8
	index := 0
	for _, id := range o.Store.ListIDs(state.KindReport) {
		if index < len(o.reports) && uint64(o.reports[index].Interval) == id {
			index++
		} else if !o.Store.IsDeferred(state.KindReport, id) {
			return fmt.Errorf("record of report %d is neither pending nor settled, or the reports are out of order", id)
		}
	}
	if index < len(o.reports) {
		return fmt.Errorf("report %d has no record", o.reports[index].Interval)
	}
	for index, report := range o.reports {
		switch {
		case report.epoch.HasSlot() == (report.stage == AwaitingRoster):
			return fmt.Errorf("report %d has stage %d, which its epoch contradicts", report.Interval, report.stage)
		case index >= readCount && index < len(o.reports)-readCount:
		case o.FindRecordEpoch(o.Store.Get(state.KindReport, uint64(report.Interval))) != report.epoch:
			return fmt.Errorf("report %d has another epoch than its record", report.Interval)
		case !o.history.HasReading(report.Interval) || o.gate.FindReading(report.Interval) != nil:
			return fmt.Errorf("report %d has no reading in the history, or has one in the gate", report.Interval)
		}
	}
	return nil
}
