package service

// Clock notices inform operators and decide nothing, so they are not in the ledger. Each center node
// keeps the latest in memory, and polls the others for those that fog nodes have sent to them.

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const (
	// maxClockNoticeCount bounds each log, because a wrong time server makes every meter send notices.
	maxClockNoticeCount = 100_000
	// clockNoticeBatchSize keeps the response that also carries a node's clock small.
	clockNoticeBatchSize = 5000

	meterClockRemedy = "Correct the meters' clocks. If meters of many neighborhoods have the same error, " +
		"check the center's clock first: they report their readings once it is right."
)

// clockNoticeLog keeps the latest maxClockNoticeCount notices.
type clockNoticeLog struct {
	mutex sync.Mutex
	// notices is only appended to and resliced, so a reader may keep it.
	notices []*rpc.ClockNotice
	// revision counts the notices that were ever appended.
	revision uint64
}

func (l *clockNoticeLog) appendNotices(notices ...*rpc.ClockNotice) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.notices, l.revision = append(l.notices, notices...), l.revision+uint64(len(notices))
	l.notices = l.notices[max(len(l.notices)-maxClockNoticeCount, 0):]
}

func (l *clockNoticeLog) getNotices() (_ []*rpc.ClockNotice, revision uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clip(l.notices), l.revision
}

// RecordClockNotices stores the notices of the neighborhoods of which node is a replica.
func (s *Service) RecordClockNotices(node uint32, notices []*rpc.ClockNotice, now time.Time) {
	for _, notice := range notices {
		if group := s.ledger.GetState().GetGroup(notice.Neighborhood); group != nil &&
			slices.Contains(group.Replicas, node) {
			s.ownClockNotices.appendNotices(&rpc.ClockNotice{
				Neighborhood: notice.Neighborhood, Epoch: notice.Epoch, Slot: notice.Slot, ErrorS: notice.ErrorS,
				ReceivedUnixMs: now.UnixMilli(),
			})
		}
	}
}

// ListClockNotices returns a batch of the notices that RecordClockNotices has stored after a revision
// that it has returned before, and the revision of the last one.
func (s *Service) ListClockNotices(after uint64) (notices []*rpc.ClockNotice, revision uint64) {
	notices, revision = s.ownClockNotices.getNotices()
	if after <= revision { // Otherwise this node has restarted.
		notices = notices[len(notices)-int(min(revision-after, uint64(len(notices)))):]
	}
	remainingCount := max(len(notices)-clockNoticeBatchSize, 0)
	return notices[:len(notices)-remainingCount], revision - uint64(remainingCount)
}

// MergeClockNotices stores the result of ListClockNotices of another center node.
func (s *Service) MergeClockNotices(notices []*rpc.ClockNotice) {
	s.peerClockNotices.appendNotices(notices...)
}

// listWrongClocks returns the latest recent notice of each meter, by neighborhood and meter ID.
func (b *statusBuilder) listWrongClocks(reader keyvalue.Reader) (map[uint32]map[string]*rpc.ClockNotice, error) {
	own, _ := b.ownClockNotices.getNotices()
	merged, _ := b.peerClockNotices.getNotices()
	latest, maxAge := map[uint32]map[string]*rpc.ClockNotice{}, recentIntervalCount*b.config.Deployment.Timing.Interval
	for _, notice := range slices.Concat(own, merged) {
		group := b.state.GetGroup(notice.Neighborhood)
		if group == nil || b.now.Sub(time.UnixMilli(notice.ReceivedUnixMs)).Abs() > maxAge {
			continue
		}
		r := group.FindEpoch(notice.Epoch)
		if r == nil || int(notice.Slot) >= r.MemberCount {
			continue
		}
		record := &ledger.Record{Epoch: notice.Epoch}
		record.Interval = r.FirstInterval
		ids, err := b.listMeterIDs(reader, group, record, slotset.New(int(notice.Slot)))
		if err != nil {
			return nil, err
		} else if len(ids) == 0 {
			continue // The epoch has just been revoked.
		}
		if latest[notice.Neighborhood] == nil {
			latest[notice.Neighborhood] = map[string]*rpc.ClockNotice{}
		}
		byID, id := latest[notice.Neighborhood], ids[0]
		if notice.ReceivedUnixMs >= byID[id].GetReceivedUnixMs() {
			byID[id] = notice
		}
	}
	return latest, nil
}

func (b *statusBuilder) checkMeterClocks(reader keyvalue.Reader) error {
	wrongClocks, err := b.listWrongClocks(reader)
	for _, neighborhood := range slices.Sorted(maps.Keys(wrongClocks)) {
		byID := wrongClocks[neighborhood]
		notices := slices.SortedFunc(maps.Values(byID), func(a, b *rpc.ClockNotice) int {
			return cmp.Compare(a.ErrorS, b.ErrorS)
		})
		b.addFinding("meter_clock", b.state.GetGroup(neighborhood), slices.Sorted(maps.Keys(byID)),
			"Meters that missed a total in the last %d intervals because of their clock: %d. "+
				"They are %+d to %+d s off the center's time.",
			recentIntervalCount, len(byID), notices[0].ErrorS, notices[len(notices)-1].ErrorS)
	}
	return err
}
