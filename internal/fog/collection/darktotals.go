package collection

// A new leader asks a mesh's meters in order. If most of one neighborhood is dark, the timeouts of its meters would
// delay the totals of the others. See journal/bugs/collection/dark-neighbor-delays-requests.md.

// minDarkCount is a number of consecutive timeouts that loss does not explain.
const minDarkCount = 8

// addFirstTimeout follows the timeout of a request for the report of interval to the meter, which has had no miss.
func (meter *Meter) addFirstTimeout(interval uint32) {
	if t := meter.Epoch.FindTotal(interval); t != nil {
		t.setDarkCount(t.darkCount + 1)
	}
}

// isProbablyDark reports whether more meters have timed out since the total's last report than its floor allows for.
func (t *TotalLink) isProbablyDark() bool {
	return !t.MeetsFloor() && !t.IsOverdue() && t.darkCount >= max(t.CountAllowedMissing()+1, minDarkCount)
}

// setDarkCount moves the queued requests to their new class if isProbablyDark changes.
func (t *TotalLink) setDarkCount(count int) {
	wasDark := t.isProbablyDark()
	if t.darkCount = count; t.isProbablyDark() == wasDark {
		return
	}
	for meter := range t.iterateMissing {
		if meter.isQueued() {
			meter.schedule(meter.entry.GetDueTime())
		}
	}
}
