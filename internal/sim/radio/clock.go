package radio

import (
	"time"

	"fogsum.example/fogsum/internal/sim/events"
)

// fastClock runs a multi-hop mesh speedup times as fast as base.
type fastClock struct {
	base    events.Clock
	speedup int
}

func (c fastClock) Now() time.Duration { return c.base.Now() * time.Duration(c.speedup) }

// ScheduleAt rounds up, so that run does not precede at.
func (c fastClock) ScheduleAt(at time.Duration, run func()) {
	c.base.ScheduleAt((at+time.Duration(c.speedup-1))/time.Duration(c.speedup), run)
}
