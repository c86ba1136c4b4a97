package node

// Invariant: a proposed aggregate is computed from the reports of its set alone. No partial
// sum is stored or replicated, so a failover cannot count a report twice.

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/diagnosis"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

type totalID struct {
	neighborhood, interval uint32
}

// total is one neighborhood and interval without an outcome.
type total struct {
	*collection.Collection
	group    *group
	epoch    *epoch
	interval uint32
	// aggregator has combined exactly the reports of Collection.
	aggregator scheme.Aggregator
	// examinedCount is the number of stored reports and offsets that aggregator reflects.
	examinedCount int
	// sealMargin is the time that this total and the later ones need from their seals on.
	sealMargin time.Duration
	// isCollecting means that the last advance found nothing to do but to ask meters.
	isCollecting bool
	// isDelayAnnounced means that the meters have been told that the outcome is late.
	isDelayAnnounced bool
	// recovery is nil until the frozen set is known.
	recovery *activeRecovery
}

func (t *total) getID() totalID { return totalID{t.group.neighborhood, t.interval} }

func (t *total) getMeter(slot int) meter { return meter{t.group, t.epoch, slot} }

func (t *total) getReportKey() store.TableKey {
	return store.TableKey{Kind: store.KindReport, Epoch: t.epoch.roster.Epoch, Interval: t.interval}
}

func (l *leader) newTotal(g *group, e *epoch, interval uint32) *total {
	t := &total{group: g, epoch: e, interval: interval, aggregator: e.scheme.NewAggregator()}
	enrolled := e.roster.Enrolled(interval)
	t.Collection = collection.New(enrolled, e.roster.Limits.CountRequired(enrolled.Count()),
		func(slot int) collection.Reach {
			switch hasAddress := t.getMeter(slot).getStoredAddress().IsValid(); {
			case !hasAddress && l.scheduler.HasMulticast():
				return collection.ReachMulticast
			case !hasAddress:
				return collection.ReachNone
			case l.hasNAT:
				return collection.ReachRetry
			}
			return collection.ReachRequest
		})
	l.inheritAbsence(t)
	return t
}

// updateTotals lists the totals to work on: the newest interval first, and within an
// interval the neighborhoods in an order that rotates.
func (l *leader) updateTotals() {
	previous := l.totalsByID
	for _, t := range l.totals {
		if t.group.state.IsSettled(t.interval) {
			l.announce(t.group, t.interval, t.GetReported())
		}
	}
	l.totals, l.totalsByID, l.areTotalsStale = nil, map[totalID]*total{}, false
	groups, turns := l.mesh.groups, map[*total]int{}
	for index, g := range groups {
		for interval := range l.iterateUnsettled(g) {
			e, t := g.config.findEpochInForce(interval), previous[totalID{g.neighborhood, interval}]
			if t == nil || !t.epoch.hasSameMeters(e, interval) {
				t = l.newTotal(g, e, interval)
			}
			t.epoch, turns[t] = e, (index+int(interval%uint32(len(groups))))%len(groups)
			l.totals, l.totalsByID[t.getID()] = append(l.totals, t), t
		}
	}
	slices.SortFunc(l.totals, func(a, b *total) int {
		return cmp.Or(cmp.Compare(b.interval, a.interval), cmp.Compare(turns[a], turns[b]))
	})
	l.currentCount = len(l.totals)
	if index := slices.IndexFunc(l.totals, func(t *total) bool { return l.isBacklog(t.interval) }); index >= 0 {
		l.currentCount = index
	}
}

// isBacklog reports whether interval is overdue, and a later one has closed.
func (l *leader) isBacklog(interval uint32) bool {
	return interval+1 < l.openInterval && l.isOverdue(interval)
}

func (l *leader) isOverdue(interval uint32) bool {
	return l.node.now >= l.getCloseTime(interval)+l.timing.Deadline
}

