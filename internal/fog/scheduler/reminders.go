package scheduler

// A meter in its first key setup cannot tell random loss from congestion, and backs off for minutes. An echo ends that
// backoff, so the fog sends one when the link has room. See journal/bugs/collection/setup-backoff-on-idle-link.md.

import (
	"time"

	"fogsum.example/fogsum/internal/fog/wakeup"
)

const (
	// reminderTimeouts, in radio timeouts, exceeds the shortest delay of a meter's own retry.
	reminderTimeouts = 3
	maxReminderCount = 12
	// reminderGap is the number of requests for which the link must have had time since the last datagram of a setup.
	reminderGap = 8
)

type reminders struct {
	// queue is in the order of dueAt. A reminder is obsolete unless latest has its dueAt for its entry.
	queue  []reminder
	latest map[*Entry]time.Duration
	// sentAt is the time of the last reply or reminder.
	sentAt time.Duration
}

type reminder struct {
	entry     *Entry
	dueAt     time.Duration
	sentCount int
	isNeeded  func() bool
}

// Remind sends the meter of entry up to maxReminderCount echoes, for as long as isNeeded returns true. It replaces the
// meter's earlier reminder.
func (l *Link) Remind(entry *Entry, isNeeded func() bool) {
	l.addReminder(reminder{entry: entry, isNeeded: isNeeded})
}

func (l *Link) addReminder(added reminder) {
	r := &l.reminders
	r.sentAt, added.dueAt = l.scheduler.now, l.scheduler.now+reminderTimeouts*l.scheduler.timing.RadioTimeout()
	if len(r.queue) == 0 {
		r.latest = map[*Entry]time.Duration{}
	}
	if added.sentCount < maxReminderCount && len(r.queue) < maxQueueLength {
		r.queue, r.latest[added.entry] = append(r.queue, added), added.dueAt
	}
}

func (l *Link) getReminderTime() time.Duration {
	r, rate := &l.reminders, l.GetRate()
	if len(r.queue) == 0 || rate == 0 {
		return wakeup.Never
	}
	return max(r.queue[0].dueAt, r.sentAt+time.Duration(reminderGap/rate*float64(time.Second)))
}

// sendReminder reports whether one was due.
func (l *Link) sendReminder() bool {
	if l.scheduler.now < l.getReminderTime() {
		return false
	}
	next := l.reminders.queue[0]
	l.reminders.queue = l.reminders.queue[1:]
	if l.reminders.latest[next.entry] == next.dueAt && next.isNeeded() {
		next.entry.meter.SendEcho()
		next.sentCount++
		l.addReminder(next)
	}
	return true
}
