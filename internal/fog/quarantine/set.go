// Package quarantine connects the diagnoses of a leader's epochs to its totals, the meter link and the center. Package
// diagnosis finds the faulty meters, and this one applies and records the findings. It does no I/O.
package quarantine

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/fog/address"
	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/diagnosis"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/rostercache"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const nonceKeyLabel = "fogsum/v3/diagnosis-nonce-key"

// Set holds the diagnoses of one leader. It implements total.Quarantine.
type Set struct {
	mesh      *served.Mesh
	router    *address.Router
	diagnoses []*epochDiagnosis
}

// epochDiagnosis is the diagnosis of one epoch, and what has been applied of it.
type epochDiagnosis struct {
	*diagnosis.Session
	epoch *served.Epoch
	// excluded and revision are those that the open totals reflect.
	excluded slotset.Set
	revision int
	// state is the neighborhood's at the last call of DiscardSettled.
	state *rpc.GroupState
	// deferredAcks holds, by slot, the interval of a final ack that waits for a test.
	deferredAcks map[int]uint32
	// retainedCount is the number of reports of a settled interval that were last submitted.
	retainedCount int
	// exchangeTime is the airtime of one requested report, or 0 if the link has room. subjectCount is the number of
	// meters with a scheduled test, and isDeferred means that those tests would delay a collection.
	exchangeTime time.Duration
	subjectCount int
	isDeferred   bool
}

// NewSet returns a set without diagnoses.
func NewSet(mesh *served.Mesh, router *address.Router) *Set { return &Set{mesh: mesh, router: router} }

// IsEmpty reports whether no epoch has a diagnosis.
func (q *Set) IsEmpty() bool { return len(q.diagnoses) == 0 }

// IsActive reports whether some diagnosis is exchanging datagrams.
func (q *Set) IsActive() bool { return slices.ContainsFunc(q.diagnoses, (*epochDiagnosis).IsActive) }

// findDiagnosis returns nil for an epoch without any fault, as nearly all are.
func (q *Set) findDiagnosis(n *replica.Neighborhood, e *rostercache.Epoch) *epochDiagnosis {
	for _, d := range q.diagnoses {
		if d.epoch.Neighborhood == n && d.epoch.Latest.IsVersionOf(e) {
			return d
		}
	}
	return nil
}

// isCurrent reports whether the state of n has what the previous leader recorded.
func (q *Set) isCurrent(n *replica.Neighborhood) bool {
	return n.Config != nil && !q.mesh.Term.HasOldState(n)
}

// updateDiagnoses discards the diagnoses of dropped epochs. It starts one for each epoch that has a record at the
// center, or that has begun and whose predecessor has a finding.
func (q *Set) updateDiagnoses() {
	q.diagnoses = slices.DeleteFunc(q.diagnoses, func(d *epochDiagnosis) bool { return d.epoch.IsDropped() })
	var previous *epochDiagnosis
	for _, s := range q.mesh.Epochs {
		d := q.findDiagnosis(s.Neighborhood, s.Latest)
		if d == nil && q.isCurrent(s.Neighborhood) {
			record := s.Neighborhood.State.FindDiagnosis(s.Number)
			hasPredecessor := previous != nil && previous.epoch.Neighborhood == s.Neighborhood
			if record == nil && hasPredecessor && q.hasBegun(s) {
				record = previous.buildNextEpochRecord(s.Latest)
			}
			if record != nil {
				d = q.startDiagnosis(s, record)
			}
		}
		previous = d
	}
}

// hasBegun reports whether the first interval of s has closed.
func (q *Set) hasBegun(s *served.Epoch) bool {
	return s.Latest.Roster.FirstInterval < q.mesh.OpenInterval
}

// buildNextEpochRecord returns the first record of the next epoch, or nil if d has no finding.
func (d *epochDiagnosis) buildNextEpochRecord(next *rostercache.Epoch) *rpc.Diagnosis {
	return diagnosis.BuildNextRecord(d.GetRecord(), uint32(next.Roster.Epoch), func(slot int) int {
		if slot >= len(d.epoch.Latest.Roster.Members) {
			return -1 // The record is newer than this node's roster.
		}
		return next.FindSlot(d.epoch.Latest.Roster.Members[slot].Key)
	})
}

