package ledger

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
	"fogsum.example/fogsum/internal/protocol/trust"
)

const fleetNeighborhoodCount, fleetMeterCount, epochLength = 4800, 500, 30 * 96

// diskScanner implements the Scan method of keyvalue.Reader.
type diskScanner struct {
	keyvalue.Reader
	database *pebble.DB
}

func (d diskScanner) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	iterator, err := d.database.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && visit(iterator.Key(), iterator.Value()); {
		isValid = iterator.Next()
	}
	return errors.Join(iterator.Error(), iterator.Close())
}

func formatFleetMeterID(neighborhood uint32, slot int) string {
	return fmt.Sprintf("E00%014d", int(neighborhood)*fleetMeterCount+slot)
}

// storeFleetRosters stores the rosters of 2.4 million meters. They are copies of one signed roster
// with other IDs and intervals, because the lookup checks no signature.
func storeFleetRosters(b *testing.B, epochCount int) (diskScanner, *State) {
	random := rand.NewChaCha8([32]byte{})
	generateKey := func() keys.Public {
		seed := make([]byte, keys.Size)
		schemetest.Must(random.Read(seed))
		return schemetest.Must(keys.NewPrivate(seed)).Public()
	}
	spec := roster.Spec{
		NeighborhoodID: "n", Epoch: 1, Version: 1, Scheme: scheme.ElGamal,
		FirstInterval: 1, ExpiryInterval: 2 * epochLength,
	}
	for slot := range fleetMeterCount {
		spec.Members = append(spec.Members,
			roster.Member{ID: fmt.Sprint(slot), Key: generateKey(), EpochKey: generateKey()})
	}
	signingKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	_, authority := trust.SelfCertify(signingKey)
	template := schemetest.Must(roster.New(spec, random))
	schemetest.Must(0, template.Sign(&deployment.Deployment{
		ID: make([]byte, deployment.IDSize), Timing: deployment.DefaultTiming(), CenterAgreementKey: generateKey(),
		CenterSigningKey: deployment.Hex(signingKey.Public().(ed25519.PublicKey)),
	}, authority))

	database, state := schemetest.Must(pebble.Open(b.TempDir(), &pebble.Options{DisableWAL: true})), newState()
	b.Cleanup(func() { schemetest.Must(0, database.Close()) })
	for number := range uint32(fleetNeighborhoodCount) {
		r := *template
		r.Neighborhood, r.Members = number, slices.Clone(template.Members)
		for epoch := range epochCount {
			r.Epoch, r.FirstInterval = uint16(epoch+1), uint32(1+epoch*epochLength)
			r.IssuedInterval, r.ExpiryInterval = r.FirstInterval, r.FirstInterval+2*epochLength
			for slot := range r.Members {
				r.Members[slot].ID, r.Members[slot].From = formatFleetMeterID(number, slot), r.FirstInterval
			}
			key := makeKey(prefixRoster, number, uint32(r.Epoch))
			schemetest.Must(0, database.Set(key, schemetest.Must(r.MarshalBinary()), pebble.NoSync))
		}
		state.groups.ReplaceOrInsert(number,
			&Group{Group: &ledgerpb.Group{Number: number}, Rosters: RosterSummaries{state.summarizeRoster(&r)}})
	}
	schemetest.Must(0, database.Flush())
	return diskScanner{database: database}, state
}

// BenchmarkMeterLookup finds one of 2.4 million meters, after a month and after a year of epochs.
func BenchmarkMeterLookup(b *testing.B) {
	for _, epochCount := range []int{1, 12} {
		b.Run(fmt.Sprint("epochs=", epochCount), func(b *testing.B) {
			reader, state := storeFleetRosters(b, epochCount)
			var index RosterIndex
			start, random := time.Now(), rand.New(rand.NewPCG(1, 2))
			for _, group := range state.Groups() {
				schemetest.Must(0, index.UpdateGroup(reader, group))
			}
			indexingDuration := time.Since(start)
			for b.Loop() {
				number, slot := random.Uint32N(fleetNeighborhoodCount), random.IntN(fleetMeterCount)
				meterID := formatFleetMeterID(number, slot)
				found := schemetest.Must(index.ReadMemberships(b.Context(), reader, state, meterID))
				if len(found) != epochCount || found[0].Roster.Neighborhood != number || found[0].Slot != slot {
					b.Fatalf("meter %s has %d memberships, expected %d in its slot", meterID, len(found), epochCount)
				}
			}
			b.ReportMetric(indexingDuration.Seconds(), "indexing-s")
		})
	}
}
