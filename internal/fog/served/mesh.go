// Package served holds what all components of a leader share: the mesh's time, its collection, and the epochs and
// totals that the leader serves. All of it is volatile. A successor asks the other replicas, the center and the meters
// instead. It does no I/O.
package served

import (
	"encoding/binary"
	"hash/fnv"
	"time"

	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/linkmode"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/rostercache"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Mesh is a mesh during one term of this node.
type Mesh struct {
	*replica.Mesh
	Term       *replica.Term
	Collection *collection.Mesh
	// Origin is the mesh's time at monotonic time 0, and OpenInterval contains that time now.
	Origin       time.Time
	OpenInterval uint32
	// Epochs is in ascending order of neighborhood and epoch.
	Epochs []*Epoch
	// Totals lists the totals of Epochs that are not suspended.
	Totals total.List

	config Config
	// epochsByVersion holds Epochs by their field Latest.
	epochsByVersion map[*rostercache.Epoch]*Epoch
}

// Config holds what a Mesh needs of its node.
type Config struct {
	// MaxReportSize bounds the bytes of the node's unsettled reports. Zero selects defaultMaxReportSize.
	MaxReportSize int
	// NewSource connects the collection of a new epoch to the components that send its datagrams.
	NewSource func(*Epoch) collection.Source
}

// StartTerm starts a term of this node in mesh. The result has no epochs until UpdateEpochs.
func StartTerm(mesh *replica.Mesh, config Config) *Mesh {
	m := &Mesh{Mesh: mesh, Term: mesh.StartTerm(), config: config}
	m.Collection = collection.NewMesh(collection.Config{
		Mode: linkmode.Config{Timing: m.Timing, HasNAT: m.HasNAT(), NATSetAt: m.NATSetAt},
		Seed: uint32(m.DrawSeed()), ReplicaCount: len(m.State.Mesh.Replicas),
	}, m.Timer.Now)
	m.Term.MeterClock = &m.Collection.Clock
	return m
}

// DrawSeed returns a number that no other leader gets, and no call with another scope or time.
func (m *Mesh) DrawSeed(scope ...uint64) uint64 {
	seed := fnv.New64a()
	for _, value := range append(scope, uint64(m.Node), m.Center.GetIncarnation(), m.Term.Fence,
		uint64(m.Timer.Now)) {
		seed.Write(binary.BigEndian.AppendUint64(nil, value))
	}
	return seed.Sum64()
}

// UpdateEpochs sets m.Epochs from the neighborhoods' configs, and calls onUpdate for each. An epoch keeps its
// collection across the versions of its roster.
func (m *Mesh) UpdateEpochs(onUpdate func(*Epoch)) {
	previous := m.Epochs
	m.Epochs, m.epochsByVersion = nil, map[*rostercache.Epoch]*Epoch{}
	var collected []*collection.Epoch
	for _, n := range m.Neighborhoods {
		if n.Config == nil {
			continue
		}
		for _, e := range n.Config.Epochs {
			s := m.ensureEpoch(previous, n, e)
			s.Latest, s.collectionEnd = e, m.GetCollectionEnd(n)
			m.Epochs, m.epochsByVersion[e], collected = append(m.Epochs, s), s, append(collected, s.Epoch)
			if !m.HasNAT() {
				n.InheritAddresses(e)
			}
			s.Grow(len(e.Roster.Members))
			onUpdate(s)
		}
	}
	m.Collection.SetEpochs(collected)
}

func (m *Mesh) ensureEpoch(previous []*Epoch, n *replica.Neighborhood, e *rostercache.Epoch) *Epoch {
	for _, s := range previous {
		if s.Neighborhood == n && s.Latest.IsVersionOf(e) {
			return s
		}
	}
	s, r := &Epoch{Mesh: m, Neighborhood: n}, e.Roster
	s.Epoch = m.Collection.NewEpoch(collection.EpochConfig{
		Neighborhood: n.Number, Number: r.Epoch, Committee: r.Committee, Threshold: r.Threshold,
		ReportSize: e.Sizes.Report,
	}, m.config.NewSource(s))
	return s
}

// GetEpoch returns the epoch whose latest version is e. It requires that e was in its neighborhood's config at the last
// UpdateEpochs.
func (m *Mesh) GetEpoch(e *rostercache.Epoch) *Epoch { return m.epochsByVersion[e] }

// GetMeter returns meter with its epoch. It has the requirement of GetEpoch.
func (m *Mesh) GetMeter(meter replica.Meter) Meter { return Meter{meter, m.GetEpoch(meter.Epoch)} }

// IterateTotals yields all totals, including the suspended ones.
func (m *Mesh) IterateTotals(yield func(*total.Total) bool) {
	for _, s := range m.Epochs {
		for _, t := range s.Totals {
			if !yield(t.Total) {
				return
			}
		}
	}
}

// IsCollecting reports whether a failure of this node would now delay a current total.
func (m *Mesh) IsCollecting() bool { return len(m.Totals.GetCurrent()) > 0 }

// MakeTotalKey returns the key of an operation about the total of interval.
func (m *Mesh) MakeTotalKey(kind centerclient.Kind, interval uint32) centerclient.Key {
	return centerclient.Key{Kind: kind, Subject: interval, IsBacklog: m.Collection.IsBacklog(interval)}
}

// RequestFrozen reads the frozen set of interval from the center. It does nothing while n has maxReadCount operations,
// or the outcomes of a week's backlog would delay the operations of current totals.
func (m *Mesh) RequestFrozen(n *replica.Neighborhood, interval uint32, handle func(*rpc.Result)) {
	const maxReadCount = 64
	if n.CountOperations() >= maxReadCount {
		return
	}
	n.Request(m.MakeTotalKey(centerclient.GetFrozen, interval), func() *rpc.Operation {
		return &rpc.Operation{Kind: &rpc.Operation_GetFrozen{GetFrozen: &rpc.GetFrozen{Interval: interval}}}
	}, handle)
}
