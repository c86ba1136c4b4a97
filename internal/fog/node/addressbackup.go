package node

// The center keeps a copy of the meters' addresses. Without it, replicas that have all lost their disks could ask
// no meter, and would wait for retries that are up to an interval apart. See journal/loss-of-every-disk.md.

import (
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// backupSchedule says when the leader compares the addresses with the center's.
type backupSchedule struct {
	comparedAt time.Duration
	// dueAt is the time of the comparison that follows a move, or 0. earlyCount counts those of this half interval.
	dueAt      time.Duration
	earlyCount int
}

// scheduleAddressBackup follows a move. The delay doubles, so that a restart of a whole mesh causes few backups.
func (l *leader) scheduleAddressBackup() {
	if b := &l.backups; b.dueAt == 0 {
		b.dueAt = l.mesh.Timer.Now + l.timing.RadioTimeout()<<b.earlyCount
		b.earlyCount++
		l.mesh.Timer.WakeBy(b.dueAt)
	}
}

// backUpAddresses sends the center the addresses that have changed, soon after a move and twice per interval. The
// latter times do not count from the start of the leadership, or frequent failovers would postpone them for ever.
func (l *leader) backUpAddresses() {
	b, now, period := &l.backups, l.mesh.Timer.Now, l.timing.Interval/2
	switch {
	case l.collection.HasNAT:
		return
	case now/period != b.comparedAt/period:
		b.earlyCount = 0
	case b.dueAt == 0:
		return
	case now < b.dueAt:
		l.mesh.Timer.WakeBy(b.dueAt)
		return
	}
	b.comparedAt, b.dueAt = now, 0
	for _, s := range l.epochs {
		if !s.IsInForce(l.openInterval) {
			continue
		}
		for firstSlot := 0; firstSlot < len(s.epoch.Roster.Members); firstSlot += rpc.AddressBackupLength {
			s.backUpAddresses(firstSlot)
		}
	}
}

func (s *servedEpoch) backUpAddresses(firstSlot int) {
	backup := &rpc.AddressBackup{Epoch: uint32(s.Number), FirstSlot: uint32(firstSlot)}
	for slot := firstSlot; slot < min(firstSlot+rpc.AddressBackupLength, len(s.epoch.Roster.Members)); slot++ {
		address, _ := s.GetAddress(slot).MarshalBinary() // it never fails
		backup.Addresses = append(backup.Addresses, address)
	}
	stored := s.group.Config.AddressBackups
	if proto.Equal(backup, stored[backup.FirstSlot]) {
		return
	}
	operationKey := centerclient.Key{Kind: centerclient.StoreAddresses, Subject: backup.FirstSlot}
	s.group.Request(operationKey, func() *rpc.Operation {
		return &rpc.Operation{Kind: &rpc.Operation_StoreAddresses{StoreAddresses: backup}}
	}, func(result *rpc.Result) {
		if result.Code == rpc.Code_CODE_OK {
			stored[backup.FirstSlot] = backup
		}
	})
}
