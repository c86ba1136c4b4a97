package relay

// As a head: answers to the fog, and notices where it may not know that it must ask.

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

const (
	// noticeTicks is the least delay of a notice.
	noticeTicks = 4
	// lateNoticeTicks replaces it for lateNoticeCount notices when a seal is near. More would collapse a slow mesh.
	lateNoticeTicks, lateNoticeCount = 1, 2
	// firstPollTicks is the time after a close by which the fog has begun to poll.
	firstPollTicks = 6
)

// headState is what the fog has asked for in one interval.
type headState struct {
	// The fog has confirmed fetchedCount entries with its cursor, and has been sent sentCount. It knows that the meter
	// holds announcedCount.
	fetchedCount, sentCount, announcedCount int
	// cursorOffset is the cursor of the first request, which counts the entries that the fog has fetched before a
	// restart. It is added to every index and length of the log that the fog is told.
	cursorOffset int
	// awaitsRequest means that a fog node that does not poll will ask again: for the rest, or after the burst.
	wasAsked, awaitsRequest bool

	// polledName is the meter's header in the last wire.Fetch, or the zero value if the fog does not poll it.
	polledName wire.Header
	// pollDelay is that of the last wire.Fetch. The fog has stopped polling if it has not asked again by pollDueAt.
	pollDelay, pollDueAt time.Duration

	// noticeAt and unaskedAt, which is that of sendUnaskedReport, are 0 while not scheduled.
	noticeAt, unaskedAt time.Duration
	// noticeCount is the number of notices since the last request. routedCount rotates through the replicas.
	noticeCount, routedCount int
}

func (h *headState) isPolled() bool { return h.polledName.Type != 0 }

// getSuccessor returns the state of interval. The fog starts with the heads of the interval before it.
func (h *headState) getSuccessor(host Host, interval uint32, isHead bool) headState {
	if !isHead || !h.wasAsked || h.polledName != host.MakeHeader(interval, wire.TypeFetch) {
		return headState{}
	}
	firstPollAt := getCloseTime(host, interval) + firstPollTicks*host.GetTiming().Tick()
	return headState{polledName: h.polledName, pollDelay: h.pollDelay, pollDueAt: firstPollAt + 2*h.pollDelay}
}

// startAnswer reports whether the meter is a head that answers request. Any other names its ancestor.
func (r *Relay) startAnswer(host Host, request wire.ReportRequest, answer *wire.Answer) bool {
	h := &r.head
	if request.RelayedCount == 0 || !r.selectInterval(host, request.Interval) {
		return false
	}
	if !h.wasAsked {
		h.cursorOffset = min(int(request.Cursor), wire.MaxEntryCount)
	}
	h.wasAsked, h.noticeCount, h.routedCount = true, 0, 0
	if r.isHead() {
		return true
	}
	if h.polledName = (wire.Header{}); len(answer.Reports) == 0 || r.Holds(host.GetOwnPayload(r.interval)) {
		answer.Parent = r.parent.headName // With an own report, it makes the fog ask that meter.
	}
	return false
}

// AddToAnswer adds a head's next reports to answer, or any other meter's ancestor. It returns the further answers.
func (r *Relay) AddToAnswer(host Host, request wire.ReportRequest, answer *wire.Answer) (further []wire.Answer) {
	if !r.startAnswer(host, request, answer) {
		return nil
	}
	h, count := &r.head, r.log.count()
	cursor := max(int(request.Cursor)-h.cursorOffset, r.parent.ackedCount)
	if h.announcedCount = count; count == len(answer.Reports) {
		cursor = count // It holds only its own report.
	}
	answer.TakesFetches = count > 0
	answer.HeldCount, answer.Cursor = uint16(h.cursorOffset+count), uint16(h.cursorOffset+cursor)
	entries := r.log.listFrom(cursor)
	entries = entries[:min(len(entries), int(request.RelayedCount), wire.MaxFetchCount)]
	h.awaitsRequest = r.awaitsRequest(host, cursor+len(entries))
	for index, chunk := range slices.Collect(slices.Chunk(entries, wire.MaxBundleCount)) {
		if index == 0 {
			answer.Relayed = makeFixedBundle(chunk)
			continue
		}
		further = append(further, wire.Answer{
			Interval: r.interval, HeldCount: answer.HeldCount, Relayed: makeFixedBundle(chunk),
			Cursor: answer.Cursor + uint16(index*wire.MaxBundleCount),
		})
	}
	return further
}

