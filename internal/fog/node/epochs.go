package node

import (
	"cmp"
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/metersync"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/rostercache"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// servedEpoch connects a leader's collection of one epoch to its roster, its records and the
// meter link. It implements collection.Source.
type servedEpoch struct {
	*collection.Epoch
	leader *leader
	group  *replica.Neighborhood
	// epoch is the latest version.
	epoch *rostercache.Epoch
	// responders holds the holders that have sent a new share response since their last share request.
	responders slotset.Set
	// sources holds those of each slot. It is empty without a NAT.
	sources map[int]sources
	// noticeIntervals holds, by slot, the interval of the last route notice.
	noticeIntervals map[uint16]uint32
	// announcedResetAt is the time at which announceReset last queued its notices.
	announcedResetAt time.Duration
	// announcements is in descending order of interval.
	announcements []*announcement
	// collectionEnd is leader.getCollectionEnd as of the last update of the totals.
	collectionEnd uint32
	// hasRefusedStore means that CanStore has returned false since the last update of the totals.
	hasRefusedStore bool
}

// serveEpoch returns the collection of e, which continues that of an earlier version.
func (l *leader) serveEpoch(g *replica.Neighborhood, e *rostercache.Epoch) *servedEpoch {
	r := e.Roster
	if getServed(e) == nil || getServed(e).leader != l {
		e.Served = &servedEpoch{leader: l, group: g, sources: map[int]sources{}, noticeIntervals: map[uint16]uint32{}}
		getServed(e).Epoch = l.collection.NewEpoch(collection.EpochConfig{
			Neighborhood: g.Number, Number: r.Epoch, Committee: r.Committee, Threshold: r.Threshold,
			ReportSize: e.Sizes.Report,
		}, getServed(e))
	}
	getServed(e).epoch, getServed(e).collectionEnd = e, l.getCollectionEnd(g)
	getServed(e).inheritAddresses()
	getServed(e).Grow(len(r.Members))
	getServed(e).announceReset()
	return getServed(e)
}

// inheritAddresses gives each meter without an address that of its other epochs. It may sync only once it is asked.
func (s *servedEpoch) inheritAddresses() {
	if s.leader.collection.HasNAT || len(s.group.Config.Epochs) == 1 ||
		s.group.Records.Table(s.epoch.GetTableKey(store.KindAddress)).Count() == len(s.epoch.Roster.Members) {
		return
	}
	for slot := range s.epoch.Roster.Members {
		if m := s.getMeter(slot); !m.GetStoredAddress().IsValid() {
			for alias := range m.IterateAliases {
				if stored := alias.GetStoredAddress(); stored.IsValid() {
					m.StoreFirstAddress(stored.AddrPort)
				}
			}
		}
	}
}

// getState requires that this node leads, and that its totals are not stale.
func getState(m replica.Meter) *collection.Meter { return getServed(m.Epoch).GetMeter(m.Slot) }

func (s *servedEpoch) getMeter(slot int) replica.Meter { return s.group.GetMeter(s.epoch, slot) }

// IsInForce implements collection.Source.
func (s *servedEpoch) IsInForce(interval uint32) bool {
	inForce := s.group.Config.FindEpochInForce(interval)
	return getServed(cmp.Or(inForce, s.group.Config.Epochs[0])) == s // s.epoch may be an earlier version
}

// GetAddress implements collection.Source.
func (s *servedEpoch) GetAddress(slot int) netip.AddrPort {
	return s.getMeter(slot).GetStoredAddress().AddrPort
}

// CanStore implements collection.Source. Half of the memory is kept for the neighborhoods with a
// short backlog, so that one that stays below its floor takes none of theirs. Nor does another mesh, whose
// leader decides what this node stores.
func (s *servedEpoch) CanStore(interval uint32) bool {
	records, size := s.group.Records, s.leader.mesh.Log.State.ReportSize()
	maxReportSize := cmp.Or(s.leader.node.MaxReportSize, defaultMaxReportSize)
	sharedSize := maxReportSize / 2
	if s.leader.collection.IsBacklog(interval) {
		// What an expiry frees goes to the next current total. Fetching a backlog into it would double the airtime.
		sharedSize -= maxReportSize / 16
	}
	canStore := size < sharedSize || records.Table(s.epoch.GetReportKey(interval)) != nil ||
		records.CountReportTables() < shortBacklogCount && s.leader.mesh.GetReportSize() < maxReportSize
	s.hasRefusedStore = s.hasRefusedStore || !canStore
	return canStore
}

// GetDetour implements collection.Source.
func (s *servedEpoch) GetDetour(state *collection.Meter) time.Duration {
	return s.leader.mesh.EstimateRoundTrip(s.leader.selectPath(s.getMeter(int(state.Slot))).Gateway)
}

// SendRequest implements collection.Source.
func (s *servedEpoch) SendRequest(state *collection.Meter, request wire.ReportRequest) {
	var buffer [wire.ReportRequestSize]byte
	request.Generation = s.group.GetGeneration(request.Interval)
	s.leader.send(s.getMeter(int(state.Slot)), wire.TypeReportRequest, request.Append(buffer[:0]))
	s.leader.mesh.Counters.ReportRequests++
	s.notifySilentMeter(state)
}

// getServed returns nil, or the collection of e in the last term of this node.
func getServed(e *rostercache.Epoch) *servedEpoch {
	s, _ := e.Served.(*servedEpoch)
	return s
}

// MayBePaused implements collection.Source.
func (s *servedEpoch) MayBePaused(slot int, interval uint32) bool {
	return metersync.MayBePaused(s.getMeter(slot), interval)
}

// HasFencedMajority implements collection.Source.
func (s *servedEpoch) HasFencedMajority() bool { return s.group.HasFencedMajority() }

// MayLackReceiptedReports implements collection.Source.
func (s *servedEpoch) MayLackReceiptedReports(interval uint32) bool {
	l := s.leader
	firstReportAt := l.collection.GetCloseTime(interval) - l.timing.SkewTolerance()
	return !s.group.HasFencedMajority() && l.mesh.InformedAt > firstReportAt
}
