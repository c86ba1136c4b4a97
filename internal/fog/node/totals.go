package node

// Invariant: a proposed aggregate is computed from the reports of its set alone. No partial
// sum is stored or replicated, so a failover cannot count a report twice.

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/diagnosis"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/rostercache"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

type totalID struct {
	neighborhood, interval uint32
}

// total is one neighborhood and interval without a final outcome.
type total struct {
	*collection.Total
	group    *replica.Neighborhood
	epoch    *rostercache.Epoch
	interval uint32
	// aggregator has combined exactly the reports of Total. It is nil while the total is
	// backlog and below its floor.
	aggregator scheme.Aggregator
	// volatile holds the reports if the store has no room. They get no receipt, and are
	// requested again if the total becomes backlog.
	volatile *store.Group
	// directSlots holds the slots whose report has reached this leader without another replica.
	directSlots slotset.Set
	// examinedCount is the number of stored reports and offsets that Total reflects.
	examinedCount int
	// isDelayAnnounced means that the meters have been told that the outcome is late.
	isDelayAnnounced bool
	// hasNeededSuspects means that the floor has depended on reports whose tests were running.
	hasNeededSuspects bool
	// recovery is nil until the frozen set is known.
	recovery *activeRecovery
}

func (t *total) getMeter(slot int) replica.Meter { return t.group.GetMeter(t.epoch, slot) }

func (t *total) isRecovering() bool { return t.recovery != nil }

func (t *total) getReports() *store.Table {
	return cmp.Or(t.volatile, t.group.Records).Table(t.epoch.GetReportKey(t.interval))
}

func (l *leader) newTotal(s *servedEpoch, interval uint32) *total {
	r := s.epoch.Roster
	enrolled := r.Enrolled(interval)
	t := &total{
		Total: s.NewTotal(interval, enrolled, r.Limits.CountRequired(enrolled.Count())),
		group: s.group, epoch: s.epoch, interval: interval,
	}
	if !l.collection.IsBacklog(interval) {
		t.aggregator = s.epoch.Scheme.NewAggregator()
	}
	return t
}

// reserveMemory reports whether there is room for a report of interval, whose total t may be nil. A current
// total always has room: it becomes volatile if the store is full at its first report.
func (s *servedEpoch) reserveMemory(t *total, interval uint32) bool {
	if t != nil && t.volatile != nil || s.CanStore(interval) {
		return true
	}
	if t == nil || s.leader.collection.IsBacklog(interval) {
		return false
	}
	t.volatile = store.NewState().Group(0)
	return true
}

// storeVolatileReports moves the reports of t to the store once a merge has created their table there.
func (t *total) storeVolatileReports() {
	key := t.epoch.GetReportKey(t.interval)
	if t.volatile == nil || t.group.Records.Table(key) == nil {
		return
	}
	reports := t.volatile.Table(key)
	for slot := range reports.Slots().All() {
		t.group.StoreRecord(store.Record{TableKey: key, Slot: slot, Value: reports.Get(slot)})
	}
	t.volatile, t.examinedCount = nil, 0
}

// advanceTotals moves the totals toward their outcomes, without using airtime.
func (l *leader) advanceTotals() {
	if l.startScan(&l.currentScannedAt, l.currentCount) {
		for _, t := range l.totals[:l.currentCount] {
			l.advanceTotal(t)
		}
	}
	if backlog := l.totals[l.currentCount:]; l.startScan(&l.backlogScannedAt, len(backlog)) {
		l.advanceBacklog(backlog)
	}
	l.totals = slices.DeleteFunc(l.totals, func(t *total) bool { return t.GetState() == collection.Suspended })
	l.countCurrentTotals()
}

// startScan reports whether to advance totalCount totals in this step, and then sets scannedAt. If each step
// visited a long list, a backlog would slow the steps that drain it.
func (l *leader) startScan(scannedAt *time.Duration, totalCount int) bool {
	if dueAt := *scannedAt + time.Duration(totalCount-maxStepTotals)*scanDelayPerTotal; l.mesh.Timer.Now < dueAt {
		l.mesh.Timer.WakeBy(dueAt)
		return false
	}
	*scannedAt = l.mesh.Timer.Now
	return true
}

