package simtest

import (
	"fmt"
	"math"
	"time"
)

const never = time.Duration(math.MaxInt64)

// program is the part of a process that differs between tiers.
type program interface {
	// startProgram loads the program from its disk. It returns false if it exited.
	startProgram() bool
	// stopProgram discards all volatile state.
	stopProgram()
}

// process is one meter, fog node or center node, across its restarts.
type process struct {
	sim     *simulation
	program program
	name    string
	// endpoint is the process's index in the network. All meters share one.
	endpoint int

	isRunning bool
	// isOutdated means that a server runs the previous release. See upgrade.go.
	isOutdated bool
	// startCount invalidates the callbacks of earlier runs of the program.
	startCount           int
	startedAt            time.Duration
	restartAt, resumeAt  time.Duration
	clockSkew, clockStep time.Duration
	// maxClockStep is the highest value that clockStep has had.
	maxClockStep time.Duration
	timerAt      time.Duration
}

func (s *simulation) newProcess(tier string, index, endpoint int, implementation program) process {
	return process{
		sim: s, program: implementation, name: fmt.Sprint(tier, index), endpoint: endpoint,
		clockSkew: drawSignedDuration(s.random, s.MaxClockSkew), isOutdated: s.HasUpgrade && s.history.state == nil,
	}
}

func (p *process) getWallTime() time.Time {
	return p.sim.Timing.StartTime(firstInterval).Add(p.sim.now + p.clockSkew + p.clockStep)
}

func (p *process) getMonotonicTime() time.Duration { return p.sim.now - p.startedAt }

// startIfDue acts as the process supervisor.
func (p *process) startIfDue() {
	if p.isRunning || p.sim.now < p.restartAt {
		return
	}
	p.sim.tracef("%s starts", p.name)
	p.startCount++
	p.isRunning, p.startedAt, p.resumeAt, p.timerAt = true, p.sim.now, 0, never
	if !p.program.startProgram() {
		p.crashFor(time.Second)
	}
}

// crashFor kills the process, and keeps it down for at least duration.
func (p *process) crashFor(duration time.Duration) {
	if p.isRunning {
		p.isRunning = false
		p.program.stopProgram()
	}
	p.restartAt = max(p.restartAt, p.sim.now+duration)
	p.sim.scheduleAt(p.restartAt, p.startIfDue)
}

// bindCallback returns a function that calls run in the present run of the
// program: at once, after a pause has ended, or never if it has crashed.
func (p *process) bindCallback(run func()) func() {
	startCount := p.startCount
	return func() {
		if p.startCount == startCount {
			p.deliverInput(run)
		}
	}
}

// deliverInput calls run if the process is running, after any pause has ended.
func (p *process) deliverInput(run func()) {
	switch {
	case !p.isRunning:
	case p.sim.now < p.resumeAt:
		p.sim.scheduleAt(p.resumeAt, p.bindCallback(run))
	default:
		run()
	}
}

// runPeriodically calls run at a random phase, until the process crashes.
func (p *process) runPeriodically(period time.Duration, run func()) {
	var tick func()
	tick = p.bindCallback(func() {
		run()
		p.sim.scheduleAfter(period, tick)
	})
	p.sim.scheduleAfter(drawDuration(p.sim.random, period), tick)
}

// setTimer makes the process's one timer fire no later than the monotonic time.
func (p *process) setTimer(monotonic time.Duration, run func()) {
	at := max(p.startedAt+min(monotonic, never-p.startedAt), p.sim.now)
	if at >= p.timerAt {
		return
	}
	p.timerAt = at
	p.sim.scheduleAt(at, p.bindCallback(func() {
		if p.timerAt == at {
			p.timerAt = never
			run()
		}
	}))
}
