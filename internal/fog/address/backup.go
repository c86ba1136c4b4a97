package address

// The center keeps a copy of the meters' addresses. Without it, replicas that have all lost their disks could ask
// no meter, and would wait for retries that are up to an interval apart. See journal/loss-of-every-disk.md.

import (
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// backup says when the leader compares the stored addresses with the center's copy.
type backup struct {
	mesh       *served.Mesh
	comparedAt time.Duration
	// dueAt is the time of the comparison that follows a move, or 0. earlyCount counts those of this half interval.
	dueAt      time.Duration
	earlyCount int
}

// schedule follows a move. The delay doubles with earlyCount, so that a restart of a whole mesh causes few backups.
func (b *backup) schedule() {
	if b.dueAt == 0 {
		b.dueAt = b.mesh.Timer.Now + b.mesh.Timing.RadioTimeout()<<b.earlyCount
		b.earlyCount++
		b.mesh.Timer.WakeBy(b.dueAt)
	}
}

// advance sends the center the addresses that have changed, at dueAt and twice per interval. The latter times are
// multiples of the period, because frequent failovers would postpone a delay from the start of the term for ever.
func (b *backup) advance() {
	now, period := b.mesh.Timer.Now, b.mesh.Timing.Interval/2
	switch {
	case b.mesh.HasNAT():
		return
	case now/period != b.comparedAt/period:
		b.earlyCount = 0
	case b.dueAt == 0:
		return
	case b.mesh.Timer.WaitUntil(b.dueAt):
		return
	}
	b.comparedAt, b.dueAt = now, 0
	for _, s := range b.mesh.Epochs {
		if !s.IsInForce(b.mesh.OpenInterval) {
			continue
		}
		for firstSlot := 0; firstSlot < len(s.Latest.Roster.Members); firstSlot += rpc.AddressBackupLength {
			sendBackup(s, firstSlot)
		}
	}
}

// sendBackup sends the addresses of s from firstSlot on, unless the center has them.
func sendBackup(s *served.Epoch, firstSlot int) {
	backup := &rpc.AddressBackup{Epoch: uint32(s.Number), FirstSlot: uint32(firstSlot)}
	for slot := firstSlot; slot < min(firstSlot+rpc.AddressBackupLength, len(s.Latest.Roster.Members)); slot++ {
		address, _ := s.GetAddress(slot).MarshalBinary() // it never fails
		backup.Addresses = append(backup.Addresses, address)
	}
	stored := s.Neighborhood.Config.AddressBackups
	if proto.Equal(backup, stored[backup.FirstSlot]) {
		return
	}
	operationKey := centerclient.Key{Kind: centerclient.StoreAddresses, Subject: backup.FirstSlot}
	s.Neighborhood.Request(operationKey, func() *rpc.Operation {
		return &rpc.Operation{Kind: &rpc.Operation_StoreAddresses{StoreAddresses: backup}}
	}, func(result *rpc.Result) {
		if result.Code == rpc.Code_CODE_OK {
			stored[backup.FirstSlot] = backup
		}
	})
}
