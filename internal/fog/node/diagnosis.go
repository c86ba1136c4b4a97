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
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/rostercache"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const nonceKeyLabel = "fogsum/v3/diagnosis-nonce-key"

// activeDiagnosis connects the diagnosis of one epoch to the meter link and the center.
type activeDiagnosis struct {
	*diagnosis.Session
	group *replica.Neighborhood
	epoch *rostercache.Epoch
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

func (d *activeDiagnosis) isReachable(slot int) bool {
	state := getState(d.group.GetMeter(d.epoch, slot))
	return state != nil && !state.IsCutOff()
}

// needsPolls reports whether m must keep its binding in a NAT open for a test.
func (l *leader) needsPolls(m replica.Meter) bool {
	d := l.findDiagnosis(m.Neighborhood, m.Epoch)
	return d != nil && d.NeedsPolls(m.Slot)
}

// deferFinalAck reports whether m must keep its report of a late total for a test, because a meter proves no
// acked report but its newest. queueDeferredAcks then follows up.
func (l *leader) deferFinalAck(m replica.Meter, interval uint32) bool {
	d := l.findDiagnosis(m.Neighborhood, m.Epoch)
	if d == nil || !l.collection.IsOverdue(interval) || !m.Neighborhood.State.IsSettled(interval) ||
		!d.NeedsProof(m.Slot, interval) {
		return false
	}
	d.deferredAcks[m.Slot] = interval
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
		getState(d.group.GetMeter(d.epoch, slot)).QueueAck()
	}
}

func (d *activeDiagnosis) isRecorded() bool {
	return proto.Equal(d.GetRecord(), d.group.State.FindDiagnosis(d.epoch.Roster.Epoch))
}

// findDiagnosis returns nil for an epoch without any fault, as nearly all are.
func (l *leader) findDiagnosis(g *replica.Neighborhood, e *rostercache.Epoch) *activeDiagnosis {
	for _, d := range l.diagnoses {
		if d.group == g && d.epoch.Roster.Epoch == e.Roster.Epoch {
			return d
		}
	}
	return nil
}

// hasCurrentDiagnoses reports whether the state of g has what the previous leader recorded.
func (l *leader) hasCurrentDiagnoses(g *replica.Neighborhood) bool {
	return g.Config != nil && !l.term.HasOldState(g)
}

// updateDiagnoses follows the state and the rosters of the groups.
func (l *leader) updateDiagnoses() {
	l.diagnoses = slices.DeleteFunc(l.diagnoses, func(d *activeDiagnosis) bool {
		e := d.group.Config.FindEpoch(d.epoch.Roster.Epoch)
		return !slices.Contains(l.mesh.Neighborhoods, d.group) || e == nil || e.Roster.Seed != d.epoch.Roster.Seed
	})
	for _, g := range l.mesh.Neighborhoods {
		if !l.hasCurrentDiagnoses(g) {
			continue
		}
		var previous *activeDiagnosis
		for _, e := range g.Config.Epochs {
			d := l.findDiagnosis(g, e)
			if record := g.State.FindDiagnosis(e.Roster.Epoch); d != nil {
				d.epoch = e
			} else if record != nil {
				d = l.startDiagnosis(g, e, record)
			} else if record = previous.buildNextEpochRecord(e); record != nil &&
				e.Roster.FirstInterval < l.openInterval {
				d = l.startDiagnosis(g, e, record)
			}
			previous = d
		}
	}
}

// buildNextEpochRecord returns the first record of the next epoch, or nil if d has no finding. d may be nil.
func (d *activeDiagnosis) buildNextEpochRecord(next *rostercache.Epoch) *rpc.Diagnosis {
	return diagnosis.BuildNextRecord(d.getRecord(), uint32(next.Roster.Epoch), func(slot int) int {
		if slot >= len(d.epoch.Roster.Members) {
			return -1 // The record is newer than this node's roster.
		}
		return next.FindSlot(d.epoch.Roster.Members[slot].Key)
	})
}

// ensureDiagnosis requires hasCurrentDiagnoses.
func (l *leader) ensureDiagnosis(t *total.Total) *activeDiagnosis {
	l.updateDiagnoses()
	return l.ensureEpochDiagnosis(t.Neighborhood, t.Epoch)
}

func (l *leader) ensureEpochDiagnosis(g *replica.Neighborhood, e *rostercache.Epoch) *activeDiagnosis {
	if d := l.findDiagnosis(g, e); d != nil {
		return d
	}
	return l.startDiagnosis(g, e, &rpc.Diagnosis{Epoch: uint32(e.Roster.Epoch)})
}

// drawSeed returns a number that no other leader gets, and no call with another scope or time.
func (l *leader) drawSeed(scope ...uint64) uint64 {
	n, seed := l.node, fnv.New64a()
	for _, value := range append(scope, uint64(n.Node), n.host.Center.GetIncarnation(), l.term.Fence,
		uint64(n.host.Timer.Now)) {
		seed.Write(binary.BigEndian.AppendUint64(nil, value))
	}
	return seed.Sum64()
}

