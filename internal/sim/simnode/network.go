package simnode

// A blocked link behaves as TCP does when its packets are dropped: writes fill
// a buffer and then block, nothing arrives (not even the peer's close), no byte
// is lost, and everything arrives in order when the link heals.

import (
	"context"
	"net"
	"sync"
	"time"

	"fogsum.example/fogsum/internal/platform/host"
)

// sendBufferSize is the default maximum of a Linux TCP send buffer.
const sendBufferSize = 4 << 20

// waitForLink returns true once isOpen holds for address, or false if cancel is
// closed first.
func (e *environment) waitForLink(address string, cancel <-chan struct{}, isOpen func(Blockage) bool) bool {
	for {
		state := e.current.Load()
		if isOpen(state.Links[address]) {
			return true
		}
		select {
		case <-state.replaced:
		case <-cancel:
			return false
		}
	}
}

func canSend(b Blockage) bool    { return !b.Send }
func canReceive(b Blockage) bool { return !b.Receive }

func (e *environment) dialLink(ctx context.Context, system host.Host, address string) (net.Conn, error) {
	if !e.waitForLink(address, ctx.Done(), func(b Blockage) bool { return b == Blockage{} }) {
		return nil, ctx.Err()
	}
	connection, err := system.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	closed := make(chan struct{})
	return &link{
		Conn: connection, environment: e, address: address, closed: closed,
		markClosed: sync.OnceFunc(func() { close(closed) }),
	}, nil
}

// link is the dialer's end of a connection, which applies both directions' faults.
type link struct {
	net.Conn
	environment *environment
	address     string
	closed      chan struct{}
	markClosed  func()

	writeMutex sync.Mutex
	unsent     []byte
}

func (l *link) Read(buffer []byte) (int, error) {
	count, err := l.Conn.Read(buffer)
	if !l.environment.waitForLink(l.address, l.closed, canReceive) {
		return 0, net.ErrClosed
	}
	return count, err
}

func (l *link) Write(data []byte) (int, error) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.environment.current.Load().Links[l.address].Send && len(l.unsent)+len(data) <= sendBufferSize {
		if len(l.unsent) == 0 {
			go l.flushAfterHeal()
		}
		l.unsent = append(l.unsent, data...)
		return len(data), nil
	}
	if !l.environment.waitForLink(l.address, l.closed, canSend) {
		return 0, net.ErrClosed
	}
	l.flushUnsent()
	return l.Conn.Write(data)
}

func (l *link) flushAfterHeal() {
	if l.environment.waitForLink(l.address, l.closed, canSend) {
		l.writeMutex.Lock()
		defer l.writeMutex.Unlock()
		l.flushUnsent()
	}
}

func (l *link) flushUnsent() {
	if len(l.unsent) > 0 {
		if _, err := l.Conn.Write(l.unsent); err != nil {
			_ = l.Conn.Close() // later bytes must not follow a gap
		}
		l.unsent = nil
	}
}

func (l *link) Close() error {
	l.markClosed()
	if !l.environment.current.Load().Links[l.address].Send {
		return l.Conn.Close()
	}
	go func() {
		l.environment.waitForLink(l.address, nil, canSend)
		_ = l.Conn.Close()
	}()
	return l.SetDeadline(time.Now()) // unblocks Read
}
