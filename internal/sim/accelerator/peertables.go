package accelerator

// X25519 through fixed-base tables on the birationally equivalent Edwards curve.
// A clamped private key is 8*k with k below the group order, and the secret is the
// u coordinate of k*(8*P). See journal/key-setup.md.

import (
	"slices"
	"sync"
	"time"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/sim/accelerator/comb"
)

const (
	// Tables take 6 KiB per peer for a committee, and 3 KiB for a longer list.
	shortListLength, shortListRows, longListRows = 64, 8, 4
	// tableIdleTimeout is the time without a call after which tables are freed.
	tableIdleTimeout = 400 * time.Millisecond
)

// peerTables speeds up key agreement when many private keys agree with one list of
// peers. It builds its tables at the second consecutive call with that list.
type peerTables struct {
	mutex sync.Mutex
	peers []keys.Public
	// tables is nil until it is built, and empty if a peer is on the twist or has
	// low order, which no generated key does.
	tables []comb.Table
	timer  *time.Timer
}

// agreeAll returns the result of key.AgreeAll(peers).
func (t *peerTables) agreeAll(key *keys.Private, peers []keys.Public) ([]keys.Secret, error) {
	tables := t.getTables(peers)
	if len(tables) == 0 {
		return key.AgreeAll(peers)
	}
	scalar, secrets := divideByCofactor(key), make([]keys.Secret, 0, len(peers))
	var products [comb.BatchSize]comb.Point
	for batch := range slices.Chunk(tables, len(products)) {
		secrets = comb.AppendMontgomery(secrets, comb.AppendProducts(products[:0], scalar, batch...))
	}
	return secrets, nil
}

// releaseTables frees the tables before the idle timeout does.
func (t *peerTables) releaseTables() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.peers, t.tables = nil, nil
}

func (t *peerTables) getTables(peers []keys.Public) []comb.Table {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.timer != nil {
		t.timer.Stop()
	}
	if !slices.Equal(t.peers, peers) {
		t.peers, t.tables = slices.Clone(peers), nil
	} else if t.tables == nil {
		t.tables = buildTables(peers)
	}
	t.timer = time.AfterFunc(tableIdleTimeout, t.releaseTables)
	return t.tables
}

// buildTables returns the table of 8*P for each peer P.
func buildTables(peers []keys.Public) []comb.Table {
	tables, rowCount := make([]comb.Table, len(peers)), shortListRows
	if len(peers) > shortListLength {
		rowCount = longListRows
	}
	for index, peer := range peers {
		point, err := comb.DecodeMontgomery(peer)
		if err != nil || point.ClearCofactor().IsIdentity() {
			return []comb.Table{}
		}
		tables[index] = comb.NewTable(point, rowCount)
	}
	return tables
}

// divideByCofactor returns the clamped private key divided by 8.
func divideByCofactor(key *keys.Private) *edwards25519.Scalar {
	var wide [64]byte
	copy(wide[:], key.Bytes())
	wide[keys.Size-1] = wide[keys.Size-1]&127 | 64
	for index := range keys.Size {
		wide[index] = wide[index]>>3 | wide[index+1]<<5
	}
	return curve.ReduceScalar(wide)
}
