package node

import (
	"encoding/binary"
	"hash/fnv"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/diagnosis"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const nonceKeyLabel = "fogsum/v3/diagnosis-nonce-key"

// activeDiagnosis connects the diagnosis of one epoch to the meter link and the center.
type activeDiagnosis struct {
	*diagnosis.Session
	group *group
	epoch *epoch
	// excluded and revision are those that the open totals reflect.
	excluded slotset.Set
	revision int
	// state is the group's state at the last call of DiscardSettled.
	state *rpc.GroupState
	// deferredAcks holds, by slot, the interval of a final ack that waits for a test.
	deferredAcks map[int]uint32
	// retainedCount is the number of reports of a settled interval that were last submitted.
	retainedCount int
}

// getRecord returns nil if d is nil.
func (d *activeDiagnosis) getRecord() *rpc.Diagnosis {
	if d == nil {
		return nil
	}
	return d.GetRecord()
}

// selectOffsets returns the offsets with which the report of slot joins a total, if it does. d may be nil.
func (d *activeDiagnosis) selectOffsets(slot int, interval uint32, stored []byte) (offsets []byte, isIncluded bool) {
	if d == nil {
		return stored, true
	}
	return d.SelectOffsets(slot, stored), !d.IsReportExcluded(slot, interval)
}

func (d *activeDiagnosis) isReachable(slot int) bool {
	state := meter{d.group, d.epoch, slot}.getState()
	return state != nil && !state.IsCutOff()
}

// needsPolls reports whether m must keep its binding in a NAT open for a test.
func (l *leader) needsPolls(m meter) bool {
	d := l.findDiagnosis(m.group, m.epoch)
	return d != nil && d.NeedsPolls(m.slot)
}

// deferFinalAck reports whether m must keep its report of a late total for a test, because a meter proves no
// acked report but its newest. queueDeferredAcks then follows up.
func (l *leader) deferFinalAck(m meter, interval uint32) bool {
	d := l.findDiagnosis(m.group, m.epoch)
	if d == nil || !l.collection.IsOverdue(interval) || !m.group.state.IsSettled(interval) ||
		!d.NeedsProof(m.slot, interval) {
		return false
	}
	d.deferredAcks[m.slot] = interval
	return true
}

func (d *activeDiagnosis) queueDeferredAcks() {
	var released slotset.Set
	for slot, interval := range d.deferredAcks {
		if !d.NeedsProof(slot, interval) {
			released.Add(slot)
		}
	}
	for slot := range released.All() {
		delete(d.deferredAcks, slot)
		meter{d.group, d.epoch, slot}.getState().QueueAck()
	}
}

func (d *activeDiagnosis) isRecorded() bool {
	return proto.Equal(d.GetRecord(), d.group.state.FindDiagnosis(d.epoch.roster.Epoch))
}

// findDiagnosis returns nil for an epoch without any fault, as nearly all are.
func (l *leader) findDiagnosis(g *group, e *epoch) *activeDiagnosis {
	for _, d := range l.diagnoses {
		if d.group == g && d.epoch.roster.Epoch == e.roster.Epoch {
			return d
		}
	}
	return nil
}

// hasCurrentDiagnoses reports whether the state of g has what the previous leader recorded.
func (l *leader) hasCurrentDiagnoses(g *group) bool { return g.config != nil && !l.hasOldState(g) }

// updateDiagnoses follows the state and the rosters of the groups.
func (l *leader) updateDiagnoses() {
	l.diagnoses = slices.DeleteFunc(l.diagnoses, func(d *activeDiagnosis) bool {
		e := d.group.config.findEpoch(d.epoch.roster.Epoch)
		return !slices.Contains(l.mesh.groups, d.group) || e == nil || e.roster.Seed != d.epoch.roster.Seed
	})
	for _, g := range l.mesh.groups {
		if !l.hasCurrentDiagnoses(g) {
			continue
		}
		var previous *activeDiagnosis
		for _, e := range g.config.epochs {
			d := l.findDiagnosis(g, e)
			if record := g.state.FindDiagnosis(e.roster.Epoch); d != nil {
				d.epoch = e
			} else if record != nil {
				d = l.startDiagnosis(g, e, record)
			} else if record = previous.buildNextEpochRecord(e); record != nil &&
				e.roster.FirstInterval < l.openInterval {
				d = l.startDiagnosis(g, e, record)
			}
			previous = d
		}
	}
}

// buildNextEpochRecord returns the first record of the next epoch, or nil if d has no finding. d may be nil.
func (d *activeDiagnosis) buildNextEpochRecord(next *epoch) *rpc.Diagnosis {
	return diagnosis.BuildNextRecord(d.getRecord(), uint32(next.roster.Epoch), func(slot int) int {
		if slot >= len(d.epoch.roster.Members) {
			return -1 // The record is newer than this node's roster.
		}
		return next.findSlot(d.epoch.roster.Members[slot].Key)
	})
}

// ensureDiagnosis requires hasCurrentDiagnoses.
func (l *leader) ensureDiagnosis(t *total) *activeDiagnosis {
	l.updateDiagnoses()
	return l.ensureEpochDiagnosis(t.group, t.epoch)
}

func (l *leader) ensureEpochDiagnosis(g *group, e *epoch) *activeDiagnosis {
	if d := l.findDiagnosis(g, e); d != nil {
		return d
	}
	return l.startDiagnosis(g, e, &rpc.Diagnosis{Epoch: uint32(e.roster.Epoch)})
}

// drawSeed returns a number that no other leader gets, and no call with another scope or time.
func (l *leader) drawSeed(scope ...uint64) uint64 {
	n, seed := l.node, fnv.New64a()
	for _, value := range append(scope, uint64(n.Node), n.center.GetIncarnation(), l.fence, uint64(n.timer.Now)) {
		seed.Write(binary.BigEndian.AppendUint64(nil, value))
	}
	return seed.Sum64()
}

func (l *leader) startDiagnosis(g *group, e *epoch, record *rpc.Diagnosis) *activeDiagnosis {
	d := &activeDiagnosis{group: g, epoch: e, deferredAcks: map[int]uint32{}}
	d.Session = diagnosis.NewSession(diagnosis.Config{
		Scheme: e.scheme, Threshold: e.roster.Threshold, Committee: e.roster.Committee,
		SlotCount: len(e.roster.Members), NonceKey: keys.Secret(l.node.Key.Bytes()).DeriveKey(nonceKeyLabel, nil),
		RetryDelay: l.timing.MaxBackoff(), FirstID: l.drawSeed(uint64(g.neighborhood), uint64(e.roster.Epoch)),
		IsReachable: d.isReachable, IsSettled: func(interval uint32) bool { return g.state.IsSettled(interval) },
		PollTimeout: 2 * l.timing.Deadline, HasNAT: l.collection.HasNAT,
		GetGrant: func(slot int) []byte { return d.epoch.grants[slot*centerlink.GrantSize:][:centerlink.GrantSize] },
	}, record)
	l.diagnoses = append(l.diagnoses, d)
	l.submitStoredReports(d, l.totals...)
	return d
}

// submitStoredReports submits the reports of those of totals that are in the epoch of d.
func (l *leader) submitStoredReports(d *activeDiagnosis, totals ...*total) {
	for _, t := range totals {
		if l.findDiagnosis(t.group, t.epoch) == d {
			for report := range l.iterateStoredReports(t) {
				d.AddReport(report)
			}
		}
	}
}

// submitRetainedReports continues tests that a previous leader began. Other replicas may
// supply their reports at any time.
func (l *leader) submitRetainedReports(d *activeDiagnosis) {
	t := &total{group: d.group, epoch: d.epoch, interval: d.group.getFirstRetained()}
	if count := t.getReports().Count(); count != d.retainedCount && d.group.state.IsSettled(t.interval) {
		d.retainedCount = count
		l.submitStoredReports(d, t)
	}
}

// advanceDiagnosis does whatever is due in d, without using airtime.
func (l *leader) advanceDiagnosis(d *activeDiagnosis) {
	if d.state != d.group.state {
		d.state = d.group.state
		d.DiscardSettled()
		d.DiscardEndedProbation(d.state.SettledBefore)
	}
	l.submitRetainedReports(d)
	d.Advance(l.node.timer.Now)
	for _, check := range d.ListChecks() {
		operationKey := centerclient.Key{Kind: centerclient.CheckDiagnostic, Subject: uint32(check.ID)}
		d.group.request(operationKey, func() *rpc.Operation {
			return &rpc.Operation{Kind: &rpc.Operation_CheckDiagnostic{CheckDiagnostic: check.CheckDiagnostic}}
		}, func(result *rpc.Result) {
			if result.Code == rpc.Code_CODE_OK {
				d.HandleCheck(check, result.IsZero)
			}
		})
	}
	l.shareProbation(d)
	l.applyQuarantine(d)
	d.queueDeferredAcks()
}

func (l *leader) recordDiagnosis(d *activeDiagnosis) {
	if !d.isRecorded() {
		operationKey := centerclient.Key{Kind: centerclient.SetDiagnosis, Subject: d.GetRecord().Epoch}
		d.group.request(operationKey, func() *rpc.Operation {
			request := &rpc.SetDiagnosis{Fence: l.fence, Diagnosis: proto.CloneOf(d.GetRecord())}
			return &rpc.Operation{Kind: &rpc.Operation_SetDiagnosis{SetDiagnosis: request}}
		}, func(*rpc.Result) {})
	}
}

// sendDiagnoses serves the diagnoses that a current total may wait for if isUrgent, and otherwise the others.
// Those take minutes on a slow link, and must not delay the reports that a total needs, or the acks.
func (l *leader) sendDiagnoses(isUrgent bool) {
	var selected []*activeDiagnosis
	for _, d := range l.diagnoses {
		mayWait := func(t *total) bool { return t.epoch.served == d.epoch.served && t.MeetsFloor() }
		if slices.ContainsFunc(l.totals[:l.currentCount], mayWait) == isUrgent {
			selected = append(selected, d)
			l.sendDiagnosisRequests(d, d.SendConfirmation) // No other neighborhood's pass may delay it.
		}
	}
	for _, d := range selected {
		l.sendDiagnosisRequests(d, d.SendNext)
	}
}

// sendDiagnosisRequests sends the requests of sendNext, which is a method of d, for which the windows have room.
func (l *leader) sendDiagnosisRequests(
	d *activeDiagnosis, sendNext func(func(int) bool, func(diagnosis.Request) time.Duration) bool,
) {
	canSend := func(slot int) bool {
		state := meter{d.group, d.epoch, slot}.getState()
		return state == nil || state.IsCutOff() || state.GetCollector().IsOpen()
	}
	send := func(request diagnosis.Request) (expiresAt time.Duration) {
		m := meter{d.group, d.epoch, request.Slot}
		state := m.getState()
		if state == nil {
			return l.node.timer.Now
		} else if !state.IsCutOff() {
			request.SetSequence(state.StartExchange(wire.Overhead+len(request.Body), request.ResponseSize))
			l.send(m, request.Type, request.Body)
		}
		return state.GetExpiry()
	}
	for isSent := !l.collection.IsPaused(); isSent; {
		isSent = sendNext(canSend, send)
	}
}

func (l *leader) handleDiagnosisResponse(u uplink, response wire.DiagnosisResponse) (_ Disposition, isFresh bool) {
	isFresh = u.getState().FinishExchange(response.Sequence)
	if d := l.findDiagnosis(u.group, u.epoch); d != nil && d.HandleResponse(u.slot, response) {
		return Accepted, isFresh
	}
	return Late, isFresh
}
