package meter

import "time"

const (
	// minPause is the delay of a wake-up that shows a pause of the process.
	minPause = time.Second
	// resumeQuietTime is the time without a Record after which the source's backlog counts as read.
	resumeQuietTime = 100 * time.Millisecond
	// maxResumeDelay bounds the time for which a source can keep datagrams waiting.
	maxResumeDelay = 2 * time.Second
)

// resumeDelay puts the readings that have waited during a pause before the requests that have. The meter would
// otherwise answer that it has no reading, and the fog would seal the total without it.
type resumeDelay struct {
	// wakeAt is the time by which a running process has its next input, and is zero before the first.
	wakeAt, resumedAt, endAt time.Time
}

// observeTime starts the delay if now shows a pause.
func (r *resumeDelay) observeTime(now time.Time) {
	if !r.wakeAt.IsZero() && now.Sub(r.wakeAt) >= minPause {
		r.wakeAt, r.resumedAt, r.endAt = now, now, now.Add(resumeQuietTime)
	}
}

// observeReading extends the delay for a Record that has ended at now.
func (r *resumeDelay) observeReading(now time.Time) {
	if now.Sub(r.resumedAt) < maxResumeDelay {
		r.endAt = now.Add(resumeQuietTime)
	}
}

// waitForBacklog returns once datagrams may be handled.
func (c *Client) waitForBacklog() {
	getDelay := func() time.Duration {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.resume.observeTime(time.Now())
		return time.Until(c.resume.endAt)
	}
	for delay := getDelay(); delay > 0; delay = getDelay() {
		time.Sleep(delay)
	}
}
