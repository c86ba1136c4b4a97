package udp

import (
	"net"
	"strings"
	"testing"
)

func TestCappedReceiveBufferIsReportedWithItsRemedy(t *testing.T) {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	// This is the size that Listen gets under Linux's default for net.core.rmem_max.
	if err := conn.SetReadBuffer(212992); err != nil {
		t.Fatal(err)
	}
	var socket Socket
	if err := socket.duplicateDescriptor(conn); err != nil {
		t.Fatal(err)
	}
	defer socket.file.Close()
	const remedy = "net.core.rmem_max and net.core.wmem_max to 8388608"
	if err := socket.CheckBufferSize(); err == nil || !strings.Contains(err.Error(), remedy) {
		t.Errorf("a capacity of %d datagrams gave error %v, expected %q", socket.capacity, err, remedy)
	}
	socket.capacity = requestedBufferSize / kernelDatagramSize
	if err := socket.CheckBufferSize(); err != nil {
		t.Errorf("a buffer of the requested size gave error %v", err)
	}
}
