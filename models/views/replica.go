package views

// addMemberSteps adds what every replica does, the leader included.
func (e *expansion) addMemberSteps(index int) {
	r := &e.from.replicas[index]
	if r.disk.reports != r.memory {
		e.addStep("fsync", index, int(r.adoptedView)).replicas[index].disk.reports = r.memory
	}
	for number := range int(e.from.center.currentView) + 1 {
		switch {
		case !r.liveIn.contains(number):
		case number > int(r.adoptedView):
			// After a stale read or a delayed Sync, the view may be fenced already.
			next := e.addStep("adopt the view and send SyncReply", index, number)
			next.replicas[index].adoptedView = uint8(number)
			next.replicas[index].replied |= 1 << number
			next.views[number].replies.reports |= r.memory
			next.views[number].replies.markers |= r.disk.markers
		case number == int(r.adoptedView):
			e.addReplicationSteps(index, number)
			e.addMarkerWrite(index, number)
		case e.Weakening == ConfirmInOlderView:
			e.addReplicationSteps(index, number)
		}
	}
}

func (e *expansion) addReplicationSteps(index, number int) {
	r, v := &e.from.replicas[index], &e.from.views[number]
	for interval := range e.IntervalCount {
		if report := intervalSet(1 << interval); report&v.appended&^r.memory != 0 {
			e.addStep("receive Append", index, number).replicas[index].memory |= report
		}
	}
}

// sendConfirms completes each step. Confirming at once loses no behavior,
// because the leader may delay its ack indefinitely.
func (m *Model) sendConfirms(s *state) {
	for index := range m.ReplicaCount {
		r := &s.replicas[index]
		durable := r.disk.reports
		if m.Weakening == ConfirmBeforeFsync {
			durable = r.memory
		}
		for number := range int(r.adoptedView) + 1 {
			if r.participatesIn(number) || m.Weakening == ConfirmInOlderView && r.liveIn.contains(number) {
				r.views[number].confirmed |= durable & s.views[number].appended
			}
		}
	}
}

func (e *expansion) addMarkerWrite(index, number int) {
	r, v, c := &e.from.replicas[index], &e.from.views[number], &e.from.center
	hasUnion := v.union&^r.memory == 0
	if !v.isUnionComplete || r.merged.contains(number) {
		return
	}
	if !r.disk.markers.contains(number) && !hasUnion && e.Weakening == WriteMarkerBeforeMerge {
		next := &e.addStep("fsync the marker alone", index, number).replicas[index]
		next.disk.markers |= 1 << number
		next.views[number].image = next.disk
	}
	if !hasUnion {
		return
	}
	// The newest center state makes the most markers obsolete.
	obsolete := (1<<c.lastActiveView - 1) &^ c.doubts
	if e.Weakening == DeleteOlderMarkers {
		obsolete = r.disk.markers
	}
	next := &e.addStep("fsync the merge and the marker", index, number).replicas[index]
	next.disk = disk{reports: r.memory, markers: r.disk.markers&^obsolete | 1<<number}
	next.merged |= 1 << number
	if !r.disk.markers.contains(number) {
		next.views[number].image = next.disk
	}
}

func (e *expansion) addLeaderSteps(index int) {
	leader := &e.from.replicas[index]
	number := int(leader.adoptedView)
	if !leader.leaderOf.contains(number) || !leader.participatesIn(number) {
		return
	}
	if !e.from.views[number].isUnionComplete &&
		e.from.holdsForAllMembers(number, func(r *replica) bool { return r.replied.contains(number) }) {
		// Receiving only some replies has the same effect as receiving their reports from meters.
		next := e.addStep("receive every SyncReply", index, number)
		v, union := &next.views[number], leader.memory|next.views[number].replies.reports
		next.replicas[index].memory = union
		v.isUnionComplete, v.union, v.appended = true, union, union
	}
	for interval := range e.IntervalCount {
		e.addReportSteps(index, number, 1<<interval)
		e.addSealSteps(index, number, 1<<interval)
	}
}

func (e *expansion) addReportSteps(index, number int, report intervalSet) {
	v := &e.from.views[number]
	if report&(v.sealed|v.decidedAtBegin|v.acked) != 0 {
		return
	}
	if e.from.replicas[index].memory&report == 0 {
		next := e.addOptionalStep("receive a report", index, number)
		next.replicas[index].memory |= report
		if v.isUnionComplete {
			next.views[number].appended |= report
		}
		return
	}
	leased, isActivated := v.leased, e.from.center.activated.contains(number)
	if e.Weakening == AckBeyondHorizon && isActivated {
		leased = report
	} else if e.Weakening == AckBeforeActivation && !isActivated {
		leased = e.from.center.horizon
	}
	confirmCount, memberCount := e.from.countMembers(number, func(r *replica) bool {
		return r.views[number].confirmed&report != 0
	})
	if leased&report != 0 &&
		(confirmCount == memberCount || e.Weakening == AckAtMajority && e.isMajority(confirmCount)) {
		e.addStep("ack the report", index, number).views[number].acked |= report
	}
}

func (e *expansion) addSealSteps(index, number int, interval intervalSet) {
	v := &e.from.views[number]
	switch {
	case !e.from.center.activated.contains(number) || interval&v.decidedAtBegin != 0:
	case interval&v.sealed == 0:
		next := &e.addStep("seal and send Freeze", index, number).views[number]
		next.sealed |= interval
		next.harmlessDecisions |= interval & e.from.replicas[index].memory
		next.freezesWithoutReport |= interval &^ e.from.replicas[index].memory
		next = &e.addOptionalStep("seal and send Withhold", index, number).views[number]
		next.sealed |= interval
		next.harmlessDecisions |= interval
	case e.Weakening == UnsealAfterTimeout:
		e.addOptionalStep("unseal", index, number).views[number].sealed &^= interval
	}
}

func (e *expansion) addRestarts(index int) {
	if int(e.from.restartCount) == e.RestartCount {
		return
	}
	r := &e.from.replicas[index]
	e.addRestart("restart with its disk", index, r.disk)
	// Detected corruption deletes the markers, so at worst it is an empty disk.
	e.addRestart("restart with an empty disk", index, disk{})
	for number := range r.views {
		if image := r.views[number].image; image.markers != 0 && image != r.disk {
			e.addRestart("restart with an old disk", index, image)
		}
	}
}

func (e *expansion) addRestart(action string, index int, content disk) {
	next := e.addOptionalStep(action, index, int(e.from.center.currentView))
	if e.RestartCount != Unbounded {
		next.restartCount++
	}
	r := &next.replicas[index]
	r.isDamaged = r.isDamaged || content != r.disk
	r.lostReports |= r.disk.reports &^ content.reports
	r.disk, r.memory, r.liveIn, r.adoptedView = content, content.reports, 0, 0
	if r.lostReports&^content.reports != 0 {
		r.rolledBackIn |= content.markers
	}
}
