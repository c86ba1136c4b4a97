package api

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
)

// connectionTable bounds the open connections without ever refusing a new one.
// Connections that have presented no token displace only each other.
type connectionTable struct {
	mutex sync.Mutex
	// The owner of an anonymous connection is its IP address, and of any other its token.
	anonymous, authenticated connectionList
}

// connectionList has the least recently used connection first.
type connectionList []ownedConnection

type ownedConnection struct {
	connection net.Conn
	owner      string
}

type connectionKey struct{}

// addConnection implements http.Server.ConnContext.
func (t *connectionTable) addConnection(ctx context.Context, connection net.Conn) context.Context {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.anonymous.insert(connection, connection.RemoteAddr().(*net.TCPAddr).IP.String())
	return context.WithValue(ctx, connectionKey{}, connection)
}

// recordToken marks the connection of a request's ctx as used by a valid token.
func (t *connectionTable) recordToken(ctx context.Context, tokenName string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	connection := ctx.Value(connectionKey{}).(net.Conn)
	if t.authenticated.remove(connection) || t.anonymous.remove(connection) {
		t.authenticated.insert(connection, tokenName)
	}
}

// observeState implements http.Server.ConnState.
func (t *connectionTable) observeState(connection net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.anonymous.remove(connection)
		t.authenticated.remove(connection)
	}
}

// insert appends connection. Beyond maxConnections, it closes the least recently
// used connection of the owner that has the most.
func (l *connectionList) insert(connection net.Conn, owner string) {
	if *l = append(*l, ownedConnection{connection, owner}); len(*l) <= maxConnections {
		return
	}
	counts := map[string]int{}
	for _, entry := range *l {
		counts[entry.owner]++
	}
	evicted := slices.MaxFunc(*l, func(a, b ownedConnection) int { return counts[a.owner] - counts[b.owner] })
	l.remove(evicted.connection)
	resetConnection(evicted.connection)
}

// resetAuthenticated resets every connection that may be in the middle of a response of the API.
func (t *connectionTable) resetAuthenticated() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, entry := range t.authenticated {
		resetConnection(entry.connection)
	}
}

// resetConnection closes the TCP layer with a reset. Closing the TLS layer could block on a write, and
// would end an HTTP/1.0 body as if it were complete.
func resetConnection(connection net.Conn) {
	tcp := connection.(*tls.Conn).NetConn().(*net.TCPConn)
	_, _ = tcp.SetLinger(0), tcp.Close() // It may be closed already.
}

func (l *connectionList) remove(connection net.Conn) (found bool) {
	previousCount := len(*l)
	*l = slices.DeleteFunc(*l, func(entry ownedConnection) bool { return entry.connection == connection })
	return len(*l) < previousCount
}
