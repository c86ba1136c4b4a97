// Package loopback reserves ports for the clusters of simulations and tests.
//
// Simulations on one machine divide ports 16384 to 32767 into
// blocks. A simulation owns a block while it listens on the block's first port,
// so no other one takes the port of a node that is down, and the kernel releases
// the block however the simulation ends.
//
// The ephemeral range can be configured to overlap the blocks. On Linux a reservation
// therefore also keeps each TCP port bound, and ListenUnreservedUDP avoids the UDP ports.
package loopback

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"

	"fogsum.example/fogsum/internal/platform/udp"
)

const (
	firstPort     = 16384
	endPort       = 32768
	portBlockSize = 32
	blockCount    = (endPort - firstPort) / portBlockSize
)

// Address is the address of every node of a single-machine simulation.
var Address = netip.AddrFrom4([4]byte{127, 0, 0, 1})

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
	lock, err := net.Listen("tcp", netip.AddrPortFrom(Address, lockPort).String())
	if err != nil {
		return err
	}
	added := PortReservation{locks: []io.Closer{lock}}
	for port := lockPort + 1; port < lockPort+portBlockSize; port++ {
		if err := errors.Join(added.bindPort(port), probePort(port)); err != nil {
			added.Release()
			return err
		}
		added.Ports = append(added.Ports, port)
	}
	r.Blocks, r.Ports, r.locks = append(r.Blocks, block), append(r.Ports, added.Ports...),
		append(r.locks, added.locks...)
	return nil
}

func probePort(port uint16) error {
	address := netip.AddrPortFrom(Address, port).String()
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

// ListenUnreservedUDP opens a socket on a port that no reservation can hold.
func ListenUnreservedUDP(address netip.Addr) (socket *udp.Socket, err error) {
	if address != Address {
		return udp.Listen("udp4", netip.AddrPortFrom(address, 0).String())
	}
	// The kernel cannot choose, because its whole ephemeral range may be within the blocks.
	const maxAttempts = 100
	for range maxAttempts {
		port := uint16(endPort + rand.IntN(1<<16-endPort))
		if socket, err = udp.Listen("udp4", netip.AddrPortFrom(address, port).String()); err == nil {
			break
		}
	}
	return socket, err
}

// Release ends the reservation.
func (r *PortReservation) Release() {
	for _, lock := range r.locks {
		_ = lock.Close()
	}
}
