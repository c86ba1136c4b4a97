package collection

// A meter that awaits a roster has no report until its sync ends. Requests precede sync replies, so on a slow link
// those to such meters could keep the replies waiting for ever.
// See journal/bugs/collection/requests-starve-sync-replies.md.

// SetSyncReplyQueued records whether a sync reply to the meter waits for the window.
func (meter *Meter) SetSyncReplyQueued(isQueued bool) {
	if meter.isSyncReplyQueued = isQueued; isQueued {
		meter.liveness.RecordSyncRequest(meter.Epoch.mesh.now)
	}
}

// awaitsSyncReply reports whether a request would only repeat the meter's last answer. It is still asked after each
// close, because a request can confirm its epoch, and often enough that a late total keeps waiting for it.
func (meter *Meter) awaitsSyncReply() bool {
	m := meter.Epoch.mesh
	return meter.isSyncReplyQueued && meter.awaitsRoster &&
		meter.liveness.GetKeySetupTime() >= max(m.GetCloseTime(m.closedInterval), m.now-m.Timing.Interval/2)
}
