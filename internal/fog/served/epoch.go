package served

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/rostercache"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Past Config.MaxReportSize, meters keep their reports until they are requested. A
// neighborhood with fewer than shortBacklogCount intervals may use its second half.
const defaultMaxReportSize, shortBacklogCount = 256 << 20, 8

// Epoch connects the collection of one epoch to its roster and its records. It has the methods of collection.Source
// that send nothing.
type Epoch struct {
	*collection.Epoch
	Mesh         *Mesh
	Neighborhood *replica.Neighborhood
	// Latest is the latest version of the roster.
	Latest *rostercache.Epoch
	// HasDiagnosis means that a fault has been seen in this epoch, whose meters may be asked even without a total.
	HasDiagnosis bool

	// collectionEnd is Mesh.GetCollectionEnd as of the last Mesh.UpdateEpochs.
	collectionEnd uint32
	// hasRefusedStore means that CanStore has returned false since the last RetryRefusedReports.
	hasRefusedStore bool
}

// GetMember returns the meter in slot.
func (s *Epoch) GetMember(slot int) Meter { return Meter{s.Neighborhood.GetMeter(s.Latest, slot), s} }

// IsDropped reports whether the center has dropped or revoked the epoch. Queued datagrams may still refer to it.
func (s *Epoch) IsDropped() bool {
	return !s.Latest.IsVersionOf(s.Neighborhood.Config.FindEpoch(s.Number))
}

// IsInForce implements collection.Source. The first epoch also counts for the intervals before it.
func (s *Epoch) IsInForce(interval uint32) bool {
	config := s.Neighborhood.Config
	return s.Latest.IsVersionOf(cmp.Or(config.FindEpochInForce(interval), config.Epochs[0]))
}

// GetAddress implements collection.Source.
func (s *Epoch) GetAddress(slot int) netip.AddrPort {
	return s.GetMember(slot).GetStoredAddress().AddrPort
}

// GetCapabilities implements collection.Source.
func (s *Epoch) GetCapabilities(slot int) wire.Capabilities { return s.Latest.GetCapabilities(slot) }

// HasFencedMajority implements collection.Source.
func (s *Epoch) HasFencedMajority() bool { return s.Neighborhood.HasFencedMajority() }

// GetUnknownSince implements collection.Source.
func (s *Epoch) GetUnknownSince() (uint32, bool) { return s.Neighborhood.GetUnknownSince() }

// MayLackReceiptedReports implements collection.Source.
func (s *Epoch) MayLackReceiptedReports(interval uint32) bool {
	m := s.Mesh
	firstReportAt := m.Collection.GetCloseTime(interval) - m.Timing.SkewTolerance()
	return !s.Neighborhood.HasFencedMajority() && m.InformedAt > firstReportAt
}

// CanStore implements collection.Source. The second half of maxReportSize is reserved for the neighborhoods with a
// short backlog, so that one that stays below its floor cannot stop the others. That half is counted per mesh, because
// the leader of another mesh decides what this node stores for it.
func (s *Epoch) CanStore(interval uint32) bool {
	records, size := s.Neighborhood.Records, s.Mesh.Log.State.ReportSize()
	maxReportSize := cmp.Or(s.Mesh.config.MaxReportSize, defaultMaxReportSize)
	sharedSize := maxReportSize / 2
	if s.Mesh.Collection.IsBacklog(interval) {
		// What an expiry frees goes to the next current total. Fetching a backlog into it would double the airtime.
		sharedSize -= maxReportSize / 16
	}
	canStore := size < sharedSize || records.Table(s.Latest.GetReportKey(interval)) != nil ||
		records.CountReportTables() < shortBacklogCount && s.Mesh.GetReportSize() < maxReportSize
	s.hasRefusedStore = s.hasRefusedStore || !canStore
	return canStore
}

// RetryRefusedReports follows a change that may have freed memory.
func (s *Epoch) RetryRefusedReports() {
	if s.hasRefusedStore {
		s.hasRefusedStore = false
		s.Reschedule()
	}
}

// HasOpenCollector reports whether a datagram may be sent to some meter of the epoch.
func (s *Epoch) HasOpenCollector() bool {
	return slices.ContainsFunc(s.Mesh.Collection.ListCollectors(), func(c *collection.Collector) bool {
		return c.IsOpen() && s.IsIn(c)
	})
}

// EpochMap holds the state that one component has for each epoch. The zero EpochMap is empty.
type EpochMap[T any] struct {
	values map[*Epoch]*T
}

// Get returns the state of s, which is at first the zero T. The states of dropped epochs are deleted only when another
// is added, so that the datagrams which are queued for them can still be sent.
func (m *EpochMap[T]) Get(s *Epoch) *T {
	value := m.values[s]
	if value == nil {
		if m.values == nil {
			m.values = map[*Epoch]*T{}
		}
		maps.DeleteFunc(m.values, func(other *Epoch, _ *T) bool { return other.IsDropped() })
		value = new(T)
		m.values[s] = value
	}
	return value
}
