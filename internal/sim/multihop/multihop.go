// Package multihop is a discrete-event model of one Wi-SUN FAN mesh: an RPL tree in
// non-storing mode, over CSMA/CA with frequency hopping. It does no I/O, and is not safe
// for concurrent use. docs/simulator.md gives the source of each parameter.
//
// Node 0 is the border router, and meters are numbered from 1. Distances are in units of
// the range of a link between two meters.
package multihop

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/sim/events"
)

// Root is the number of the border router's node.
const Root = 0

const (
	// routedOverhead is the RPL option, and the tunnel header for a host outside the mesh.
	routedOverhead     = 36
	sourceRouteHopSize = 8
	maxHopCount        = 24
)

// Config holds the parameters of New.
type Config struct {
	MeterCount    int
	BitsPerSecond int
	// IsInterleaved makes a meter's position independent of its number. Otherwise each
	// quarter of the numbers has one quadrant.
	IsInterleaved bool
	// HasFixedRepair replaces the repair times of a real stack by 20 to 60 s.
	HasFixedRepair bool
	// Radius is that of the disc of meters around the root. 0 selects the usual density.
	Radius float64
	// OnParentChange is optional.
	OnParentChange func(meter int)
}

// Stats counts events. The caller may reset it.
type Stats struct {
	AttemptCount   int `json:"attempts"`
	CollisionCount int `json:"collisions"`
	// A datagram is dropped by a full queue or for its age, after its last attempt, or before a dark node.
	QueueDropCount int `json:"queue_drops"`
	RetryDropCount int `json:"retry_drops"`
	DarkDropCount  int `json:"dark_drops"`
}

// Add adds the counts of other.
func (s *Stats) Add(other Stats) {
	s.AttemptCount += other.AttemptCount
	s.CollisionCount += other.CollisionCount
	s.QueueDropCount += other.QueueDropCount
	s.RetryDropCount += other.RetryDropCount
	s.DarkDropCount += other.DarkDropCount
}

// Mesh is one border router and its meters.
type Mesh struct {
	Stats  Stats
	config Config
	clock  events.Clock
	random *rand.Rand
	nodes  []*node
	medium
}

type node struct {
	x, y float64
	// rank is the cost of the node's first path to the root.
	rank float64
	// The root routes by announcedParent, which follows parent with a delay.
	parent, announcedParent *node
	transmitter
	number            int32
	isDark            bool
	isRepairScheduled [repairCauseCount]bool
}

// New builds a mesh. All of its behavior is a function of config, seed and the calls to it.
func New(config Config, clock events.Clock, seed uint64) *Mesh {
	m := &Mesh{config: config, clock: clock, random: rand.New(rand.NewPCG(seed, 1))}
	m.config.Radius = cmp.Or(config.Radius, referenceRadius*math.Sqrt(float64(config.MeterCount)/referenceMeterCount))
	m.medium = newMedium(config.BitsPerSecond, m.drawDuration(0, broadcastInterval))
	for m.placeNodes(); !m.buildTree(); {
		m.placeNodes()
	}
	return m
}

func (m *Mesh) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(m.random.Int64N(int64(maximum-minimum)+1))
}

func (m *Mesh) scheduleAfter(delay time.Duration, run func()) {
	m.clock.ScheduleAt(m.clock.Now()+delay, run)
}

// GetParent returns the next hop of a meter toward the root.
func (m *Mesh) GetParent(meter int) int { return int(m.nodes[meter].parent.number) }

// packet is a datagram on its way.
type packet struct {
	// size includes the headers of routing.
	size int
	// holder is the last node that has received the packet, and forward handles it there.
	holder  *node
	forward func()
}

// SendUp routes size bytes of UDP payload from a meter to a host behind the root.
func (m *Mesh) SendUp(meter, size int, deliver func()) {
	p := &packet{size: size + routedOverhead, holder: m.nodes[meter]}
	p.forward = func() {
		if p.holder.number == Root {
			deliver()
		} else {
			m.enqueueFrame(p, p.holder, nil)
		}
	}
	p.forward()
}

// SendDown routes size bytes of UDP payload from a host behind the root to a meter.
func (m *Mesh) SendDown(meter, size int, deliver func()) {
	route, p := m.findSourceRoute(m.nodes[meter]), &packet{size: size + routedOverhead, holder: m.nodes[Root]}
	if len(route) > 1 {
		p.size += sourceRouteHopSize * len(route)
	}
	p.forward = func() {
		if len(route) == 0 {
			deliver()
			return
		}
		next := route[0]
		route = route[1:]
		m.enqueueFrame(p, p.holder, next)
	}
	p.forward()
}

// SendToNeighbor sends a link-local datagram, which is not routed.
func (m *Mesh) SendToNeighbor(meter, neighbor, size int, deliver func()) {
	m.enqueueFrame(&packet{size: size, forward: deliver}, m.nodes[meter], m.nodes[neighbor])
}

// findSourceRoute returns the hops from the root, which it omits, to destination.
func (m *Mesh) findSourceRoute(destination *node) []*node {
	route := make([]*node, 0, 6)
	for n := destination; n.number != Root && len(route) < maxHopCount; n = n.announcedParent {
		route = append(route, n)
	}
	slices.Reverse(route)
	return route
}

// SetDark switches a meter's radio off or on. It loses the frames in its queue, and
// returns with its parent of the moment.
func (m *Mesh) SetDark(meter int, isDark bool) {
	n := m.nodes[meter]
	if n.isDark == isDark {
		return
	}
	if n.isDark = isDark; !isDark {
		n.discardFrames()
		return
	}
	for _, child := range m.nodes {
		if child.parent == n {
			m.scheduleRepair(child, causeIdle)
		}
	}
}
