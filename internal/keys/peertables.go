package keys

// X25519 through fixed-base tables on the birationally equivalent Edwards curve.
// A clamped private key is 8*k with k below the group order, and the secret is the
// u coordinate of k*(8*P). See journal/key-setup.md.

import (
	"slices"
	"sync"
	"time"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"fogsum.example/fogsum/internal/curve"
)

const (
	// peerTableRows gives 12 KiB per peer.
	peerTableRows = 16
	// tableIdleTimeout is the time without a call after which tables are freed.
	tableIdleTimeout = time.Second
)

// PeerTables speeds up key agreement when many private keys in one process agree
// with the same list of peers, as simulated meters do. It holds no secret and
// changes no result. It builds its tables at the second consecutive call with
// one list, so a lone meter never pays for them. The zero value is ready for use,
// and it is safe for concurrent use.
type PeerTables struct {
	mutex sync.Mutex
	peers []Public
	// tables has a nil element for each peer that is not on the curve or has low order.
	tables []curve.Table
	timer  *time.Timer
}

// AgreeAll returns the result of key.AgreeAll(peers).
func (t *PeerTables) AgreeAll(key *Private, peers []Public) ([]Secret, error) {
	tables := t.getTables(peers)
	if tables == nil {
		return key.AgreeAll(peers)
	}
	scalar := key.divideByCofactor()
	numerators, denominators := make([]field.Element, len(peers)), make([]field.Element, len(peers))
	for index, table := range tables {
		denominators[index].One()
		if table != nil {
			// u = (1+y) / (1-y).
			_, y, z, _ := table.Multiply(new(edwards25519.Point), scalar).ExtendedCoordinates()
			numerators[index].Add(z, y)
			denominators[index].Subtract(z, y)
		}
	}
	curve.InvertElements(denominators)
	secrets := make([]Secret, len(peers))
	for index, table := range tables {
		var err error
		if table != nil {
			secrets[index] = Secret(numerators[index].Multiply(&numerators[index], &denominators[index]).Bytes())
		} else if secrets[index], err = key.Agree(peers[index]); err != nil {
			return nil, err
		}
	}
	return secrets, nil
}

// Release frees the tables before the idle timeout does.
func (t *PeerTables) Release() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.peers, t.tables = nil, nil
}

func (t *PeerTables) getTables(peers []Public) []curve.Table {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.timer != nil {
		t.timer.Stop()
	}
	if !slices.Equal(t.peers, peers) {
		t.peers, t.tables = slices.Clone(peers), nil
	} else if t.tables == nil {
		for _, peer := range peers {
			t.tables = append(t.tables, peer.buildTable())
		}
	}
	t.timer = time.AfterFunc(tableIdleTimeout, t.Release)
	return t.tables
}

// buildTable returns the table of 8*P, where P has y = (u-1) / (u+1).
func (p Public) buildTable() curve.Table {
	var u, y field.Element
	one := new(field.Element).One()
	_, _ = u.SetBytes(p[:]) // It fails only if the length is not 32.
	y.Subtract(&u, one)
	point, err := curve.DecodePoint(y.Multiply(&y, u.Invert(u.Add(&u, one))).Bytes())
	if err != nil || point.MultByCofactor(&point).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return nil
	}
	return curve.NewTable(&point, peerTableRows)
}

// divideByCofactor returns the clamped private key divided by 8.
func (p *Private) divideByCofactor() *edwards25519.Scalar {
	var wide [64]byte
	copy(wide[:], p.secret[:])
	wide[Size-1] = wide[Size-1]&127 | 64
	for index := range Size {
		wide[index] = wide[index]>>3 | wide[index+1]<<5
	}
	return curve.ReduceScalar(wide)
}
