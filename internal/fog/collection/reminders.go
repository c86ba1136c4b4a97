package collection

// A meter in its first key setup cannot tell random loss from congestion, and backs off for minutes. An echo ends that
// backoff, so the fog sends one when the link has room. See journal/bug-setup-backoff-on-idle-link.md.

import "time"

const (
	// reminderTimeouts, in radio timeouts, exceeds the shortest delay of a meter's own retry.
	reminderTimeouts = 3
	maxReminderCount = 12
	// reminderGap is the number of requests for which the link must have had time since the last datagram of a setup.
	reminderGap = 8
)

type reminders struct {
	// queue is in the order of dueAt. An entry is obsolete unless latest has the same time for its meter.
	queue  []reminder
	latest map[*Meter]time.Duration
	// sentAt is the time of the last reply or reminder.
	sentAt time.Duration
}

type reminder struct {
	meter        *Meter
	dueAt        time.Duration
	sentCount    int
	isIncomplete func() bool
}

// AwaitSetup follows a sync reply to a meter in its first key setup. It is reminded while isIncomplete returns true.
func (meter *Meter) AwaitSetup(isIncomplete func() bool) {
	if isIncomplete() {
		meter.collector.addReminder(reminder{meter: meter, isIncomplete: isIncomplete})
	}
}

func (c *Collector) addReminder(added reminder) {
	r := &c.reminders
	r.sentAt, added.dueAt = c.mesh.now, c.mesh.now+reminderTimeouts*c.mesh.Timing.RadioTimeout()
	if len(r.queue) == 0 {
		r.latest = map[*Meter]time.Duration{}
	}
	if added.sentCount < maxReminderCount && len(r.queue) < maxQueueLength {
		r.queue, r.latest[added.meter] = append(r.queue, added), added.dueAt
	}
}

func (c *Collector) getReminderTime() time.Duration {
	r, rate := &c.reminders, c.GetRate()
	if len(r.queue) == 0 || rate == 0 {
		return never
	}
	return max(r.queue[0].dueAt, r.sentAt+time.Duration(reminderGap/rate*float64(time.Second)))
}

// sendReminder reports whether one was due.
func (c *Collector) sendReminder() bool {
	if c.mesh.now < c.getReminderTime() {
		return false
	}
	next := c.reminders.queue[0]
	c.reminders.queue = c.reminders.queue[1:]
	if c.reminders.latest[next.meter] == next.dueAt && next.meter.IsReachable() && next.isIncomplete() {
		next.meter.sendEcho(requestEcho)
		next.sentCount++
		c.addReminder(next)
	}
	return true
}
