package node

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/rostercache"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

type totalID struct {
	neighborhood, interval uint32
}

// findEpochTotal returns the total of interval in e, or nil.
func findEpochTotal(e *rostercache.Epoch, interval uint32) *total.Total {
	if t := getServed(e).FindTotal(interval); t != nil {
		return t.Total
	}
	return nil
}

// reserveMemory reports whether there is room for a report of interval, whose total t may be nil. A current
// total always has room: it becomes volatile if the store is full at its first report.
func (s *servedEpoch) reserveMemory(t *total.Total, interval uint32) bool {
	if t != nil && t.IsVolatile() || s.CanStore(interval) {
		return true
	}
	if t == nil || s.leader.collection.IsBacklog(interval) {
		return false
	}
	t.MakeVolatile()
	return true
}

// advanceTotals moves the totals toward their outcomes, without using airtime.
func (l *leader) advanceTotals() {
	if l.startScan(&l.currentScannedAt, len(l.totals.GetCurrent())) {
		for _, t := range l.totals.GetCurrent() {
			l.advanceTotal(t)
		}
	}
	if backlog := l.totals.GetBacklog(); l.startScan(&l.backlogScannedAt, len(backlog)) {
		l.advanceBacklog(backlog)
	}
	l.totals.DeleteSuspended()
	l.totals.CountCurrent()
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

func (l *leader) advanceTotal(t *total.Total) {
	g := t.Neighborhood
	t.LoadStoredReports()
	if l.collection.IsOverdue(t.Interval) {
		// The center may settle t without this node, as expired or from another replica's result.
		g.RefreshState(l.timing.MaxBackoff())
		if !l.collection.IsOverdue(t.Interval+1) && t.MarkDelayAnnounced() {
			getServed(t.Epoch).announce(t.Interval, t.GetReported())
		}
	}
	l.applyResult(t, t.Advance(total.Prerequisites{MergeAt: g.GetMergeTime(), HasCurrentConfig: g.HasCurrentConfig()}))
}

// applyResult carries out the result of an advance of t.
func (l *leader) applyResult(t *total.Total, result total.Result) {
	l.mesh.Timer.WakeBy(result.WakeAt)
	if result.SealReason.IsSeal() {
		l.node.stats.Seals[result.SealReason]++
	}
	switch result.Action {
	case total.ActionCount:
		l.proposeCount(t, result.Counted)
	case total.ActionFreeze:
		l.proposeFreeze(t)
	case total.ActionReadFrozenSet:
		l.requestFrozen(t.Neighborhood, t.Interval, func(result *rpc.Result) { t.StartRecovery(result.Frozen) })
	case total.ActionPublish:
		l.submitAttempt(t, result.Attempt)
	case total.ActionNone:
	}
}

// proposeCount tells the center that the slots of reported have a report for t.
func (l *leader) proposeCount(t *total.Total, reported slotset.Set) {
	if t.Neighborhood.CountOperations() >= maxBacklogTotals && l.collection.IsBacklog(t.Interval) {
		return
	}
	t.Neighborhood.Request(l.makeTotalKey(centerclient.Count, t.Interval), func() *rpc.Operation {
		return &rpc.Operation{Kind: &rpc.Operation_Count{Count: &rpc.Count{
			Fence: l.term.Fence, Interval: t.Interval, Epoch: uint32(t.Epoch.Roster.Epoch), Reported: reported,
		}}}
	}, func(result *rpc.Result) {
		if result.Code == rpc.Code_CODE_OK {
			t.HandleCount(reported.Count())
		}
	})
}

// proposeFreeze asks the center to freeze t. A repeated proposal may include more reports, and either may win.
func (l *leader) proposeFreeze(t *total.Total) {
	t.Neighborhood.Request(l.makeTotalKey(centerclient.Freeze, t.Interval), func() *rpc.Operation {
		return &rpc.Operation{Kind: &rpc.Operation_Freeze{Freeze: &rpc.Freeze{
			Fence: l.term.Fence, Interval: t.Interval, Epoch: uint32(t.Epoch.Roster.Epoch),
			Included: slices.Clone(t.GetReported()), Aggregate: t.GetAggregate(),
		}}}
	}, func(result *rpc.Result) { t.StartRecovery(result.Frozen) })
}

func (l *leader) requestFrozen(g *replica.Neighborhood, interval uint32, handle func(*rpc.Result)) {
	if g.CountOperations() >= 2*maxBacklogTotals {
		return
	}
	g.Request(l.makeTotalKey(centerclient.GetFrozen, interval), func() *rpc.Operation {
		return &rpc.Operation{Kind: &rpc.Operation_GetFrozen{GetFrozen: &rpc.GetFrozen{Interval: interval}}}
	}, handle)
}
