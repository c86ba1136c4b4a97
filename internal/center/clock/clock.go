// Package clock computes the center's time: the median of the center nodes' wall
// clocks. It performs no I/O.
//
// A reading of another node's clock advances with the local monotonic clock. A step
// of the local wall clock therefore changes one vote, and is outvoted at once. The
// median of the fog nodes' clocks votes for each center node that has not answered
// recently, and once more if the number of center nodes is even.
// See journal/center-time.md.
package clock

import (
	"maps"
	"slices"
	"sync"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	// MaxSkew is the largest offset from the center's time that is not reported. It
	// exceeds the delay of a request on the slowest supported backhaul.
	MaxSkew = 3 * time.Second

	maxCenterReadingAge = 10 * time.Second
	maxFogReadingAge    = 10 * time.Minute
	// maxUnixMs bounds a reading, so that no difference of two overflows.
	maxUnixMs = 1 << 60
)

// reading is a wall clock's value at a time of the local monotonic clock.
type reading struct {
	unixMs  int64
	takenAt time.Duration
}

func (r reading) extrapolateUnixMs(now time.Duration) int64 {
	return min(max(r.unixMs, -maxUnixMs), maxUnixMs) + (now - r.takenAt).Milliseconds()
}

// Clock is one center node's knowledge of all wall clocks. It is safe for concurrent use.
type Clock struct {
	readWall      func() time.Time
	readMonotonic func() time.Duration

	mutex sync.Mutex
	// peers lists the other voters. The clock of a learner is read, and has no vote.
	peers []uint32
	// isSynchronized stays true once a majority of the center nodes has answered.
	isSynchronized bool
	centerReadings map[uint32]reading
	// fogReadings has directFogReadings, and the later ones of other center nodes.
	// Only direct readings are forwarded, so that network delays do not accumulate.
	fogReadings, directFogReadings map[uint32]reading
	// meterReadings and directMeterReadings are the same for the meters' time that each fog node has last stated.
	meterReadings, directMeterReadings map[uint32]reading
	// fogMedian is nil if no fog node had a recent reading at the last SetPeers.
	fogMedian *reading
	// assignmentVersions is indexed by fog node, and forwarded with directFogReadings.
	assignmentVersions map[uint32]uint64
}

// New returns the Clock of a node with the given wall and monotonic clocks.
func New(readWall func() time.Time, readMonotonic func() time.Duration) *Clock {
	return &Clock{
		readWall: readWall, readMonotonic: readMonotonic, centerReadings: make(map[uint32]reading),
		fogReadings: make(map[uint32]reading), directFogReadings: make(map[uint32]reading),
		meterReadings: make(map[uint32]reading), directMeterReadings: make(map[uint32]reading),
		assignmentVersions: make(map[uint32]uint64),
	}
}

// SetPeers sets the other voters and learners, and recomputes the median of the fog
// nodes' clocks. The caller repeats it periodically.
func (c *Clock) SetPeers(peers []uint32, learners ...uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.readMonotonic()
	c.peers, c.fogMedian = peers, nil
	if values := slices.Collect(maps.Values(selectRecent(c.fogReadings, now, maxFogReadingAge))); len(values) > 0 {
		c.fogMedian = &reading{findMedian(values), now}
	}
	maps.DeleteFunc(c.centerReadings, func(node uint32, _ reading) bool {
		return !slices.Contains(peers, node) && !slices.Contains(learners, node)
	})
	c.isSynchronized = c.isSynchronized || 1+len(c.selectVoterReadings()) > (1+len(peers))/2
}

func (c *Clock) selectVoterReadings() map[uint32]reading {
	readings := maps.Clone(c.centerReadings)
	maps.DeleteFunc(readings, func(node uint32, _ reading) bool { return !slices.Contains(c.peers, node) })
	return readings
}

// IsSynchronized reports whether Now has had the votes of a majority of the center
// nodes. Until then, it may follow a wrong local clock.
func (c *Clock) IsSynchronized() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isSynchronized
}

// Now returns the center's time.
func (c *Clock) Now() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.readMonotonic()
	votes := slices.AppendSeq([]int64{c.readWall().UnixMilli()},
		maps.Values(selectRecent(c.selectVoterReadings(), now, maxCenterReadingAge)))
	for oddCount := (1 + len(c.peers)) | 1; c.fogMedian != nil && len(votes) < oddCount; {
		votes = append(votes, c.fogMedian.extrapolateUnixMs(now))
	}
	return time.UnixMilli(findMedian(votes))
}

// RecordFogRequest records the arrival of a fog node's request, the time that it
// states, which may be 0 for none, and the version of its assignment.
func (c *Clock) RecordFogRequest(node uint32, request *rpc.ExchangeRequest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	latest := reading{request.NowUnixMs, c.readMonotonic()}
	c.directFogReadings[node], c.fogReadings[node] = latest, latest
	if meters := (reading{request.MetersUnixMs, latest.takenAt}); meters.unixMs != 0 {
		c.directMeterReadings[node], c.meterReadings[node] = meters, meters
	}
	c.raiseAssignmentVersion(node, request)
}