func (l *leader) startDiagnosis(g *replica.Neighborhood, e *rostercache.Epoch, record *rpc.Diagnosis) *activeDiagnosis {
	d := &activeDiagnosis{group: g, epoch: e, deferredAcks: map[int]uint32{}}
	d.Session = diagnosis.NewSession(diagnosis.Config{
		Scheme: e.Scheme, Threshold: e.Roster.Threshold, Committee: e.Roster.Committee,
		SlotCount: len(e.Roster.Members), NonceKey: keys.Secret(l.mesh.Keys.Key.Bytes()).DeriveKey(nonceKeyLabel, nil),
		RetryDelay: l.timing.MaxBackoff(), FirstID: l.drawSeed(uint64(g.Number), uint64(e.Roster.Epoch)),
		IsReachable: d.isReachable, IsSettled: func(interval uint32) bool { return g.State.IsSettled(interval) },
		PollTimeout: 2 * l.timing.Deadline, HasNAT: l.collection.HasNAT,
		GetGrant: func(slot int) []byte { return d.epoch.Grants[slot*centerlink.GrantSize:][:centerlink.GrantSize] },
	}, record)
	l.diagnoses = append(l.diagnoses, d)
	l.submitStoredReports(d)
	return d
}

// submitStoredReports submits the reports of the totals in the epoch of d that are not suspended.
func (l *leader) submitStoredReports(d *activeDiagnosis) {
	for _, t := range l.totals.GetAll() {
		if l.findDiagnosis(t.Neighborhood, t.Epoch) == d {
			for report := range t.IterateStoredReports {
				d.AddReport(report)
			}
		}
	}
}

// leaderQuarantine implements total.Quarantine.
type leaderQuarantine struct{ *leader }

func (q leaderQuarantine) FindSession(t *total.Total) *diagnosis.Session {
	if d := q.findDiagnosis(t.Neighborhood, t.Epoch); d != nil {
		return d.Session
	}
	return nil
}

func (q leaderQuarantine) EnsureSession(t *total.Total) *diagnosis.Session {
	return q.ensureDiagnosis(t).Session
}

func (q leaderQuarantine) IsCurrent(t *total.Total) bool {
	return q.hasCurrentDiagnoses(t.Neighborhood)
}

func (q leaderQuarantine) IsRecorded(t *total.Total) bool {
	return q.findDiagnosis(t.Neighborhood, t.Epoch).isRecorded()
}

func (q leaderQuarantine) SubmitEpochReports(t *total.Total) {
	q.submitStoredReports(q.findDiagnosis(t.Neighborhood, t.Epoch))
}

// submitRetainedReports continues tests that a previous leader began. Other replicas may
// supply their reports at any time.
func (l *leader) submitRetainedReports(d *activeDiagnosis) {
	interval := d.group.GetFirstRetained()
	reports := d.group.GetTable(d.epoch.GetReportKey(interval))
	if reports.Count() != d.retainedCount && d.group.State.IsSettled(interval) {
		d.retainedCount = reports.Count()
		for report := range total.IterateReports(d.group, d.epoch, interval, reports) {
			d.AddReport(report)
		}
	}
}

// advanceDiagnosis does whatever is due in d, without using airtime.
func (l *leader) advanceDiagnosis(d *activeDiagnosis) {
	if d.state != d.group.State {
		d.state = d.group.State
		d.DiscardSettled()
		d.DiscardEndedProbation(d.state.SettledBefore)
	}
	l.submitRetainedReports(d)
	d.Advance(l.mesh.Timer.Now)
	for _, check := range d.ListChecks() {
		operationKey := centerclient.Key{Kind: centerclient.CheckDiagnostic, Subject: uint32(check.ID)}
		d.group.Request(operationKey, func() *rpc.Operation {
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
		d.group.Request(operationKey, func() *rpc.Operation {
			request := &rpc.SetDiagnosis{Fence: l.term.Fence, Diagnosis: proto.CloneOf(d.GetRecord())}
			return &rpc.Operation{Kind: &rpc.Operation_SetDiagnosis{SetDiagnosis: request}}
		}, func(*rpc.Result) {})
	}
}

// sendDiagnoses serves the diagnoses that a current total may wait for if isUrgent, and otherwise the others.
// Those take minutes on a slow link, and must not delay the reports that a total needs, or the acks.
func (l *leader) sendDiagnoses(isUrgent bool) {
	var selected []*activeDiagnosis
	for _, d := range l.diagnoses {
		mayWait := func(t *total.Total) bool { return getServed(t.Epoch) == getServed(d.epoch) && t.MeetsFloor() }
		if slices.ContainsFunc(l.totals.GetCurrent(), mayWait) == isUrgent {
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
		state := getState(d.group.GetMeter(d.epoch, slot))
		return state == nil || state.IsCutOff() || state.GetCollector().IsOpen()
	}
	send := func(request diagnosis.Request) (expiresAt time.Duration) {
		m := d.group.GetMeter(d.epoch, request.Slot)
		state := getState(m)
		if state == nil {
			return l.mesh.Timer.Now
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

func (l *leader) handleDiagnosisResponse(
	u gateway.Uplink, response wire.DiagnosisResponse,
) (_ gateway.Disposition, isFresh bool) {
	isFresh = getState(u.Meter).FinishExchange(response.Sequence)
	if d := l.findDiagnosis(u.Neighborhood, u.Epoch); d != nil && d.HandleResponse(u.Slot, response) {
		return gateway.Accepted, isFresh
	}
	return gateway.Late, isFresh
}