// AddToFetchAnswer is AddToAnswer for a wire.Fetch. A head that has lost its parent also sends what that has acked.
func (r *Relay) AddToFetchAnswer(host Host, fetch wire.Fetch, answer *wire.Answer) (further []wire.Answer) {
	if !r.startAnswer(host, fetch.ReportRequest, answer) {
		return nil
	}
	h := &r.head
	if r.HasAlternateParents() && host.HasUpgradedServers() { // Before an election the heads are too many to poll.
		h.polledName = host.MakeHeader(r.interval, wire.TypeFetch)
		h.pollDelay = time.Duration(fetch.PollDelay) * host.GetTiming().Tick()
		h.pollDueAt, h.noticeAt = host.GetTime()+2*h.pollDelay, 0
	}
	cursor := min(max(int(fetch.Cursor)-h.cursorOffset, 0), r.log.count())
	h.fetchedCount, h.announcedCount = cursor, r.log.count()
	entries := slices.Clone(r.log.listFrom(cursor))
	// Most heads without an election hold little more than their own report, and a second copy slows their round by 8%.
	var sentPayload []byte
	if len(answer.Reports) > 0 && answer.Reports[0].Interval == r.interval {
		sentPayload = answer.Reports[0].Payload
	}
	for index, e := range entries {
		if h.cursorOffset+cursor+index < int(fetch.NameEnd) || containsPayload(entries[index:index+1], sentPayload) {
			entries[index] = e.GetName()
		}
	}
	var bundles []*wire.Fetched
	for len(bundles) == 0 || len(entries) > 0 && len(bundles) < min(int(fetch.RelayedCount), wire.MaxFetchedBundles) {
		count := wire.CountPackable(entries)
		bundles = append(bundles, &wire.Fetched{
			HeldCount: uint16(h.cursorOffset + r.log.count()), Cursor: uint16(h.cursorOffset + cursor),
			ExpectsPolls: h.isPolled(), Entries: entries[:count],
		})
		entries, cursor = entries[count:], cursor+count
	}
	h.sentCount, h.awaitsRequest, answer.Fetched = cursor, r.awaitsRequest(host, cursor), bundles[0]
	for index, bundle := range bundles {
		if bundle.RemainingCount = uint8(len(bundles) - 1 - index); index > 0 {
			further = append(further, wire.Answer{Interval: r.interval, Fetched: bundle})
		}
	}
	return further
}

// awaitsRequest reports whether a fog node that does not poll asks again after an answer that ends at sentCount.
func (r *Relay) awaitsRequest(host Host, sentCount int) bool {
	return sentCount < r.log.count() || r.log.count() != 1 && r.getAge(host) < host.GetTiming().Burst()
}

// needsNotice reports whether the meter is a head with reports that the fog may never ask for.
func (r *Relay) needsNotice(host Host) bool {
	h, count := &r.head, r.log.count()
	switch {
	case !r.isSettledHead() || r.search.isActive && r.parent.isWorking():
		return false
	case h.isPolled():
		// The fog gives up a head of the last interval whose first answers are lost. And polls that stop early may have
		// come from a failed leader, whose successor knows neither the head nor its reports.
		mayBeForgotten := h.noticeCount == 0 && r.getAge(host) < host.GetTiming().Cutoff &&
			host.GetOwnPayload(r.interval) != nil
		return r.log.reportEnd > h.sentCount || r.log.reportEnd > 0 && (h.fetchedCount == 0 || mayBeForgotten)
	case h.awaitsRequest:
		return false
	case h.wasAsked:
		return r.log.reportEnd > max(h.announcedCount, r.parent.ackedCount)
	case !r.stackParent.IsValid():
		// Without an election all children of the border router are heads, and their notices would collide. The fog
		// finds them through the last interval, or through their children.
		return r.isClustering && count > 0
	case !r.HasAlternateParents(): // startRepair has sent a single report.
		return count > max(1, r.parent.ackedCount)
	}
	return count > 0
}