// RecordAssignmentVersion records that part of a request which does not count as a contact.
func (c *Clock) RecordAssignmentVersion(node uint32, request *rpc.ExchangeRequest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.raiseAssignmentVersion(node, request)
}

func (c *Clock) raiseAssignmentVersion(node uint32, request *rpc.ExchangeRequest) {
	if request.AssignmentVersion != rpc.NewPollRequest().AssignmentVersion {
		c.assignmentVersions[node] = max(c.assignmentVersions[node], request.AssignmentVersion)
	}
}

// GetAssignmentVersion returns the highest that a fog node has stated to any center node, or 0.
func (c *Clock) GetAssignmentVersion(node uint32) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.assignmentVersions[node]
}

// GetMonotonicTime returns the local monotonic clock, on which GetContactAge is measured.
func (c *Clock) GetMonotonicTime() time.Duration { return c.readMonotonic() }

// GetContactTimeout returns the contact age from which a fog node counts as down: 75 s by default. An idle node polls
// the center 30 times per interval, and has then missed two polls. The minimum covers the time in which center nodes
// tell each other of a request.
func GetContactTimeout(interval time.Duration) time.Duration { return max(interval/12, 5*time.Second) }

// GetContactAge returns the time since any center node got a request of a fog node.
func (c *Clock) GetContactAge(node uint32) (age time.Duration, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	latest, found := c.fogReadings[node]
	return c.readMonotonic() - latest.takenAt, found
}

// ReadClocks returns the response to another center node.
func (c *Clock) ReadClocks() *rpc.ReadClocksResponse {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	response, now := &rpc.ReadClocksResponse{UnixMs: c.readWall().UnixMilli()}, c.readMonotonic()
	for node, latest := range c.directFogReadings {
		entry := &rpc.FogClockReading{
			Node: node, UnixMs: latest.unixMs, AgeMs: (now - latest.takenAt).Milliseconds(),
			AssignmentVersion: c.assignmentVersions[node],
		}
		if meters, found := c.directMeterReadings[node]; found {
			entry.MetersUnixMs, entry.MetersAgeMs = meters.unixMs, (now - meters.takenAt).Milliseconds()
		}
		response.FogNodes = append(response.FogNodes, entry)
	}
	return response
}

// RecordPeerResponse records the response of a center node, which took roundTrip.
func (c *Clock) RecordPeerResponse(node uint32, response *rpc.ReadClocksResponse, roundTrip time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The error of a reading is up to half of its round trip, which includes any
	// pause of this process.
	if roundTrip > MaxSkew {
		return
	}
	takenAt := c.readMonotonic() - roundTrip/2
	c.centerReadings[node] = reading{response.UnixMs, takenAt}
	for _, fog := range response.FogNodes {
		c.assignmentVersions[fog.Node] = max(c.assignmentVersions[fog.Node], fog.AssignmentVersion)
		storeForwardedReading(c.fogReadings, fog.Node,
			reading{fog.UnixMs, takenAt - time.Duration(fog.AgeMs)*time.Millisecond})
		if fog.MetersUnixMs != 0 {
			storeForwardedReading(c.meterReadings, fog.Node,
				reading{fog.MetersUnixMs, takenAt - time.Duration(fog.MetersAgeMs)*time.Millisecond})
		}
	}
}

// Offsets holds wall clocks minus the center's time, in milliseconds.
type Offsets struct {
	Local           int64
	Peers, FogNodes map[uint32]int64
}

// MeasureOffsets returns the offset of each clock that has a recent reading.
func (c *Clock) MeasureOffsets() Offsets {
	centerUnixMs := c.Now().UnixMilli()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.readMonotonic()
	offsets := Offsets{
		Local:    c.readWall().UnixMilli() - centerUnixMs,
		Peers:    selectRecent(c.centerReadings, now, maxCenterReadingAge),
		FogNodes: selectRecent(c.fogReadings, now, maxFogReadingAge),
	}
	for _, values := range []map[uint32]int64{offsets.Peers, offsets.FogNodes} {
		for node := range values {
			values[node] -= centerUnixMs
		}
	}
	return offsets
}

// selectRecent returns the value at now of each of readings that is at most maxAge old.
func selectRecent(readings map[uint32]reading, now, maxAge time.Duration) map[uint32]int64 {
	values := make(map[uint32]int64)
	for node, r := range readings {
		if r.unixMs != 0 && now-r.takenAt <= maxAge {
			values[node] = r.extrapolateUnixMs(now)
		}
	}
	return values
}

// findMedian sorts values, and returns the lower of two middle ones.
func findMedian(values []int64) int64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