// iterateUnsettled yields the closed intervals of g without an outcome, newest first, but
// only as much of the backlog as is worked on at once.
func (l *leader) iterateUnsettled(g *group) func(yield func(uint32) bool) {
	return func(yield func(uint32) bool) {
		if g.config == nil {
			return
		}
		// As a follower, this node has learned of outcomes only from its leader.
		oldest := max(g.GetSettledBefore(), g.config.epochs[0].roster.FirstInterval,
			l.openInterval-min(l.openInterval, deployment.RetainedIntervals))
		backlogCounts := map[bool]int{}
		end := l.openInterval
		if latest := g.config.getLatestEpoch().roster; latest.IsClosing() {
			end = min(end, latest.FirstInterval)
		}
		for ; end > oldest; end-- {
			interval := end - 1
			isFrozen := g.state.IsFrozen(interval)
			if g.state.IsSettled(interval) || backlogCounts[isFrozen] == maxBacklogTotals {
				continue
			}
			if l.isBacklog(interval) {
				backlogCounts[isFrozen]++
			}
			if !yield(interval) {
				return
			}
		}
	}
}

func (l *leader) updateConditions() {
	n, c := l.node, &l.conditions
	c.Timing, c.IsScheduled, c.LeaderSince = l.timing, l.isScheduled, l.since
	c.DistrustsUnicast = l.scheduler.HasMulticast() && n.now < l.addressesSettleAt
	c.UpSince, c.AnsweredAt = n.now-l.monitor.GetUptime(n.now), l.monitor.GetAnswerTime()
	c.IsLossless = !l.isScheduled && l.monitor.IsLossless()
	sealMargin := l.monitor.GetTimeout() + n.getCenterTimeout()
	var window time.Duration
	for index, t := range slices.Backward(l.totals) {
		window = max(window, t.group.config.route.Link.ContentionWindow)
		if index < l.currentCount && t.MeetsFloor() {
			sealMargin += l.scheduler.GetAirtime(l.estimateRecoveryCost(t.epoch))
		}
		t.sealMargin = sealMargin
	}
	replicaCount := len(l.mesh.state.Mesh.Replicas)
	c.RetryCycle = time.Duration(replicaCount) * (l.timing.MaxBackoff() + window<<deployment.MaxContentionDoublings)
	if window > 0 { // the meters then retry only while the radio is idle
		start, end := l.timing.IdlePeriod()
		c.RetryCycle = start + time.Duration(float64(c.RetryCycle)*float64(l.timing.Interval)/float64(end-start))
	}
}

// getConditions returns the conditions of t. They are valid until the next call.
func (l *leader) getConditions(t *total) *collection.Conditions {
	l.conditions.Now, l.conditions.CloseAt = l.node.now, l.getCloseTime(t.interval)
	l.conditions.SealMargin = t.sealMargin
	return &l.conditions
}

// advanceTotal moves t toward its outcome, without using airtime.
func (l *leader) advanceTotal(t *total) {
	n, g, conditions := l.node, t.group, l.getConditions(t)
	t.isCollecting = false
	l.aggregateStoredReports(t)
	if conditions.IsOverdue() {
		// The center may settle it without this node, as expired or from another replica's result.
		g.refreshState(l.timing.MaxBackoff())
		if !t.isDelayAnnounced && !l.isBacklog(t.interval) {
			t.isDelayAnnounced = true
			l.announce(g, t.interval, t.GetReported())
		}
	}
	if g.state.IsFrozen(t.interval) {
		l.advanceRecovery(t)
		return
	}
	if mergeAt := g.GetMergeTime(); mergeAt > n.now {
		n.wakeBy(mergeAt)
		return
	}
	feedback := t.Advance(conditions, l.monitor.GetLoss())
	if l.scheduler.Release(feedback.Unused); feedback.Yield > 0 && l.ownsChannel() {
		l.scheduler.SetYield(feedback.Yield, l.monitor.GetLoss())
	}
	conditions.MinSealMargin = l.scheduler.GetAirtime(l.estimateRecoveryCost(t.epoch) * 2 / 3)
	decision := t.Decide(conditions)
	_, hasMeterTime := l.meterClock.GetSampleTime()
	isDecided := decision == collection.SealComplete || hasMeterTime && (decision == collection.Seal ||
		decision == collection.Withhold && g.HasMergedMajority() &&
			l.getRouteAge(l.gateway) >= deployment.RouteDelayIntervals)
	if isDecided && l.hasCurrentDiagnoses(g) && !l.awaitsTests(t) {
		l.removeSuspects(t)
		l.proposeDecision(t)
	} else {
		t.isCollecting = true
	}
}

