package multihop

// This file is the network layer: positions, link quality, the tree and its repair.

import (
	"math"
	"slices"
	"time"
)

const (
	// rootRange is longer than a meter's, because the root's antenna is on a pole.
	rootRange = 1.5
	// A disc of referenceRadius holds referenceMeterCount meters.
	referenceRadius, referenceMeterCount = 5.5, 2000
	// referenceFrameSize is the size of the frames by which nodes rate a link.
	referenceFrameSize = 200
	quadrantCount      = 4
)

// repairCause is how a node notices that its parent is dark.
type repairCause int

const (
	causeIdle repairCause = iota
	causeLinkLocalFrame
	causeRoutedFrame
	repairCauseCount
)

type durationRange struct{ minimum, maximum time.Duration }

var (
	measuredRepairDelays = [repairCauseCount]durationRange{
		causeIdle:           {44 * time.Second, 423 * time.Second},
		causeLinkLocalFrame: {163 * time.Second, 233 * time.Second},
		causeRoutedFrame:    {3 * time.Second, 43 * time.Second},
	}
	fixedRepairDelay = durationRange{20 * time.Second, 60 * time.Second}
)

// maxAnnouncementDelay bounds the time until the root knows of a new parent.
const maxAnnouncementDelay = 10 * time.Second

// computeDistance returns the distance between two nodes, relative to the range of their link.
func computeDistance(a, b *node) float64 {
	distance := math.Sqrt((a.x-b.x)*(a.x-b.x) + (a.y-b.y)*(a.y-b.y))
	if a.number == Root || b.number == Root {
		return distance / rootRange
	}
	return distance
}

// GetDistance returns the distance between two nodes, relative to the range of their link.
func (m *Mesh) GetDistance(a, b int) float64 { return computeDistance(m.nodes[a], m.nodes[b]) }

func areNeighbors(a, b *node) bool {
	return math.Abs(a.x-b.x) <= rootRange && a != b && computeDistance(a, b) <= 1
}

// computeErrorRate returns the loss of a frame without interference: 2% to 10% at the reference size.
func computeErrorRate(a, b *node, frameSize int) float64 {
	distance := computeDistance(a, b)
	square := distance * distance
	return 1 - math.Pow(0.98-0.08*square*square, float64(frameSize)/referenceFrameSize)
}

// drawLinkCost returns a link's expected transmission count, with the error of a node's estimate.
func (m *Mesh) drawLinkCost(a, b *node) float64 {
	return 1/(1-computeErrorRate(a, b, referenceFrameSize)) + 0.5*m.random.Float64()
}

func (m *Mesh) placeNodes() {
	m.nodes = append(make([]*node, 0, 1+m.config.MeterCount), &node{})
	for range m.config.MeterCount {
		m.nodes = append(m.nodes, m.drawNode())
	}
}

// drawNode returns the next node, at a uniform position in its quadrant of the disc.
func (m *Mesh) drawNode() *node {
	number, meterCount := len(m.nodes), m.config.MeterCount
	radius := m.config.Radius * math.Sqrt(m.random.Float64())
	quadrant := quadrantCount * (number - 1) / meterCount
	if m.config.IsInterleaved {
		quadrant = m.random.IntN(quadrantCount)
	}
	sine, cosine := math.Sincos(math.Pi / 2 * (float64(quadrant) + m.random.Float64()))
	return &node{number: int32(number), x: radius * cosine, y: radius * sine, rank: math.Inf(1)}
}

// buildTree runs Dijkstra's algorithm, and reports whether it has reached every meter. Lists
// of neighbors would take most of a mesh's memory, so it searches for them.
func (m *Mesh) buildTree() bool {
	for unvisited := slices.Clone(m.nodes); len(unvisited) > 0; {
		nearestIndex := 0
		for index, n := range unvisited {
			if n.rank < unvisited[nearestIndex].rank {
				nearestIndex = index
			}
		}
		nearest := unvisited[nearestIndex]
		if math.IsInf(nearest.rank, 1) {
			return false
		}
		unvisited = slices.Delete(unvisited, nearestIndex, nearestIndex+1)
		for _, n := range m.nodes {
			if !areNeighbors(nearest, n) {
				continue
			}
			if rank := nearest.rank + m.drawLinkCost(nearest, n); rank < n.rank {
				n.rank, n.parent, n.announcedParent = rank, nearest, nearest
			}
		}
	}
	return true
}

// AddMeter installs one more meter within range of another node, and returns its number.
func (m *Mesh) AddMeter() int {
	for {
		added := m.drawNode()
		if added.rank = m.selectParent(added); added.parent != nil {
			added.announcedParent, m.nodes = added.parent, append(m.nodes, added)
			return int(added.number)
		}
	}
}

// selectParent gives n the best parent that is neither dark nor its descendant, if there
// is one, and returns the cost of the path through it.
func (m *Mesh) selectParent(n *node) (bestRank float64) {
	bestRank = math.Inf(1)
	for _, candidate := range m.nodes {
		if !areNeighbors(n, candidate) {
			continue
		}
		rank := candidate.rank + m.drawLinkCost(n, candidate)
		if rank < bestRank && !candidate.isDark && !candidate.isInSubtreeOf(n) {
			bestRank, n.parent = rank, candidate
		}
	}
	return bestRank
}

func (n *node) isInSubtreeOf(ancestor *node) bool {
	for n != nil && n != ancestor {
		n = n.parent
	}
	return n != nil
}

func (m *Mesh) scheduleRepair(n *node, cause repairCause) {
	delay := measuredRepairDelays[cause]
	if m.config.HasFixedRepair {
		cause, delay = causeIdle, fixedRepairDelay
	}
	if n.isRepairScheduled[cause] {
		return
	}
	n.isRepairScheduled[cause] = true
	m.scheduleAfter(m.drawDuration(delay.minimum, delay.maximum), func() {
		if n.isRepairScheduled[cause] = false; m.config.HasFixedRepair || n.parent.isDark {
			m.replaceParent(n)
		}
	})
}

func (m *Mesh) replaceParent(n *node) {
	previous := n.parent
	if m.selectParent(n); n.parent != previous && m.config.OnParentChange != nil {
		m.config.OnParentChange(int(n.number))
	}
	m.scheduleAfter(m.drawDuration(0, maxAnnouncementDelay), func() { n.announcedParent = n.parent })
}
