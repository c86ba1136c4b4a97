package leadership

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// ShortfallLister returns the totals of the last interval that had closed by closedBy, if they lack meters.
type ShortfallLister func(closedBy time.Duration) []*rpc.Shortfall

// reporter tells the unreachable replicas, through the center, that this leader is available and which meters it lacks.
type reporter struct {
	mesh           *replica.Mesh
	listShortfalls ShortfallLister
	// heard is from before the term. Those meters reach this node, and may be slow to send their reports again.
	heard heardMeters
	// servingSince is the start of the term, or the end of the last outage of the center in it.
	servingSince time.Duration
	// unreachable lists the replicas for which the leader reports. It is empty during an outage of the center.
	unreachable []uint32
	shortfalls  []*rpc.Shortfall
	// measureAt is the time of the next update of shortfalls.
	measureAt time.Duration
}

// updateReport polls the center when the shortfalls change, and when a replica becomes unreachable, which then expects
// a report. Otherwise the report travels with the usual exchanges.
func (r *reporter) updateReport() {
	m := r.mesh
	if m.Center.IsUnreachable() {
		r.servingSince, r.unreachable, r.shortfalls = m.Timer.Now, nil, nil
		return
	}
	for _, p := range m.Replicas {
		if index := slices.Index(r.unreachable, p.Node); index < 0 && !p.IsReachable() {
			r.unreachable = append(r.unreachable, p.Node)
			m.Center.RequestPoll()
		} else if index >= 0 && p.IsReachable() {
			r.unreachable = slices.Delete(r.unreachable, index, index+1)
		}
	}
	if len(r.unreachable) == 0 {
		r.shortfalls = nil
	} else if !m.Timer.WaitUntil(r.measureAt) {
		shortfalls := r.measureShortfalls()
		if !slices.EqualFunc(shortfalls, r.shortfalls, func(a, b *rpc.Shortfall) bool { return proto.Equal(a, b) }) {
			m.Center.RequestPoll()
		}
		r.shortfalls, r.measureAt = shortfalls, m.Timer.Now+m.Timing.Cutoff/8
		m.Timer.WakeBy(r.measureAt)
	}
}

// measureShortfalls judges a total once this leader has had as long for it as any has until its first count.
func (r *reporter) measureShortfalls() []*rpc.Shortfall {
	closedBy := r.mesh.Timer.Now - (r.mesh.Timing.Cutoff+r.mesh.Timing.Deadline)/2
	if closedBy < r.servingSince {
		return nil
	}
	return slices.DeleteFunc(r.listShortfalls(closedBy), func(s *rpc.Shortfall) bool {
		missing, closeTime := slotset.Set(s.MissingSlots), getCloseTime(r.mesh, s.Interval)
		for slot := range missing.All() {
			if s.RequiredCount > 0 && r.heard.isHeard(s, slot, closeTime) {
				missing.Remove(slot)
				s.RequiredCount--
			}
		}
		return s.RequiredCount == 0
	})
}

// ListShortfalls returns those of the current report.
func (r *reporter) ListShortfalls() []*rpc.Shortfall { return r.shortfalls }

// AddReport adds the current report to request, if a replica is unreachable.
func (r *reporter) AddReport(request *rpc.ExchangeRequest) {
	if len(r.unreachable) > 0 {
		request.LeaderReports = append(request.LeaderReports, &rpc.LeaderReport{
			Mesh: r.mesh.Number, Fence: r.mesh.State.Fence, SentMs: uint64(r.mesh.Timer.Now.Milliseconds()),
			Shortfalls: r.shortfalls,
		})
	}
}
