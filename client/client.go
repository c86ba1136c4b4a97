// Package client reads neighborhood totals from the HTTPS API of a fogsum center.
//
// Every center node gives the same answers and accepts the same cursors, so a
// Client fails over between them, also in the middle of a range or of the feed.
package client

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// responseTimeout bounds the time until a node's response header.
	responseTimeout = time.Minute
	// pingTimeout is the silence after which a connection is probed, and then the
	// time after which it is closed. It ends a response body that has stalled.
	pingTimeout = 5 * time.Second
)

// Config holds the parameters of New.
type Config struct {
	// URLs lists the center nodes, as in "https://center-0.example:7412".
	URLs []string
	// Token is a bearer token of the deployment.
	Token string
	// CAFile is the PEM certificate of the deployment's certificate authority. If
	// it is empty, the system's roots are used.
	CAFile string
}

// Client is safe for concurrent use.
type Client struct {
	urls  []string
	token string
	http  *http.Client
	// preferredIndex is the index in urls of the node that answered last.
	preferredIndex atomic.Int32
}

// New returns a Client. It does not connect.
func New(config Config) (*Client, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("no URL of a center node is configured")
	}
	c := &Client{token: config.Token}
	for _, address := range config.URLs {
		if parsed, err := url.Parse(address); err != nil || parsed.Scheme != "https" || parsed.Host == "" {
			return nil, fmt.Errorf("URL is %q, expected https://HOST:PORT", address)
		}
		c.urls = append(c.urls, strings.TrimSuffix(address, "/"))
	}
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS12}
	if config.CAFile != "" {
		certificates, err := os.ReadFile(config.CAFile)
		if err != nil {
			return nil, fmt.Errorf("read CA certificate: %w", err)
		}
		tlsConfig.RootCAs = x509.NewCertPool()
		if !tlsConfig.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("%s contains no PEM certificate", config.CAFile)
		}
	}
	c.http = &http.Client{Transport: &http.Transport{
		Proxy:                 http.ProxyFromEnvironment,
		TLSClientConfig:       tlsConfig,
		TLSHandshakeTimeout:   2 * pingTimeout,
		ResponseHeaderTimeout: responseTimeout,
		IdleConnTimeout:       responseTimeout,
		ForceAttemptHTTP2:     true,
		HTTP2:                 &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout},
	}}
	return c, nil
}

// SelectNode returns a Client that uses only Config.URLs[index]. It shares the
// connections of c.
func (c *Client) SelectNode(index int) *Client {
	return &Client{urls: c.urls[index : index+1], token: c.token, http: c.http}
}

// Close closes the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }
