package fog

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/udp"
)

type arrivalRecorder struct{ now, handledAt time.Duration }

func (r *arrivalRecorder) SetTime(_ time.Time, monotonic time.Duration) { r.now = monotonic }
func (r *arrivalRecorder) HandleDatagram(netip.AddrPort, []byte)        { r.handledAt = r.now }
func (*arrivalRecorder) HandleOverload()                                {}

func TestDatagramThatArrivesDuringAStallGetsNoEarlierTime(t *testing.T) {
	socket := meterSocket{Socket: schemetest.Must(udp.Listen("udp", "127.0.0.1:0"))}
	defer socket.Close()
	machine, clock := &arrivalRecorder{}, &nodeClock{host: host.System(), start: time.Now()}
	clock.setTime(machine)
	const stall = 50 * time.Millisecond
	time.Sleep(stall)
	sender := schemetest.Must(new(net.Dialer).DialContext(t.Context(), "udp", socket.LocalAddr().String()))
	defer sender.Close()
	schemetest.Must(sender.Write([]byte("answer")))
	for machine.handledAt == 0 {
		<-socket.Watch()
		socket.deliverDatagrams(machine, clock)
	}
	if machine.handledAt < stall {
		t.Errorf("the datagram was handled at %s, expected at least its arrival at %s", machine.handledAt, stall)
	}
}
