// Package anchor owns the download of the center's time, which the gate needs to verify labels. It is apart from the
// roster sync, so that neither waits for the other.
package anchor

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/meter/internal/device"
	"fogsum.example/fogsum/meter/internal/gate"
	"fogsum.example/fogsum/meter/internal/link"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/rosterclient"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
)

// An anchor is replaced at a random age of 1 to 2 times its coverage over refreshesPerCoverage:
// 12 to 24 hours by default.
const refreshesPerCoverage = 14

// recheckAgeDivisor spaces the downloads for a contradicted reading by that part of its age. A meter whose clock has
// been corrected would otherwise download an anchor in each interval of a week.
const recheckAgeDivisor = 8

// fetchState is the reason for which an anchor is being downloaded. It only rises until the anchor arrives.
type fetchState uint8

const (
	fetchIdle fetchState = iota
	// fetchRefresh replaces an old anchor, in an idle period of the link.
	fetchRefresh
	// fetchRecheck gets a missing anchor, or checks a contradicted reading again, in the next idle period.
	fetchRecheck
	// fetchForReading is for a reading for which a total waits.
	fetchForReading
	// fetchForSetup is the last part of the first key setup.
	fetchForSetup
)

// Fetcher decides when to download an anchor, and matches the reply.
type Fetcher struct {
	*device.Device
	directory *membership.Directory
	gate      *gate.Gate
	link      *link.Link
	rosters   *rosterclient.Client

	state fetchState
	timer step.SetupTimer
	// download is nil before the first request. requestedAt is the time of the first request with its nonce.
	download    *rostersync.Download
	requestedAt time.Duration
	// repliedAt and replica are those of the last reply since the start. replica is its route index plus 1, or 0.
	repliedAt time.Duration
	replica   int
}

// New returns an idle fetcher.
func New(labelGate *gate.Gate, rosters *rosterclient.Client) *Fetcher {
	return &Fetcher{
		Device: rosters.Device, directory: rosters.Directory, gate: labelGate, link: rosters.Link, rosters: rosters,
	}
}

// enter is the only function that changes f.state. due is the time of the first request.
func (f *Fetcher) enter(next fetchState, due time.Duration) {
	f.state, f.timer = next, step.SetupTimer{RetryTimer: step.RetryTimer{Due: due}}
}

// JoinFirstSetup follows a start. It makes the anchor a part of the key setup of a meter that has neither.
func (f *Fetcher) JoinFirstSetup() {
	if f.directory.CountEnrolledEpochs() == 0 && !f.gate.HasAnchor() {
		f.enter(fetchForSetup, 0)
	}
}

// BlocksSetup reports whether the first key setup still lacks its anchor.
func (f *Fetcher) BlocksSetup() bool { return f.state == fetchForSetup }

// Expedite ends the delay or long backoff of the download.
func (f *Fetcher) Expedite() { f.timer.Expedite() }

// getMaxRoundTrip bounds the age of a reply, whose time could otherwise be as old as a wrong clock's error.
func (f *Fetcher) getMaxRoundTrip() time.Duration { return f.gate.GetTolerance() / 2 }

// selectState returns the state that the gate needs at monotonic, and the time at which a higher one may be due.
func (f *Fetcher) selectState(monotonic time.Duration) (_ fetchState, nextAt time.Duration) {
	g := f.gate
	if g.IsAwaitingAnchor() {
		return fetchForReading, step.Never
	}
	nextAt = step.Never
	if newest := g.FindNewestUnverified(); newest != nil || !g.HasAnchor() {
		// The next reading of a wrong clock brings an anchor after one interval anyway.
		delay := f.Deployment.Timing.Interval * 9 / 8
		if newest != nil && g.HasAnchor() {
			delay = max(delay, g.GetAgeAtAnchor(newest)/recheckAgeDivisor)
		}
		if nextAt = f.repliedAt + delay; f.replica == 0 || monotonic >= nextAt {
			return fetchRecheck, step.Never
		}
	}
	if g.HasAnchor() && g.GetAnchorAge(monotonic).Abs() >= g.GetCoverage()/refreshesPerCoverage {
		return fetchRefresh, nextAt
	}
	return fetchIdle, nextAt
}

