package failover

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync"
)

// reloadingTransport trusts the current content of caFile, because the CA is replaced while its clients run.
type reloadingTransport struct {
	tlsConfig *tls.Config
	caFile    string

	mutex        sync.Mutex
	certificates []byte
	current      *http.Transport
}

// reloadRoots returns the transport for the latest valid content of caFile, also with an error.
func (t *reloadingTransport) reloadRoots() (*http.Transport, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if info, err := os.Stat(t.caFile); t.current != nil && (err != nil || !info.Mode().IsRegular()) {
		return t.current, nil // A pipe has its content only once.
	}
	var certificates []byte
	var err error
	if t.caFile != "" {
		if certificates, err = os.ReadFile(t.caFile); err != nil {
			return t.current, fmt.Errorf("read CA certificate: %w", err)
		}
	}
	if t.current != nil && bytes.Equal(certificates, t.certificates) {
		return t.current, nil
	}
	tlsConfig := t.tlsConfig.Clone()
	if t.caFile != "" {
		if tlsConfig.RootCAs = x509.NewCertPool(); !tlsConfig.RootCAs.AppendCertsFromPEM(certificates) {
			return t.current, fmt.Errorf("%s contains no PEM certificate", t.caFile)
		}
	}
	if t.current != nil {
		t.current.CloseIdleConnections()
	}
	t.certificates, t.current = certificates, &http.Transport{
		Proxy:                 http.ProxyFromEnvironment,
		DialContext:           (&net.Dialer{Timeout: dialTimeout}).DialContext,
		TLSClientConfig:       tlsConfig,
		TLSHandshakeTimeout:   2 * pingTimeout,
		ResponseHeaderTimeout: responseTimeout,
		IdleConnTimeout:       responseTimeout,
		ForceAttemptHTTP2:     true,
		HTTP2:                 &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout},
	}
	return t.current, nil
}

func (t *reloadingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	transport, _ := t.reloadRoots() // A file that is being copied may be unreadable for a moment.
	return transport.RoundTrip(request)
}

func (t *reloadingTransport) CloseIdleConnections() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.current.CloseIdleConnections()
}
