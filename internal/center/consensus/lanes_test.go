package consensus

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/pki/pkitest"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/platform/transport/transporttest"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// laneServer receives one snapshot. Without hasLanes it is a node of the previous release.
type laneServer struct {
	rpcgrpc.UnimplementedRaftServer
	hasLanes bool
	// maxSize makes it fail after that many bytes.
	maxSize int64
	// linkRate, unless it is zero, limits the bytes per second of all lanes together.
	linkRate rate.Limit
	registry laneRegistry
	received bytes.Buffer
}

func (s *laneServer) CarrySnapshot(stream laneReceiver) error {
	if !s.hasLanes {
		return s.UnimplementedRaftServer.CarrySnapshot(stream)
	}
	return s.registry.serveLane(0, stream)
}

func (s *laneServer) InstallSnapshot(stream laneReceiver) error {
	source := s.registry.newReader(0, stream)
	if _, err := s.received.ReadFrom(io.LimitReader(source, s.maxSize)); err != nil || source.message == nil {
		return errors.Join(err, errors.New("the snapshot is incomplete"))
	}
	return stream.SendAndClose(&rpc.RaftReceipt{})
}

// sendTestSnapshot returns the virtual duration of a transfer. interrupt, unless nil, runs when half has been written.
func sendTestSnapshot(
	t *testing.T, receiver *laneServer, roundTrip time.Duration, data []byte, interrupt func([]net.Conn),
) (time.Duration, error) {
	ca, network, identity := pkitest.NewCA(t), transporttest.NewNetwork(t), pki.Identity{Role: pki.RoleCenter}
	files := pkitest.IssueFiles(t, ca, identity)
	server := schemetest.Must(transport.NewServer(files))
	rpcgrpc.RegisterRaftServer(server, receiver)
	network.Serve("peer:1", server)
	if network.SetRoundTrip(roundTrip); receiver.linkRate > 0 {
		network.SetRate(receiver.linkRate)
	}
	sockets := make(chan net.Conn, 2*maxLaneCount)
	h := host.Host{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := network.Dial(ctx, address)
		sockets <- socket
		return socket, err
	}}
	dial := func() (*grpc.ClientConn, error) { return transport.Dial(h, files, "peer:1", identity) }
	connection := schemetest.Must(dial())
	defer connection.Close()
	connection.Connect()
	time.Sleep(time.Second)
	start := time.Now()
	err := transferSnapshot(t.Context(), connection, dial, uint64(len(data)), func(w io.Writer) error {
		for index, frame := range slices.Collect(slices.Chunk(data, targetFrameBytes)) {
			if interrupt != nil && index == len(data)/targetFrameBytes/2 {
				interrupt([]net.Conn{<-sockets, <-sockets})
			}
			if _, err := w.Write(frame); err != nil {
				return err
			}
		}
		return nil
	}, func() (*rpc.RaftMessage, error) { return &rpc.RaftMessage{Cluster: 1}, nil })
	return time.Since(start), err
}

func newSnapshotData(size int) []byte {
	data := make([]byte, size)
	schemetest.Must(rand.NewChaCha8([32]byte{}).Read(data))
	return data
}

func TestLanesShortenASnapshotOnALongLink(t *testing.T) {
	data, durations := newSnapshotData(64<<20), map[bool]time.Duration{}
	for _, hasLanes := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			receiver := &laneServer{hasLanes: hasLanes, maxSize: 1 << 30}
			duration, err := sendTestSnapshot(t, receiver, 80*time.Millisecond, data, nil)
			if durations[hasLanes] = duration; err != nil || !bytes.Equal(receiver.received.Bytes(), data) {
				t.Errorf("with hasLanes %t, the data differs or the error is %v", hasLanes, err)
			}
		})
	}
	if t.Log(durations); durations[true] > durations[false]/3 {
		t.Errorf("the transfer took %v with lanes and %v without, expected a third", durations[true], durations[false])
	}
}

func TestSnapshotFillsALongLink(t *testing.T) {
	// setupRoundTripCount covers the measurement of the round trip, the lanes' handshakes and the receipt.
	const gigabit, setupRoundTripCount = 125e6, 6
	data := newSnapshotData(96 << 20)
	for _, roundTrip := range []time.Duration{40 * time.Millisecond, 80 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			duration, err := sendTestSnapshot(t,
				&laneServer{hasLanes: true, maxSize: 1 << 30, linkRate: gigabit}, roundTrip, data, nil)
			share := float64(len(data)) / (duration - setupRoundTripCount*roundTrip).Seconds() / gigabit
			if t.Logf("round trip %s: %s, or %.3f of the rate", roundTrip, duration, share); err != nil || share < 0.9 {
				t.Errorf("the error is %v, expected none and at least 0.9 of the rate", err)
			}
		})
	}
}

func TestFailureOfAnyLaneOrOfTheReceiverEndsTheTransfer(t *testing.T) {
	data := newSnapshotData(24 << 20)
	for name, test := range map[string]struct {
		maxSize   int64
		interrupt func([]net.Conn)
	}{
		"receiver":   {1 << 20, nil},
		"first lane": {1 << 30, func(sockets []net.Conn) { _ = sockets[0].Close() }},
		"other lane": {1 << 30, func(sockets []net.Conn) { _ = sockets[1].Close() }},
	} {
		synctest.Test(t, func(t *testing.T) {
			receiver := &laneServer{hasLanes: true, maxSize: test.maxSize}
			duration, err := sendTestSnapshot(t, receiver, 20*time.Millisecond, data, test.interrupt)
			if err == nil || duration > time.Second {
				t.Errorf("%s: the error is %v after %v, expected one within a second", name, err, duration)
			}
		})
	}
}
