package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
)

// Files names the PEM files of one identity. CA may hold several certificates,
// as it does during the rotation of the certificate authority.
type Files struct {
	CA          string `yaml:"ca"`
	Certificate string `yaml:"certificate"`
	Key         string `yaml:"key"`
}

// Credentials provides TLS configurations from Files. Every handshake rereads
// the files, so that rotation needs no restart. While they are unreadable or
// inconsistent, as in the middle of a copy, the last valid content stays in use.
type Credentials struct {
	files Files

	mutex       sync.Mutex
	contents    [][]byte
	certificate tls.Certificate
	authorities *x509.CertPool
}

// Load reads the files, and fails unless all three are valid.
func (f Files) Load() (*Credentials, error) {
	credentials := &Credentials{files: f}
	if err := credentials.reload(); err != nil {
		return nil, err
	}
	return credentials, nil
}

func (c *Credentials) reload() error {
	var contents [][]byte
	for _, path := range []string{c.files.CA, c.files.Certificate, c.files.Key} {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		contents = append(contents, content)
	}
	if slices.EqualFunc(contents, c.contents, bytes.Equal) {
		return nil
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(contents[0]) {
		return fmt.Errorf("%s contains no PEM certificate", c.files.CA)
	}
	certificate, err := tls.X509KeyPair(contents[1], contents[2])
	if err != nil {
		return fmt.Errorf("%s and %s: %w", c.files.Certificate, c.files.Key, err)
	}
	c.contents, c.certificate, c.authorities = contents, certificate, authorities
	return nil
}

func (c *Credentials) newConfig() *tls.Config {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_ = c.reload() // A failed rotation shows in Expiry, on which an alert is based.
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{c.certificate},
		RootCAs:      c.authorities,
		ClientCAs:    c.authorities,
	}
}

// Leaf returns the certificate in use.
func (c *Credentials) Leaf() *x509.Certificate { return c.newConfig().Certificates[0].Leaf }

// Expiry returns the time at which the certificate in use expires.
func (c *Credentials) Expiry() time.Time { return c.Leaf().NotAfter }

// NewClientConfig returns the configuration for one handshake with expected.
func (c *Credentials) NewClientConfig(expected Identity) *tls.Config {
	config := c.newConfig()
	config.ServerName = expected.ServerName()
	return config
}

// NewServerConfig returns a configuration that requires a client certificate.
func (c *Credentials) NewServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			config := c.newConfig()
			config.ClientAuth = tls.RequireAndVerifyClientCert
			config.SessionTicketsDisabled = true
			return config, nil
		},
	}
}

// NewHTTPSConfig returns the server configuration of the totals API, whose
// clients present a token and no certificate.
func (c *Credentials) NewHTTPSConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &c.newConfig().Certificates[0], nil
		},
	}
}