func (r *Relay) sendNotice(host Host) {
	h, now := &r.head, host.GetTime()
	if !r.needsNotice(host) {
		h.noticeAt = 0
		return
	}
	if h.noticeAt != 0 && now >= h.noticeAt {
		r.sendRouted(host)
		h.noticeAt, h.noticeCount = 0, h.noticeCount+1
	}
	if h.noticeAt == 0 {
		h.noticeAt = now + drawTicks(host, noticeTicks, r.getNoticeDoublingCount(host))
		if h.isPolled() && h.noticeCount == 0 {
			h.noticeAt = max(h.noticeAt, h.pollDueAt+drawTicks(host, noticeTicks, 0)+host.DrawJitter(2*h.pollDelay))
		} else if r.isUnknownToFog(host) {
			h.noticeAt = now + drawTicks(host, lateNoticeTicks, h.noticeCount)
		} else if r.isClustering && h.noticeCount == 0 { // In a mesh's first interval all heads send one.
			h.noticeAt += host.DrawJitter(noticeTicks * host.GetTiming().Tick())
		}
	}
	host.ScheduleWakeup(h.noticeAt)
}

// getNoticeDoublingCount limits the backoff of a head that no poll will reach, while a seal may still follow: one
// without alternate parents that the fog takes for drained, or a new one. Notices often collide with other answers.
func (r *Relay) getNoticeDoublingCount(host Host) int {
	h, age, timing := &r.head, r.getAge(host), host.GetTiming()
	isTakenForDrained := !r.HasAlternateParents() && h.wasAsked && age < timing.RetryLimit()
	isNew := r.isClustering && !h.wasAsked && !h.isPolled() && age < timing.Cutoff
	if isTakenForDrained || isNew {
		return min(h.noticeCount, 1)
	}
	return h.noticeCount
}

// isUnknownToFog reports whether the meter is a first-hop head that no poll has reached, from late in the burst on.
// A seal waits only for the heads that the fog knows.
func (r *Relay) isUnknownToFog(host Host) bool {
	return r.isClustering && !r.head.wasAsked && !r.head.isPolled() && r.head.noticeCount < lateNoticeCount &&
		r.getAge(host) >= host.GetTiming().Burst()*2/3
}

// sendUnaskedReport sends the report of a head that no request has reached. The fog may be asking at an old address,
// which the report replaces. See journal/bugs/collection/unnoticed-address-change.md.
func (r *Relay) sendUnaskedReport(host Host) {
	h := &r.head
	if h.wasAsked || r.parent.address.IsValid() || !r.Holds(host.GetOwnPayload(r.interval)) {
		return // A restarted head may have been asked.
	}
	timing := host.GetTiming()
	if h.unaskedAt == 0 {
		roundTime, isMeasured := host.GetRoundTime()
		if !isMeasured { // Key setup does not show how long the bundles take.
			roundTime = max(roundTime, timing.Cutoff)
		}
		// The seal of an older fog node does not wait for the later period.
		start, end := timing.HeadTimeout(roundTime, !r.HasAlternateParents() && host.HasUpgradedServers())
		h.unaskedAt = getCloseTime(host, r.interval) + start + host.DrawJitter(end-start)
	}
	if expireOrArmTimer(host, h.unaskedAt) {
		r.sendRouted(host)
		h.unaskedAt = host.GetTime() + drawTicks(host, noticeTicks, h.routedCount-1)
		host.ScheduleWakeup(h.unaskedAt)
	}
}

// sendRouted sends the meter's own report, if it has one, and the number of entries that it holds.
func (r *Relay) sendRouted(host Host) {
	h, answer := &r.head, wire.Answer{Interval: r.interval}
	if r.log.count() > 1 || h.wasAsked || !r.parent.address.IsValid() || r.HasAlternateParents() {
		answer.HeldCount = uint16(h.cursorOffset + r.log.count())
		answer.TakesFetches = answer.HeldCount > 0
	}
	if h.routedCount > 0 && !h.wasAsked && !r.stackParent.IsValid() { // The fog may be asking at an old address.
		answer.Time = host.GetWallTime()
	}
	if h.isPolled() { // The preferred replica has stopped polling, and any other passes the notice on.
		h.routedCount = max(h.routedCount, 1)
	}
	host.SendRouted(answer, h.routedCount)
	h.routedCount++
}
