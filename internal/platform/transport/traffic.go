package transport

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
)

// Traffic shows that the other end is sending, before its message is complete. It is safe for concurrent use.
type Traffic struct {
	start time.Time
	// readAt is the time from start to the last read.
	readAt   atomic.Int64
	readSize atomic.Int64
}

// GetReadSize returns the number of bytes that have arrived.
func (t *Traffic) GetReadSize() int64 { return t.readSize.Load() }

// GetIdleTime returns the time since the server last read from the connection.
func (t *Traffic) GetIdleTime() time.Duration {
	readAt := time.Duration(t.readAt.Load())
	return time.Since(t.start) - readAt
}

// GetTraffic returns that of the caller's connection. RequireRole must have accepted ctx.
func GetTraffic(ctx context.Context) *Traffic { return getCallerInfo(ctx).traffic }

type callerInfo struct {
	credentials.TLSInfo
	traffic *Traffic
}

// getCallerInfo returns the zero value unless ctx is that of a call to a server from NewServer.
func getCallerInfo(ctx context.Context) (info callerInfo) {
	if caller, ok := peer.FromContext(ctx); ok {
		info, _ = caller.AuthInfo.(callerInfo)
	}
	return info
}

// serverCredentials observes each connection below TLS, whose records can take seconds on a slow link.
type serverCredentials struct {
	credentials.TransportCredentials
	// acquire may be nil.
	acquire AcquireFunc
}

func (c serverCredentials) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	traffic := &Traffic{start: time.Now()}
	admitted := &handshakeConn{Conn: observedConn{connection, traffic}, acquire: c.acquire}
	defer admitted.finishHandshake()
	secured, info, err := c.TransportCredentials.ServerHandshake(admitted)
	tlsInfo, _ := info.(credentials.TLSInfo)
	return secured, callerInfo{tlsInfo, traffic}, err
}

func (c serverCredentials) Clone() credentials.TransportCredentials { return c }

type observedConn struct {
	net.Conn
	traffic *Traffic
}

func (c observedConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if size > 0 {
		c.traffic.readSize.Add(int64(size))
		c.traffic.readAt.Store(int64(time.Since(c.traffic.start)))
	}
	return size, err
}
