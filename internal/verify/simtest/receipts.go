package simtest

// A receipt is checked twice. When it is sent, a majority of the disks must hold the
// report. When a leader proposes a freeze, that must include the report if the leader
// can reach one of those disks.

import (
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// proposal is a Freeze that a fog node has sent.
type proposal struct {
	fence  uint64
	meters []*meterNode
	// omission describes a receipted report that the proposal should have included, or is "".
	omission string
}

func (s *simulation) observeReceipt(m *meterNode, id totalID) {
	r := m.readings[id.interval]
	if r.receiptedAt != 0 || s.history.totals[id] != nil {
		return
	}
	if r.receiptedAt, r.receiptFence = s.now, s.findMesh(id.neighborhood).Fence; s.SkipsReceiptChecks {
		return
	}
	s.counts["receipts_checked"]++
	header, _, err := wire.ParseHeader(r.report)
	requireNoError(err)
	key, lostCount := store.TableKey{Kind: store.KindReport, Epoch: header.Epoch, Interval: id.interval}, 0
	for _, f := range s.fogs {
		if f.readDurableState().Group(id.neighborhood).Table(key).Slots().Contains(int(header.Slot)) {
			r.holders = append(r.holders, f)
		} else if f.hasLostDataSince(r.recordedAt) {
			lostCount++
		}
	}
	if 2*(len(r.holders)+lostCount) <= s.ReplicaCount {
		s.failf(DurableReceipts, "%s: %s gets a receipt for a report on %d of %d disks",
			id, m.name, len(r.holders), s.ReplicaCount)
	}
	if s.now < s.getHealTime() && drawChance(s.random, s.DarkAfterReceiptPercent) {
		s.applyFault(MeterDark, &m.process, min(s.Timing.Interval, s.getHealTime()-s.now))
	}
}

func (f *fogNode) readDurableState() *store.State {
	_, state, err := store.Open(cloneSyncedData(f.disk.MemFS), dataDirectory, f.name)
	requireNoError(err)
	return state
}

func (f *fogNode) hasLostDataSince(since time.Duration) bool {
	return f.disk.damagedAt >= since || f.wasReplaced
}

func (s *simulation) observeProposal(leader *fogNode, id totalID, fence uint64, slots slotset.Set) {
	p := proposal{fence: fence}
	// The proposal may be for a roster that a later one has replaced.
	for slot := range slots.All() {
		if slot < len(s.history.findRoster(id).Members) {
			p.meters = append(p.meters, s.history.findMeter(id, slot))
		}
	}
	for _, m := range s.history.listEnrolledMeters(id) {
		r := m.readings[id.interval]
		if r == nil || slices.Contains(p.meters, m) || s.hasFaultyParticipant() {
			continue
		}
		// A leader can receipt a late report while its own proposal waits to be sent.
		if r.receiptFence == fence &&
			r.receiptedAt > s.getCloseTime(id.interval)+s.Timing.Cutoff-s.getClockTolerance() {
			continue
		}
		for _, holder := range r.holders {
			if !holder.hasLostDataSince(r.receiptedAt) && s.areConnected(leader, holder) {
				p.omission = fmt.Sprintf("%s omits the receipted report of %s, which %s holds",
					leader.name, m.name, holder.name)
			}
		}
	}
	s.history.proposals[id] = append(s.history.proposals[id], p)
}

// areConnected reports whether two fog nodes have had enough time without a fault to merge their records.
func (s *simulation) areConnected(a, b *fogNode) bool {
	endedAt := max(a.unavailableUntil, b.unavailableUntil, a.suspiciousUntil,
		s.network.partitionedUntil[a.endpoint][b.endpoint], s.network.partitionedUntil[b.endpoint][a.endpoint])
	reconnectTime := max(time.Second, s.Timing.Interval/30) + 8*(s.Backhaul.BaseDelay+s.Backhaul.MaxDelay)
	return a == b || endedAt < s.now-reconnectTime && s.Backhaul == s.Backhaul.removeImpairments()
}

// checkProposal requires that the freeze of t comes from a valid proposal. fences holds
// the fence of its mesh before and after the log entry.
func (pc *promiseChecker) checkProposal(t *total, fences ...uint64) {
	s := pc.sim
	problem := fmt.Sprintf("no leader with a fence in %v proposed that set", fences)
	for _, p := range s.history.proposals[t.totalID] {
		if slices.Equal(p.meters, t.meters) && slices.Contains(fences, p.fence) && problem != "" {
			problem = p.omission
		}
	}
	if problem != "" {
		s.failf(DurableReceipts, "%s: %s", t, problem)
	}
	for _, m := range s.history.listEnrolledMeters(t.totalID) {
		if r := m.readings[t.interval]; r != nil && r.receiptedAt != 0 && !slices.Contains(t.meters, m) {
			s.counts["receipted_reports_excluded"]++
		}
	}
}
