package meterinput

import (
	"encoding/json"
	"io"
	"log/slog"
	"sync"
	"time"

	"fogsum.example/fogsum/meter"
)

const (
	// maxQueuedEvents is about four weeks of a share holder's events.
	maxQueuedEvents = 8192
	// writeTimeout is the time for which the meter waits for an output that was keeping up.
	writeTimeout = time.Second
)

type eventLine struct {
	Event         string    `json:"event"`
	IntervalStart time.Time `json:"interval_start,omitzero"`
	Reason        string    `json:"reason,omitempty"`
}

// eventLog prints events in order. It queues them while its output blocks, so that the meter keeps running.
type eventLog struct {
	output io.Writer
	timing meter.Timing

	mutex     sync.Mutex
	queue     []eventLine
	lostCount int
	// drained is closed when the writing goroutine ends, and is nil without one.
	drained chan struct{}
	// isStalled means that the writing goroutine has exceeded writeTimeout.
	isStalled bool
}

// writeEvent returns once event is printed, unless the output is stalled.
func (l *eventLog) writeEvent(event meter.Event) {
	line := eventLine{Event: event.Kind.String()}
	if event.Interval != 0 {
		line.IntervalStart = l.timing.StartTime(event.Interval)
	}
	if event.Err != nil {
		line.Reason = event.Err.Error()
	}
	l.writeLine(line)
}

func (l *eventLog) writeLine(line eventLine) {
	l.mutex.Lock()
	if l.queue = append(l.queue, line); len(l.queue) > maxQueuedEvents {
		l.queue = l.queue[1:]
		l.lostCount++
	}
	if l.drained == nil {
		l.drained = make(chan struct{})
		go l.drainQueue()
	}
	isStalled := l.isStalled
	l.mutex.Unlock()
	if !isStalled {
		l.flush()
	}
}

// flush waits up to writeTimeout for an empty queue.
func (l *eventLog) flush() {
	l.mutex.Lock()
	drained := l.drained
	l.mutex.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(writeTimeout):
		l.mutex.Lock()
		l.isStalled = l.drained == drained
		l.mutex.Unlock()
	}
}

func (l *eventLog) drainQueue() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.queue) > 0 {
		line, lostCount := l.queue[0], l.lostCount
		l.queue, l.lostCount = l.queue[1:], 0
		l.mutex.Unlock()
		if lostCount > 0 {
			slog.Error("discarded meter events because the output was not read", "count", lostCount)
		}
		if err := json.NewEncoder(l.output).Encode(line); err != nil {
			slog.Error("write meter event", "event", line.Event, "error", err)
		}
		l.mutex.Lock()
	}
	close(l.drained)
	l.queue, l.drained, l.isStalled = nil, nil, false
}
