package node

import (
	"cmp"
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// servedEpoch connects a leader's collection of one epoch to its roster, its records and the
// meter link. It implements collection.Source.
type servedEpoch struct {
	*collection.Epoch
	leader *leader
	group  *group
	// epoch is the latest version.
	epoch  *epoch
	totals map[uint32]*total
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
	// hasRefusedStore means that CanStore has returned false since the last update of the totals.
	hasRefusedStore bool
}

// serveEpoch returns the collection of e, which continues that of an earlier version.
func (l *leader) serveEpoch(g *group, e *epoch) *servedEpoch {
	r := e.roster
	if e.served == nil || e.served.leader != l {
		e.served = &servedEpoch{leader: l, group: g, sources: map[int]sources{}, noticeIntervals: map[uint16]uint32{}}
		e.served.Epoch = l.collection.NewEpoch(collection.EpochConfig{
			Neighborhood: g.neighborhood, Number: r.Epoch, Committee: r.Committee, Threshold: r.Threshold,
			ReportSize: e.sizes.Report,
		}, e.served)
	}
	e.served.epoch, g.config.collectedBefore = e, l.getCollectionEnd(g)
	e.served.inheritAddresses()
	e.served.Grow(len(r.Members))
	e.served.announceReset()
	return e.served
}

// inheritAddresses gives each meter without an address that of its other epochs. It may sync only once it is asked.
func (s *servedEpoch) inheritAddresses() {
	if s.leader.collection.HasNAT || len(s.group.config.epochs) == 1 ||
		s.group.Records.Table(s.epoch.getTableKey(store.KindAddress)).Count() == len(s.epoch.roster.Members) {
		return
	}
	for slot := range s.epoch.roster.Members {
		if m := s.getMeter(slot); !m.getStoredAddress().IsValid() {
			for alias := range m.iterateAliases {
				if stored := alias.getStoredAddress(); stored.IsValid() {
					m.storeFirstAddress(stored.AddrPort)
				}
			}
		}
	}
}

// getState requires that this node leads, and that its totals are not stale.
func (m meter) getState() *collection.Meter { return m.epoch.served.GetMeter(m.slot) }

func (s *servedEpoch) getMeter(slot int) meter { return meter{s.group, s.epoch, slot} }

// IsInForce implements collection.Source.
func (s *servedEpoch) IsInForce(interval uint32) bool {
	inForce := s.group.config.findEpochInForce(interval)
	return cmp.Or(inForce, s.group.config.epochs[0]).served == s // s.epoch may be an earlier version
}

// GetAddress implements collection.Source.
func (s *servedEpoch) GetAddress(slot int) netip.AddrPort {
	return s.getMeter(slot).getStoredAddress().AddrPort
}

func (s *servedEpoch) getReportKey(interval uint32) store.TableKey {
	return store.TableKey{Kind: store.KindReport, Epoch: s.Number, Interval: interval}
}

// CanStore implements collection.Source. Half of the memory is kept for the neighborhoods with a
// short backlog, so that one that stays below its floor takes none of theirs. Nor does another mesh, whose
// leader decides what this node stores.
func (s *servedEpoch) CanStore(interval uint32) bool {
	records, size := s.group.Records, s.leader.node.log.State.ReportSize()
	maxReportSize := cmp.Or(s.leader.node.MaxReportSize, defaultMaxReportSize)
	sharedSize := maxReportSize / 2
	if s.leader.collection.IsBacklog(interval) {
		// What an expiry frees goes to the next current total. Fetching a backlog into it would double the airtime.
		sharedSize -= maxReportSize / 16
	}
	canStore := size < sharedSize || records.Table(s.getReportKey(interval)) != nil ||
		records.CountReportTables() < shortBacklogCount && s.leader.mesh.getReportSize() < maxReportSize
	s.hasRefusedStore = s.hasRefusedStore || !canStore
	return canStore
}

// GetDetour implements collection.Source.
func (s *servedEpoch) GetDetour(state *collection.Meter) time.Duration {
	return s.leader.mesh.estimateRoundTrip(s.leader.selectPath(s.getMeter(int(state.Slot))).gateway)
}

// SendRequest implements collection.Source.
func (s *servedEpoch) SendRequest(state *collection.Meter, request wire.ReportRequest) {
	var buffer [wire.ReportRequestSize]byte
	request.Generation = s.group.getGeneration(request.Interval)
	s.leader.send(s.getMeter(int(state.Slot)), wire.TypeReportRequest, request.Append(buffer[:0]))
	s.leader.node.stats.ReportRequests++
	s.notifySilentMeter(state)
}
