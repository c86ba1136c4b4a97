package transport

// gRPC reconnects within a second, which suits a partition but would repeat a doomed
// handshake forever. Rejected certificates therefore have their own, longer backoff.

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"fogsum.example/fogsum/internal/platform/pki"
)

const (
	minRejectionDelay = 100 * time.Millisecond
	// maxRejectionDelay bounds the time to notice that the other node's files were repaired.
	maxRejectionDelay = time.Minute
)

// errUnconfirmed is all that a TLS 1.3 client can rely on: the server checks its certificate
// after the handshake has returned, and a reset often overtakes the alert.
var errUnconfirmed = errors.New("the peer closed the connection after the TLS handshake, so it probably does not " +
	"trust this node's certificate: check ca.pem on both nodes")

// rejectionBackoff delays the connections to one address after a rejected certificate.
// A change of the local TLS files ends the delay.
type rejectionBackoff struct {
	source *pki.Credentials

	mutex sync.Mutex
	// leaf identifies the content of the local files at the last rejection.
	leaf      *x509.Certificate
	cause     error
	delay     time.Duration
	retryTime time.Time
}

// checkAttempt returns the reason why a connection at now would be rejected, or nil.
func (b *rejectionBackoff) checkAttempt(now time.Time) error {
	leaf := b.source.Leaf()
	if now.After(leaf.NotAfter) {
		return fmt.Errorf("the local certificate expired at %s and the clock shows %s: renew it with "+
			"`fogsum certificate rotate`", leaf.NotAfter.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if leaf != b.leaf {
		b.leaf, b.delay = leaf, 0
	}
	if b.delay > 0 && now.Before(b.retryTime) {
		return fmt.Errorf("%w (retried every %s)", b.cause, b.delay)
	}
	return nil
}

func (b *rejectionBackoff) recordRejection(now time.Time, cause error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.cause, b.delay = cause, min(max(2*b.delay, minRejectionDelay), maxRejectionDelay)
	b.retryTime = now.Add(b.delay)
}

// addDetail appends the error with which a rejected connection ended, such as a TLS alert.
func (b *rejectionBackoff) addDetail(err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.cause = fmt.Errorf("%w (%w)", errUnconfirmed, err)
}

func (b *rejectionBackoff) recordAcceptance() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.delay = 0
}

// confirmingConn records an acceptance at the first data from the server.
type confirmingConn struct {
	net.Conn
	backoff     *rejectionBackoff
	isConfirmed bool
}

func (c *confirmingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	switch {
	case c.isConfirmed:
	case count > 0:
		c.isConfirmed = true
		c.backoff.recordAcceptance()
	case err != nil:
		c.backoff.addDetail(err)
	}
	return count, err
}
