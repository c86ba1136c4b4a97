package replica

import (
	"slices"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Invariant: a proposed set includes every usable report in the leader's store,
// and its aggregate is computed from those reports alone. No partial sum is
// stored or replicated, so a failover cannot count a report twice.

func (l *leader) isSealed(interval uint32) bool {
	c := l.findCollection(interval)
	return l.isFrozen(interval) || c != nil && c.sealed
}

// settleIntervals moves each closed interval toward its outcome, newest first,
// so that a backlog never delays the current total.
func (l *leader) settleIntervals() {
	if l.isViewActive() && l.state.AckHorizon+1 < l.node.openInterval && len(l.collections) > 0 {
		l.extendHorizon(l.node.openInterval)
	}
	for _, c := range slices.Backward(l.collections) {
		if l.node.getAge(c.interval) < l.node.timing.Deadline {
			l.node.activity.owesCurrentTotal = true
		}
		if l.isFrozen(c.interval) {
			if l.findRecovery(c.interval) == nil && len(l.requests) < maxFrozenLookups {
				l.requestFrozen(c.interval)
			}
			continue
		}
		l.aggregateReports(c)
		// Before activation, and while in doubt, an acked report may be missing.
		if !l.isViewActive() || l.isInDoubt(c.interval) || !l.isRosterKnown(c.interval) {
			continue
		}
		// A refused withholding is repeated only while it remains justified.
		reportCount := c.included.Count()
		if meetsFloor := reportCount >= c.requiredCount; meetsFloor &&
			(c.sealed || c.isComplete(l.node, reportCount)) || !meetsFloor && l.isAbandoned(c) {
			l.proposeFreeze(c)
		} else if c.enrolledCount-reportCount <= unbatchedReportCount ||
			l.node.getAge(c.interval) >= l.node.timing.Cutoff {
			l.node.activity.awaitsDatagram = true
		}
	}
}

// aggregateReports combines the reports that arrived since the last call, which
// leaves almost nothing to do at the cutoff.
func (l *leader) aggregateReports(c *collection) {
	reports, offsets := l.getReports(c), l.getOffsets(c.epoch)
	if c.aggregator == nil {
		c.aggregator = c.epoch.scheme.NewAggregator()
	}
	if c.examinedCount == reports.Count()+offsets.Count() {
		return
	}
	c.examinedCount = reports.Count() + offsets.Count()
	for slot := range reports.Slots().All() {
		if c.included.Contains(slot) || !c.epoch.roster.IsEnrolled(slot, c.interval) || !l.hasOffsets(c.epoch, slot) {
			continue
		}
		// A malformed report may have been acked, so it is included all the same.
		// Its mask is then missing, and the total is withheld as undecodable.
		c.included.Add(slot)
		if err := c.aggregator.Add(reports.Get(slot), offsets.Get(slot)); err != nil {
			l.logger.Warn("malformed report", "interval", c.interval, "meter", c.epoch.roster.Members[slot].ID, "error",
				err)
		}
	}
}

// proposeFreeze seals c, and asks the center to fix its included set. A repeated
// proposal may include more reports. Either can win, since both include every
// report that was acked before the seal.
func (l *leader) proposeFreeze(c *collection) {
	c.sealed = true
	key := operationKey{kind: operationFreeze, interval: c.interval}
	if !l.canRequest(key) {
		return
	}
	view, epoch, included := l.view.Number, uint32(c.epoch.roster.Epoch), slices.Clone(c.included)
	horizon := l.node.openInterval
	if included.Count() < c.requiredCount {
		withhold := &rpc.Withhold{
			View: view, Interval: c.interval, Epoch: epoch, Reported: included, AckHorizon: horizon,
		}
		l.request(key, &rpc.Operation{Kind: &rpc.Operation_Withhold{Withhold: withhold}})
		return
	}
	freeze := &rpc.Freeze{
		View: view, Interval: c.interval, Epoch: epoch, Included: included, Aggregate: c.aggregator.Bytes(),
		AckHorizon: horizon,
	}
	l.request(key, &rpc.Operation{Kind: &rpc.Operation_Freeze{Freeze: freeze}})
}

func (l *leader) requestFrozen(interval uint32) {
	l.request(operationKey{kind: operationGetFrozen, interval: interval}, &rpc.Operation{
		Kind: &rpc.Operation_GetFrozen{GetFrozen: &rpc.GetFrozen{Interval: interval}},
	})
}

func (l *leader) applyFrozen(frozen *rpc.Frozen) {
	if len(l.includedSets) >= maxCachedOutcomes {
		l.answerSealedAcks()
		clear(l.includedSets)
	}
	l.includedSets[frozen.Interval] = frozen.Included
	if !l.isSettled(frozen.Interval) && l.findRecovery(frozen.Interval) == nil {
		l.beginRecovery(frozen)
	}
}
