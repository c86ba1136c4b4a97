package metersync

// A route notice makes a meter sync that would otherwise do so too late, or never.
// Behind a NAT it can only be a reply.

import (
	"fmt"
	"time"

	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// routeNotices limits the route notices of one epoch.
type routeNotices struct {
	// periods holds, by slot, the period of the last call of NotifySilentMeter that queued one.
	periods map[int]noticePeriod
	// resetAnnouncedAt is the time at which AnnounceReset last queued them.
	resetAnnouncedAt time.Duration
}

// urgentNoticeCount is the number of notices per interval for which totals wait, if mayAllLackRoute.
const urgentNoticeCount = 16

// noticePeriod is an interval, or one of its urgentNoticeCount parts.
type noticePeriod struct {
	interval uint32
	part     time.Duration
}

// unansweredRequestCount is the number of timeouts after which a meter gets a notice, if mayAllLackRoute.
const unansweredRequestCount = 2

// mayAllLackRoute reports whether a total is unsettled for which the meters may know no reachable replica.
func mayAllLackRoute(m served.Meter) bool {
	since, _ := m.Neighborhood.GetUnknownSince()
	return since > 0 && m.Neighborhood.GetSettledBefore() < since+deployment.RouteDelayIntervals
}

// NotifySilentMeter sends one notice per noticePeriod to a meter whose replicas may all have been replaced or lost.
// It can then verify the signed route, but no request. It follows each direct request for a report or a share.
// See journal/bugs/roster-delivery/k3-dark-meter-stays-missing.md.
func (q *Queue) NotifySilentMeter(m served.Meter) {
	// Such a meter can still relay its reports, which keeps it from becoming unresponsive, but ends no timeout.
	isUrgent := mayAllLackRoute(m)
	if state := m.GetState(); !state.HasNeverAnswered() &&
		(!isUrgent || state.GetTimeoutCount() < unansweredRequestCount) {
		return
	}
	notices := q.routes.Get(m.Served)
	if notices.periods == nil {
		notices.periods = map[int]noticePeriod{}
	}
	period := noticePeriod{interval: q.mesh.OpenInterval}
	since, _ := m.Neighborhood.GetUnknownSince()
	if isUrgent && period.interval < since+deployment.RouteDelayIntervals {
		period.part = q.mesh.Timer.Now / (q.mesh.Timing.Interval / urgentNoticeCount)
	}
	if notices.periods[m.Slot] != period {
		notices.periods[m.Slot] = period
		// The meter may have installed only the oldest roster, and then knows no later key of the center.
		config := m.Neighborhood.Config
		q.queueRouteNotices(m, config.SyncServer.ListRouteNotices(config.Epochs[0].Roster.Center.Serial))
	}
}

// AnnounceReset keeps the meters of s from encrypting their next reading under an epoch that has just been revoked.
// Until the next close it repeats the notice to those that have not synced, each time after half of the time left.
func (q *Queue) AnnounceReset(s *served.Epoch) {
	resetAt := s.Neighborhood.Config.ResetAt
	if resetAt == 0 || q.mesh.Timer.Now >= resetAt+q.mesh.Timing.Interval || !s.IsInForce(q.mesh.OpenInterval) {
		return
	}
	notices := q.routes.Get(s)
	closeAt := q.mesh.Collection.GetCloseTime(q.mesh.Timing.IntervalAt(q.mesh.Origin.Add(resetAt)))
	getDueTime := func() time.Duration {
		return notices.resetAnnouncedAt + max((closeAt-notices.resetAnnouncedAt)/2, q.mesh.Timing.RadioTimeout())
	}
	if resetAt > notices.resetAnnouncedAt || getDueTime() <= q.mesh.Timer.Now && q.mesh.Timer.Now < closeAt {
		notices.resetAnnouncedAt = q.mesh.Timer.Now
		latest := s.Neighborhood.Config.SyncServer.ListRouteNotices(s.Neighborhood.Config.Route.KeySerial)
		for slot := range s.Latest.Roster.Members {
			if !q.hasSyncedSince(s.GetMember(slot), resetAt) {
				q.queueRouteNotices(s.GetMember(slot), latest)
			}
		}
	}
	if dueAt := getDueTime(); q.mesh.Timer.Now < dueAt && dueAt < closeAt {
		q.mesh.Timer.WakeBy(dueAt)
	}
}

// hasSyncedSince reports whether m has had a sync reply after since, in this interval.
func (q *Queue) hasSyncedSince(m served.Meter, since time.Duration) bool {
	for alias := range m.Meter.IterateAliases {
		if q.servedAt[alias.GetID()] > since {
			return true
		}
	}
	return false
}

func (q *Queue) queueRouteNotices(m served.Meter, notices [][]byte) {
	state := m.GetState()
	if len(notices) == 0 || q.mesh.HasNAT() || !state.IsReachable() {
		return
	}
	sendNotices := func() {
		for _, notice := range notices {
			q.router.Send(m.Served.GetMember(m.Slot), wire.TypeSyncReply, notice)
		}
	}
	// The collector's queues wait for answers, which may need these notices.
	if state.GetCollector().IsSilent() || mayAllLackRoute(m) {
		sendNotices()
		return
	}
	state.GetCollector().Setup.Add(fmt.Sprint("route", state.GetID()), func() {
		sendNotices()
		for _, notice := range notices {
			state.AddOneWay(wire.Overhead + len(notice))
		}
	})
}