func (q *Set) ensureDiagnosis(s *served.Epoch) *epochDiagnosis {
	if d := q.findDiagnosis(s.Neighborhood, s.Latest); d != nil {
		return d
	}
	return q.startDiagnosis(s, &rpc.Diagnosis{Epoch: uint32(s.Number)})
}

func (q *Set) startDiagnosis(s *served.Epoch, record *rpc.Diagnosis) *epochDiagnosis {
	n, e := s.Neighborhood, s.Latest
	d := &epochDiagnosis{epoch: s, deferredAcks: map[int]uint32{}}
	d.Session = diagnosis.NewSession(diagnosis.Config{
		Scheme: e.Scheme, Threshold: e.Roster.Threshold, Committee: e.Roster.Committee,
		SlotCount: len(e.Roster.Members), NonceKey: keys.Secret(q.mesh.Keys.Key.Bytes()).DeriveKey(nonceKeyLabel, nil),
		RetryDelay: q.mesh.Timing.MaxBackoff(), FirstID: q.mesh.DrawSeed(uint64(n.Number), uint64(e.Roster.Epoch)),
		IsReachable: d.isReachable, IsSettled: func(interval uint32) bool { return n.State.IsSettled(interval) },
		PollTimeout: 2 * q.mesh.Timing.Deadline, HasNAT: q.mesh.HasNAT(),
		GetGrant: func(slot int) []byte {
			return d.epoch.Latest.Grants[slot*centerlink.GrantSize:][:centerlink.GrantSize]
		},
	}, record)
	q.diagnoses, s.HasDiagnosis = append(q.diagnoses, d), true
	d.submitStoredReports()
	q.updateAirtime(d)
	return d
}

func (d *epochDiagnosis) isReachable(slot int) bool {
	state := d.epoch.GetMember(slot).GetState()
	return state != nil && !state.IsCutOff() || d.isPollExpected(slot)
}

// Advance does whatever is due in each diagnosis, without using airtime.
func (q *Set) Advance() {
	q.updateDiagnoses()
	for _, d := range q.diagnoses {
		q.advanceDiagnosis(d)
	}
}

func (q *Set) advanceDiagnosis(d *epochDiagnosis) {
	if d.state != d.epoch.Neighborhood.State {
		d.state = d.epoch.Neighborhood.State
		d.DiscardSettled()
		d.DiscardEndedProbation(d.state.SettledBefore)
	}
	d.submitRetainedReports()
	q.updateAirtime(d)
	d.Advance(q.mesh.Timer.Now)
	for _, check := range d.ListChecks() {
		operationKey := centerclient.Key{Kind: centerclient.CheckDiagnostic, Subject: uint32(check.ID)}
		d.epoch.Neighborhood.Request(operationKey, func() *rpc.Operation {
			return &rpc.Operation{Kind: &rpc.Operation_CheckDiagnostic{CheckDiagnostic: check.CheckDiagnostic}}
		}, func(result *rpc.Result) {
			if result.Code == rpc.Code_CODE_OK {
				d.HandleCheck(check, result.IsZero)
			}
		})
	}
	q.shareProbation(d)
	q.applyQuarantine(d)
	d.queueDeferredAcks()
}

// Record sends the center the findings that it lacks. Call it last in a step, because sending changes the deadlines.
func (q *Set) Record() {
	for _, d := range q.diagnoses {
		q.recordDiagnosis(d)
		q.mesh.Timer.WakeBy(d.GetWakeTime())
	}
}

func (q *Set) recordDiagnosis(d *epochDiagnosis) {
	if !d.isRecorded() {
		operationKey := centerclient.Key{Kind: centerclient.SetDiagnosis, Subject: d.GetRecord().Epoch}
		d.epoch.Neighborhood.Request(operationKey, func() *rpc.Operation {
			request := &rpc.SetDiagnosis{Fence: q.mesh.Term.Fence, Diagnosis: proto.CloneOf(d.GetRecord())}
			return &rpc.Operation{Kind: &rpc.Operation_SetDiagnosis{SetDiagnosis: request}}
		}, func(*rpc.Result) {})
	}
}

func (d *epochDiagnosis) isRecorded() bool {
	return proto.Equal(d.GetRecord(), d.epoch.Neighborhood.State.FindDiagnosis(d.epoch.Latest.Roster.Epoch))
}