func (l *leader) advanceTotal(t *total) {
	n, g := l.node, t.group
	l.addStoredReports(t)
	if !l.collection.IsOverdue(t.interval) {
		n.host.Timer.WakeBy(t.GetCloseTime() + l.timing.Deadline)
	} else {
		// The center may settle it without this node, as expired or from another replica's result.
		g.RefreshState(l.timing.MaxBackoff())
		if !t.isDelayAnnounced && !l.collection.IsOverdue(t.interval+1) {
			t.isDelayAnnounced = true
			getServed(t.epoch).announce(t.interval, t.GetReported())
		}
	}
	if t.GetState() == collection.Frozen {
		l.advanceRecovery(t)
		return
	}
	if mergeAt := g.GetMergeTime(); mergeAt > n.host.Timer.Now {
		n.host.Timer.WakeBy(mergeAt)
		return
	}
	if t.aggregator == nil && t.MeetsFloor() {
		l.aggregateAgain(t)
	}
	n.host.Timer.WakeBy(t.Advance())
	switch {
	case t.GetState() == collection.Suspended:
		t.aggregator = nil
	case !g.HasCurrentConfig() || !l.hasCurrentDiagnoses(g):
	case t.NeedsCount():
		l.proposeCount(t, nil)
	case t.GetState() == collection.Sealed && !l.awaitsTests(t):
		if !l.restrictToFrozen(t) {
			l.removeSuspects(t)
		}
		l.proposeFreeze(t)
	case t.GetState() == collection.Sealed && t.hasNeededSuspects && !t.IsCountedBelowFloor():
		l.proposeCountWithoutSuspects(t)
	}
}

// addStoredReports adds the reports that were stored before t was opened, or that another replica has supplied.
func (l *leader) addStoredReports(t *total) {
	t.storeVolatileReports()
	count := t.getReports().Count() + t.group.GetTable(t.epoch.GetTableKey(store.KindOffsets)).Count()
	if t.examinedCount == count {
		return
	}
	t.examinedCount = count
	for report := range l.iterateStoredReports(t) {
		if t.GetReported().Contains(report.Slot) {
			continue
		}
		if isIncluded, _ := l.aggregateReport(t, report.Slot, report.Payload, report.Offsets); isIncluded {
			t.AddStoredReport(report.Slot)
		} else {
			t.RemoveReports(slotset.New(report.Slot))
		}
	}
}

// iterateStoredReports yields the reports for t of the enrolled meters whose key setup is complete.
func (l *leader) iterateStoredReports(t *total) iter.Seq[diagnosis.Report] {
	return func(yield func(diagnosis.Report) bool) {
		reports, r := t.getReports(), t.epoch.Roster
		for slot := range reports.Slots().All() {
			offsets := t.getMeter(slot).GetOffsets()
			if r.IsEnrolled(slot, t.interval) && r.CanReport(slot) && len(offsets) == t.epoch.Sizes.Offsets &&
				!yield(diagnosis.Report{
					Slot: slot, Interval: t.interval, Payload: reports.Get(slot), Offsets: offsets,
				}) {
				return
			}
		}
	}
}

// proposeCount tells the center that t is below its floor without the slots of omitted, which decides nothing.
func (l *leader) proposeCount(t *total, omitted slotset.Set) {
	if t.group.CountOperations() >= maxBacklogTotals && l.collection.IsBacklog(t.interval) {
		return
	}
	reported := t.GetReported().Subtract(omitted)
	t.group.Request(l.makeTotalKey(centerclient.Count, t.interval), func() *rpc.Operation {
		return &rpc.Operation{Kind: &rpc.Operation_Count{Count: &rpc.Count{
			Fence: l.term.Fence, Interval: t.interval, Epoch: uint32(t.epoch.Roster.Epoch), Reported: reported,
		}}}
	}, func(result *rpc.Result) {
		if result.Code == rpc.Code_CODE_OK {
			t.SetCounted(reported.Count())
		}
	})
}

// proposeFreeze asks the center to freeze t. A repeated proposal may include more reports, and either may win.
func (l *leader) proposeFreeze(t *total) {
	t.group.Request(l.makeTotalKey(centerclient.Freeze, t.interval), func() *rpc.Operation {
		return &rpc.Operation{Kind: &rpc.Operation_Freeze{Freeze: &rpc.Freeze{
			Fence: l.term.Fence, Interval: t.interval, Epoch: uint32(t.epoch.Roster.Epoch),
			Included: slices.Clone(t.GetReported()), Aggregate: t.aggregator.Bytes(),
		}}}
	}, func(result *rpc.Result) { l.applyFrozen(t, result.Frozen) })
}

func (l *leader) requestFrozen(g *replica.Neighborhood, interval uint32, handle func(*rpc.Result)) {
	if g.CountOperations() >= 2*maxBacklogTotals {
		return
	}
	g.Request(l.makeTotalKey(centerclient.GetFrozen, interval), func() *rpc.Operation {
		return &rpc.Operation{Kind: &rpc.Operation_GetFrozen{GetFrozen: &rpc.GetFrozen{Interval: interval}}}
	}, handle)
}

// applyFrozen starts the recovery of the set that the center has committed. frozen may be nil.
func (l *leader) applyFrozen(t *total, frozen *rpc.Frozen) {
	if t.recovery == nil && len(frozen.GetAggregate()) > 0 {
		t.Freeze()
		t.recovery = l.newRecovery(t, frozen)
		t.group.StoreFrozenSet(frozen)
	}
}
