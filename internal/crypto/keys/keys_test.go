package keys

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var lowOrderEncodings = []string{
	"0000000000000000000000000000000000000000000000000000000000000000",
	"0100000000000000000000000000000000000000000000000000000000000000",
	"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
	"5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"0100000000000000000000000000000000000000000000000000000000000080",
}

func drawBytes(random *rand.ChaCha8, length int) []byte {
	data := make([]byte, length)
	_, _ = random.Read(data)
	return data
}

// drawKeys returns a private key and arbitrary peers: half of them are on the
// twist, and half have the unused top bit set.
func drawKeys(tb testing.TB, random *rand.ChaCha8, peerCount int) (*Private, []Public) {
	key, err := Generate(random)
	if err != nil {
		tb.Fatal(err)
	}
	peers := make([]Public, peerCount)
	for index := range peers {
		peers[index] = Public(drawBytes(random, Size))
	}
	return key, peers
}

func TestLowOrderKeysAreRefused(t *testing.T) {
	key, peers := drawKeys(t, rand.NewChaCha8([32]byte{3}), 30)
	for index, text := range lowOrderEncodings {
		var peer Public
		if err := peer.UnmarshalText([]byte(text)); err != nil {
			t.Fatal(err)
		}
		_, agreeErr := key.Agree(peer)
		withPeer := slices.Insert(slices.Clone(peers), 3*index, peer)
		_, agreeAllErr := key.AgreeAll(withPeer)
		for _, err := range []error{peer.Validate(), agreeErr, agreeAllErr} {
			if err == nil || !strings.Contains(err.Error(), text) {
				t.Errorf("error = %v, expected one that names %s", err, text)
			}
		}
	}
	public := key.Public()
	if err := public.Validate(); err != nil {
		t.Error(err)
	}
	if public[Size-1] |= 0x80; public.Validate() == nil {
		t.Error("Validate accepted a second encoding of a valid key")
	}
}
