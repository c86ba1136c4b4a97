package transport

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"
)

// attemptInterval allows one retransmitted SYN, and avoids the backoff of more.
const attemptInterval = 1500 * time.Millisecond

// dialer opens the TCP connections to one address.
type dialer struct {
	dialTCP func(ctx context.Context, address string) (net.Conn, error)
	address string
	backoff *rejectionBackoff
	// awaitRedial may be nil.
	awaitRedial func(context.Context)
	hasFailed   atomic.Bool
	// resolved is the IP address of the latest connection.
	resolved atomic.Pointer[net.TCPAddr]
}

func (d *dialer) dial(ctx context.Context, _ string) (net.Conn, error) {
	if d.awaitRedial != nil && d.hasFailed.Load() {
		d.awaitRedial(ctx)
	}
	if err := d.backoff.checkAttempt(time.Now()); err != nil {
		return nil, err
	}
	connection, err := d.raceAttempts(ctx)
	d.hasFailed.Store(err != nil)
	return connection, err
}

// raceAttempts starts an attempt every attemptInterval and cancels none until one has a
// result, so neither the round trip nor name resolution has to fit a timeout.
// Repeated attempts use the resolved address, which needs no DNS server.
func (d *dialer) raceAttempts(ctx context.Context) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections := make(chan net.Conn)
	connect := func(address string) error {
		connection, err := d.dialTCP(ctx, address)
		if err != nil {
			return err
		}
		select {
		case connections <- connection:
		case <-ctx.Done():
			_ = connection.Close()
		}
		return nil
	}
	retryAddress := d.address
	if resolved := d.resolved.Load(); resolved != nil {
		retryAddress = resolved.String()
	}
	failure := make(chan error, 1)
	go func() {
		err := connect(d.address)
		if _, isDNSError := errors.AsType[*net.DNSError](err); isDNSError && connect(retryAddress) == nil {
			return
		}
		if err != nil {
			failure <- err
		}
	}()
	for {
		select {
		case connection := <-connections:
			resolved, _ := connection.RemoteAddr().(*net.TCPAddr)
			d.resolved.Store(resolved)
			return connection, nil
		case err := <-failure:
			return nil, err
		case <-time.After(attemptInterval):
			go func() {
				// A refusal by the resolved address proves nothing: the name may have moved.
				if err := connect(retryAddress); retryAddress == d.address && err != nil {
					cancel()
				}
			}()
		}
	}
}
