package launcher

// Simulations on one machine divide the ports below the ephemeral range into
// blocks. A simulation owns a block while it listens on the block's first port,
// so no other one takes the port of a node that is down, and the kernel releases
// the block however the simulation ends.

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
)

const (
	firstPort     = 16384
	portBlockSize = 32
	blockCount    = (32768 - firstPort) / portBlockSize
)

// Loopback is the address of every node of a single-machine simulation.
var Loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// PortReservation holds loopback ports against other simulations.
type PortReservation struct {
	// Blocks identifies the reservation to ReservePorts.
	Blocks []int
	Ports  []uint16
	locks  []io.Closer
}

// ReservePorts reserves at least count ports that are free for TCP and UDP. It
// uses only the given blocks, or any if blocks is nil.
func ReservePorts(count int, blocks []int) (*PortReservation, error) {
	if blocks == nil {
		blocks = rand.Perm(blockCount)
	}
	reservation := &PortReservation{}
	lastErr := errors.New("no port is left")
	for _, block := range blocks {
		if err := reservation.addBlock(block); err != nil {
			lastErr = err
		}
		if len(reservation.Ports) >= count {
			return reservation, nil
		}
	}
	reservation.Release()
	return nil, fmt.Errorf("reserve %d loopback ports: %w", count, lastErr)
}

func (r *PortReservation) addBlock(block int) error {
	lockPort := uint16(firstPort + block*portBlockSize)
	lock, err := net.Listen("tcp", netip.AddrPortFrom(Loopback, lockPort).String())
	if err != nil {
		return err
	}
	var ports []uint16
	for port := lockPort + 1; port < lockPort+portBlockSize; port++ {
		if err := probePort(port); err != nil {
			return errors.Join(err, lock.Close())
		}
		ports = append(ports, port)
	}
	r.Blocks, r.Ports, r.locks = append(r.Blocks, block), append(r.Ports, ports...), append(r.locks, lock)
	return nil
}

func probePort(port uint16) error {
	address := netip.AddrPortFrom(Loopback, port).String()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	defer listener.Close()
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	return socket.Close()
}

// Release ends the reservation.
func (r *PortReservation) Release() {
	for _, lock := range r.locks {
		_ = lock.Close()
	}
}
