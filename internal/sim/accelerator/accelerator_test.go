package accelerator

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemes"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

func drawBytes(random *rand.ChaCha8, length int) []byte {
	data := make([]byte, length)
	_, _ = random.Read(data)
	return data
}

func TestKeyAgreementMatchesLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{2})
	// Half of the random peers are on the twist, as 2 is, and half have the unused top bit set.
	peers := []keys.Public{keys.Public(bytes.Repeat([]byte{0xff}, keys.Size)), {9}, {2}}
	for range 60 {
		peers = append(peers, keys.Public(drawBytes(random, keys.Size)))
	}
	onCurve := slices.DeleteFunc(slices.Clone(peers), func(peer keys.Public) bool {
		return len(buildTables([]keys.Public{peer})) == 0
	})
	if len(onCurve) < len(peers)/4 {
		t.Fatalf("only %d of %d peers have a table", len(onCurve), len(peers))
	}
	withLowOrder := []keys.Public{{9}, {1}}
	for _, list := range [][]keys.Public{onCurve, slices.Repeat(onCurve, 4), peers, withLowOrder} {
		var accelerator Neighborhood
		for callCount := range 20 {
			encoded := drawBytes(random, keys.Size)
			if callCount >= 18 {
				encoded = bytes.Repeat([]byte{byte(18 - callCount)}, keys.Size)
			}
			key := schemetest.Must(keys.NewPrivate(encoded))
			expected, expectedErr := key.AgreeAll(list)
			if secrets, err := accelerator.AgreeAll(key, list); !slices.Equal(secrets, expected) ||
				(err == nil) != (expectedErr == nil) {
				t.Fatalf("call %d with %d peers differs from the library: error %v, expected %v",
					callCount, len(list), err, expectedErr)
			}
		}
	}
}

func TestAcceleratedMetersComputeTheSameBytes(t *testing.T) {
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
		n, included := schemetest.NewNeighborhood(t, id, 9, 9), schemetest.NewSlotRange(1, 9)
		params := n.Params
		params.Accelerator = new(Neighborhood)
		accelerated := schemetest.Must(schemes.NewEpoch(params))
		for slot, wh := range []int64{0, 1, -1, 2, -2, 1234, -4321, scheme.MaxReadingWh, -scheme.MaxReadingWh} {
			computeOutputs := func(epoch scheme.Epoch) []byte {
				secrets, interval := n.Meters[slot].Secrets, uint32(slot/2)
				state, offsets, err := epoch.SetUpMeter(secrets)
				if err != nil {
					t.Fatal(err)
				}
				holderState := schemetest.Must(epoch.SetUpHolder(secrets, slot, n.Members, nil))
				return slices.Concat(state, offsets, holderState,
					schemetest.Must(epoch.Encrypt(rand.NewChaCha8([32]byte{}), state, interval, wh)),
					schemetest.Must(epoch.Respond(holderState, interval, included)))
			}
			if !bytes.Equal(computeOutputs(accelerated), computeOutputs(n.Epoch)) {
				t.Errorf("outputs of slot %d for %d Wh differ from the library's", slot, wh)
			}
		}
	})
}

func TestCachedVerificationDependsOnEveryInput(t *testing.T) {
	var accelerator Neighborhood
	key, message := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), []byte("message")
	inputs := [][]byte{key.Public().(ed25519.PublicKey), message, ed25519.Sign(key, message)}
	for index, input := range inputs {
		for _, expected := range []bool{true, false} {
			if isValid := accelerator.VerifySignature(inputs[0], inputs[1], inputs[2]); isValid != expected {
				t.Errorf("input %d: VerifySignature = %t, expected %t", index, isValid, expected)
			}
			input[0] ^= 1
		}
	}
}

func TestTablesExistOnlyWhileTheyAreReused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tables peerTables
		peers := []keys.Public{{9}}
		if tables.getTables(peers) != nil || tables.getTables(peers) == nil {
			t.Error("expected tables from the second call on")
		}
		time.Sleep(2 * tableIdleTimeout)
		if tables.getTables(peers) != nil || tables.getTables([]keys.Public{{10}}) != nil {
			t.Error("expected no tables after the idle timeout, or for other peers")
		}
	})
}
