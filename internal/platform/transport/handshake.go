package transport

import "net"

// AcquireFunc waits for permission to compute, which release returns.
type AcquireFunc func() (release func())

// handshakeConn holds a permission while a handshake computes, and not while it waits for its peer.
type handshakeConn struct {
	net.Conn
	// acquire is nil after the handshake, and release while no permission is held.
	acquire AcquireFunc
	release func()
}

func (c *handshakeConn) releasePermission() {
	if c.release != nil {
		c.release()
		c.release = nil
	}
}

func (c *handshakeConn) Read(buffer []byte) (int, error) {
	c.releasePermission()
	size, err := c.Conn.Read(buffer)
	if c.acquire != nil && size > 0 {
		c.release = c.acquire()
	}
	return size, err
}

// Write releases the permission too, because crypto/tls writes a whole flight, after which it reads or is done.
func (c *handshakeConn) Write(data []byte) (int, error) {
	c.releasePermission()
	return c.Conn.Write(data)
}

func (c *handshakeConn) finishHandshake() {
	c.releasePermission()
	c.acquire = nil
}