// SendRequest asks for the center's time, if that is due.
func (f *Fetcher) SendRequest(now step.Time, out *step.Output) {
	n := f.directory.FindCurrent()
	// A fog node answers only a few requests per second from meters outside its rosters.
	if n == nil || f.directory.CountEnrolledEpochs() == 0 && (!f.rosters.HasSynced() || !f.gate.IsAwaitingAnchor()) {
		return
	}
	next, nextAt := f.selectState(now.Monotonic)
	if f.Timers.ScheduleWakeup(nextAt); next > f.state {
		spread := f.link.GetFallbackSpread()
		if next == fetchRefresh {
			spread = f.gate.GetCoverage() / refreshesPerCoverage
		}
		f.enter(next, now.Monotonic+f.Timers.DrawJitter(spread))
	}
	if f.state == fetchIdle || !f.link.ExpireOrArmSetup(now, &f.timer, f.state >= fetchForReading) {
		return
	}
	replica := f.link.StartSetupAttempt(now, &f.timer, n)
	if newest := f.gate.FindNewestUnverified(); newest != nil && newest.State.IsContradicted() && f.replica > 0 {
		// An anchor is one fog node's statement, so the others are asked next.
		replica = (f.replica - 1 + int(f.timer.AttemptCount)) % len(n.Route.Replicas)
	}
	if f.state == fetchForReading {
		f.link.LimitBackoff(now, &f.timer.RetryTimer, f.GetOpenInterval(now)-1)
	}
	// A nonce is repeated only while its reply would be accepted.
	if nonce := f.Timers.DrawNonce(); f.download == nil || now.Monotonic-f.requestedAt > f.getMaxRoundTrip()/2 {
		f.download, f.requestedAt = rostersync.NewDownload(rostersync.SectionTime, nonce, nil), now.Monotonic
	}
	f.download.HandleTimeout()
	f.link.Send(n, replica, f.download.AppendRequest(f.rosters.StartRequest(n), f.PublicKey), out)
}

// HandleReply handles a reply with the time section. If that contradicts a new reading, the meter tells the fog the
// error of its clock. A lost notice is repeated after the next reading.
func (f *Fetcher) HandleReply(
	now step.Time, n *membership.Neighborhood, replica int, body []byte, out *step.Output,
) error {
	if f.download == nil {
		return nil
	}
	if isNew, _ := f.download.HandleReply(body); !isNew { // A malformed reply is a lost one.
		return nil
	}
	times, err := rostersync.ParseTime(f.download.GetResult())
	if f.download = nil; err != nil || now.Monotonic-f.requestedAt > f.getMaxRoundTrip() {
		return nil
	}
	f.enter(fetchIdle, 0)
	f.repliedAt, f.replica = now.Monotonic, replica+1
	g, midpoint := f.gate, f.requestedAt+(now.Monotonic-f.requestedAt)/2
	if g.PrefersStoredAnchor(midpoint, times) {
		return nil
	}
	newest, wasAwaited := g.FindNewestUnverified(), g.IsAwaitingAnchor()
	contradicted, changes := g.SetAnchor(midpoint, times)
	if err := f.Store.Commit(changes...); err != nil {
		return err
	}
	for _, h := range contradicted {
		out.AddEvent(step.EventHeld, h.Interval, g.DescribeClockError(&h))
	}
	if wasAwaited && newest != nil && newest.State.IsContradicted() {
		clockError, _ := g.MeasureError(newest)
		f.sendClockNotice(n, replica, clockError, out)
	}
	return nil
}

// HandleLateReport tells the fog the error of the source's clock, if that has closed interval after its cutoff. Such a
// clock passes the gate, and keeps the meter out of every total.
func (f *Fetcher) HandleLateReport(n *membership.Neighborhood, replica int, interval uint32, out *step.Output) {
	clockError, _ := f.gate.MeasureReportError(interval, f.Store.Get(state.KindStamp, uint64(interval)))
	if -clockError > f.link.GetTiming().Cutoff {
		f.sendClockNotice(n, replica, clockError, out)
	}
}

func (f *Fetcher) sendClockNotice(n *membership.Neighborhood, replica int, clockError time.Duration, out *step.Output) {
	f.link.Send(n, replica, rostersync.AppendClockNotice(f.rosters.StartRequest(n), f.PublicKey, clockError), out)
}
