// Package servedtest builds the mesh of a leader without a node, for the unit tests of the leader's components.
package servedtest

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemes"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/replication"
	"fogsum.example/fogsum/internal/fog/rostercache"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/fog/tuning"
	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// The first epoch begins at FirstInterval, and the second at SecondInterval. Both have the same MeterCount meters,
// the second in reverse order.
const (
	FirstInterval  = 100
	SecondInterval = 110
	MeterCount     = 10
)

// source sends nothing: the methods that Epoch lacks panic.
type source struct {
	*served.Epoch
	unimplemented
}

type unimplemented struct{ nilSource }

type nilSource struct{ collection.Source }

// NewMesh returns the mesh that node 0 leads, with the unreachable replicas 1 and 2. It has one neighborhood with two
// epochs, and no totals. Its time is the start of FirstInterval+1.
func NewMesh(hasNAT bool) *served.Mesh {
	random := rand.NewChaCha8([32]byte{})
	generateKey := func() *keys.Private { return schemetest.Must(keys.Generate(random)) }
	d := &deployment.Deployment{
		ID: make([]byte, deployment.IDSize), Timing: deployment.DefaultTiming(),
		CenterSigningKey: make([]byte, 32), CenterAgreementKey: generateKey().Public(),
	}
	host := &replica.Host{
		Deployment: d, Keys: rostercache.Keyring{Key: generateKey(), DeploymentID: d.ID},
		Delays: tuning.NewDelays(d.Timing), Logger: slog.New(slog.DiscardHandler), Timer: &wakeup.Timer{},
		Log: replication.NewLog(0, store.NewState()), FlushAt: wakeup.Never,
	}
	host.Center = centerclient.New(centerclient.Config{Delays: host.Delays, Timer: host.Timer, Logger: host.Logger})
	update := replica.NewAssignment(host).Apply(&rpc.Assignment{
		Neighborhoods: []*rpc.AssignedNeighborhood{{}}, Peers: []*rpc.FogPeer{{Node: 1}, {Node: 2}},
		Meshes: []*rpc.MeshState{{
			Fence: 1, Mesh: &rpc.Mesh{Replicas: []uint32{0, 1, 2}, Radio: &rpc.Radio{Nat: hasNAT}},
		}},
	})[0]
	mesh, n := update.Mesh, update.Neighborhoods[0]
	mesh.State, mesh.Timing = update.State, d.Timing
	mesh.Neighborhoods, mesh.Replicas = update.Neighborhoods, host.Peers.All
	n.State = &rpc.GroupState{SettledBefore: FirstInterval}
	n.Config = &rostercache.Config{AddressBackups: map[uint32]*rpc.AddressBackup{}}
	var members []roster.Member
	for slot := range MeterCount {
		members = append(members,
			roster.Member{ID: fmt.Sprint("m", slot), Key: generateKey().Public(), EpochKey: generateKey().Public()})
	}
	for index, first := range []uint32{FirstInterval, SecondInterval} {
		r := schemetest.Must(roster.New(roster.Spec{
			NeighborhoodID: "n", Epoch: uint16(index + 1), Version: uint16(index + 1), Scheme: scheme.ElGamal,
			FirstInterval: first, ExpiryInterval: first + 1000, Members: slices.Clone(members),
		}, random))
		epochScheme := schemetest.Must(schemes.NewEpoch(r.SchemeParams(d)))
		n.Config.Epochs = append(n.Config.Epochs, &rostercache.Epoch{
			Roster: r, Scheme: epochScheme, Sizes: epochScheme.Sizes(),
			Grants: make([]byte, MeterCount*centerlink.GrantSize),
		})
		slices.Reverse(members)
	}
	m := served.StartTerm(mesh, served.Config{
		NewSource: func(s *served.Epoch) collection.Source { return source{Epoch: s} },
	})
	m.Origin = d.Timing.StartTime(FirstInterval + 1)
	Advance(m, 0)
	m.UpdateEpochs(func(*served.Epoch) {})
	return m
}

// Advance moves the time of m.
func Advance(m *served.Mesh, duration time.Duration) {
	m.Timer.Now += duration
	m.OpenInterval = m.Timing.IntervalAt(m.Origin.Add(m.Timer.Now))
	m.Collection.SetTime(m.Timer.Now, m.Origin, m.Center.GetTimeout())
}

// Connect makes the replica node reachable.
func Connect(m *served.Mesh, node uint32) {
	m.Peers.Find(node).Receive(m.Timer.Now, 0, &rpc.Envelope{Incarnation: 1, Sequence: 1})
}