func (l *leader) getWakeTime(t *total) time.Duration {
	conditions, wakeAt := l.getConditions(t), never
	if !conditions.IsOverdue() {
		wakeAt = conditions.CloseAt + l.timing.Deadline
	}
	if t.recovery != nil {
		return min(wakeAt, t.recovery.GetWakeTime(l.node.now))
	} else if t.isCollecting {
		return min(wakeAt, t.GetWakeTime(conditions))
	}
	return wakeAt
}

// aggregateStoredReports combines the reports that were stored before t was opened, or
// that another replica has supplied.
func (l *leader) aggregateStoredReports(t *total) {
	reports, offsets := t.group.Records.Table(t.getReportKey()), t.group.getOffsets(t.epoch)
	if t.examinedCount == reports.Count()+offsets.Count() {
		return
	}
	t.examinedCount = reports.Count() + offsets.Count()
	for report := range l.iterateStoredReports(t) {
		if t.GetReported().Contains(report.Slot) {
			continue
		}
		if isIncluded, _ := l.aggregateReport(t, report.Slot, report.Payload, report.Offsets); isIncluded {
			t.AddStoredReport(report.Slot)
		}
	}
}

// iterateStoredReports yields the reports for t of the enrolled meters whose key setup is complete.
func (l *leader) iterateStoredReports(t *total) iter.Seq[diagnosis.Report] {
	return func(yield func(diagnosis.Report) bool) {
		reports, r := t.group.Records.Table(t.getReportKey()), t.epoch.roster
		for slot := range reports.Slots().All() {
			offsets := l.getOffsets(t.getMeter(slot))
			if r.IsEnrolled(slot, t.interval) && r.CanReport(slot) && len(offsets) == t.epoch.sizes.Offsets &&
				!yield(diagnosis.Report{
					Slot: slot, Interval: t.interval, Payload: reports.Get(slot), Offsets: offsets,
				}) {
				return
			}
		}
	}
}

// proposeDecision asks the center to freeze t, or to withhold it if it is below the floor. A
// repeated proposal may include more reports, and either may win.
func (l *leader) proposeDecision(t *total) {
	if !t.group.hasCurrentConfig() {
		return
	}
	t.group.request(operationKey{kind: operationDecide, subject: t.interval}, func() *rpc.Operation {
		epoch, reported := uint32(t.epoch.roster.Epoch), slices.Clone(t.GetReported())
		if !t.MeetsFloor() {
			withhold := &rpc.Withhold{Fence: l.fence, Interval: t.interval, Epoch: epoch, Reported: reported}
			return &rpc.Operation{Kind: &rpc.Operation_Withhold{Withhold: withhold}}
		}
		return &rpc.Operation{Kind: &rpc.Operation_Freeze{Freeze: &rpc.Freeze{
			Fence: l.fence, Interval: t.interval, Epoch: epoch, Included: reported, Aggregate: t.aggregator.Bytes(),
		}}}
	}, func(result *rpc.Result) { l.applyFrozen(t.getID(), result.Frozen) })
}

func (l *leader) requestFrozen(g *group, interval uint32) {
	if len(g.operations.retryAt) >= maxFrozenLookups {
		return
	}
	g.request(operationKey{kind: operationGetFrozen, subject: interval}, func() *rpc.Operation {
		return &rpc.Operation{Kind: &rpc.Operation_GetFrozen{GetFrozen: &rpc.GetFrozen{Interval: interval}}}
	}, func(result *rpc.Result) {
		// Acks cannot come from the frozen set, because a frozen total may still be withheld.
		switch id := (totalID{g.neighborhood, interval}); {
		case !result.State.IsSettled(interval):
			l.applyFrozen(id, result.Frozen)
		case result.Frozen != nil || result.Code == rpc.Code_CODE_NOT_FOUND:
			l.storeOutcome(id, outcome{included: result.Frozen.GetIncluded(), isHeld: result.Frozen == nil})
		}
	})
}

// applyFrozen starts the recovery of the set that the center has committed. frozen may be nil.
func (l *leader) applyFrozen(id totalID, frozen *rpc.Frozen) {
	if t := l.totalsByID[id]; t != nil && t.recovery == nil && len(frozen.GetAggregate()) > 0 {
		t.recovery = l.newRecovery(t, frozen)
	}
}
