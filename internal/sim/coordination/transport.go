package coordination

// The coordinator hands out private keys, so both ends of its TLS connections
// prove that they know the run's secret, from which they derive one key pair.

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"
)

const (
	minSecretLength = 16
	requestPath     = "/v1/call"
	serverName      = "coordinator"
	maxRequestSize  = 64 << 10
	connectTimeout  = 10 * time.Second
	retryDelay      = 500 * time.Millisecond
	// unreachableTimeout is how long a Client retries without any response.
	unreachableTimeout = 10 * time.Minute
)

func newTLSConfig(secret string) (*tls.Config, error) {
	if len(secret) < minSecretLength {
		return nil, fmt.Errorf("the hosts' shared secret ($FOGSUM_SIM_SECRET) has %d characters, expected at least %d",
			len(secret), minSecretLength)
	}
	seed := sha256.Sum256([]byte("fogsum/v1/simulation-hosts\x00" + secret))
	key := ed25519.NewKeyFromSeed(seed[:])
	template := &x509.Certificate{
		DNSNames: []string{serverName}, IsCA: true, BasicConstraintsValid: true,
		NotBefore: time.Now().AddDate(-1, 0, 0), NotAfter: time.Now().AddDate(1, 0, 0),
	}
	template.Subject.CommonName = serverName
	rootDER, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	root, err := x509.ParseCertificate(rootDER)
	if err != nil {
		return nil, err
	}
	template.Subject.CommonName, template.IsCA = "host", false
	leafDER, err := x509.CreateCertificate(rand.Reader, template, root, key.Public(), key)
	roots := x509.NewCertPool()
	roots.AddCert(root)
	return &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: serverName, RootCAs: roots, ClientCAs: roots,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		Certificates: []tls.Certificate{{Certificate: [][]byte{leafDER}, PrivateKey: key}},
	}, err
}

// Serve answers the other hosts on listener until stop is called.
func (c *Coordinator) Serve(listener net.Listener, secret string) (stop func(), err error) {
	tlsConfig, err := newTLSConfig(secret)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	routes := http.NewServeMux()
	routes.Handle("POST "+requestPath, http.MaxBytesHandler(http.HandlerFunc(c.serveRequest), maxRequestSize))
	server := &http.Server{
		Handler: routes, ReadHeaderTimeout: connectTimeout,
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	go func() { _ = server.Serve(tls.NewListener(listener, tlsConfig)) }() // returns after stop
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
		defer cancel()
		if server.Shutdown(ctx) != nil {
			_ = server.Close()
		}
	}, nil
}

func (c *Coordinator) serveRequest(writer http.ResponseWriter, httpRequest *http.Request) {
	var request Request
	var response Response
	err := json.NewDecoder(httpRequest.Body).Decode(&request)
	if err == nil {
		response, err = c.Call(httpRequest.Context(), request)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	_ = json.NewEncoder(writer).Encode(response) // the client repeats a request whose response is lost
}

// Client calls a Coordinator on another host.
type Client struct {
	url  string
	http *http.Client
}

// NewClient returns a Client. It does not connect.
func NewClient(address, secret string) (*Client, error) {
	tlsConfig, err := newTLSConfig(secret)
	return &Client{"https://" + address + requestPath, &http.Client{Transport: &http.Transport{
		DialContext: (&net.Dialer{Timeout: connectTimeout}).DialContext, DisableKeepAlives: true,
		TLSClientConfig: tlsConfig, TLSHandshakeTimeout: connectTimeout,
	}}}, err
}

var errRefused = errors.New("the first meter host refused")

// Call implements Caller. It retries while the coordinator is unreachable.
func (c *Client) Call(ctx context.Context, request Request) (Response, error) {
	var firstFailure time.Time
	for {
		response, err := c.sendRequest(ctx, request)
		if err == nil || errors.Is(err, errRefused) {
			return response, err
		}
		if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
			return response, fmt.Errorf("the first meter host has another shared secret: %w", err)
		}
		if firstFailure.IsZero() {
			firstFailure = time.Now()
		} else if time.Since(firstFailure) > unreachableTimeout {
			return response, fmt.Errorf("the first meter host has been unreachable for %s: %w", unreachableTimeout, err)
		}
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
			return response, context.Cause(ctx)
		}
	}
}

func (c *Client) sendRequest(ctx context.Context, request Request) (response Response, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return response, err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url, bytes.NewReader(body))
	if err != nil {
		return response, err
	}
	httpResponse, err := c.http.Do(httpRequest)
	if err != nil {
		return response, err
	}
	defer httpResponse.Body.Close()
	if body, err = io.ReadAll(httpResponse.Body); err != nil {
		return response, err
	}
	if httpResponse.StatusCode != http.StatusOK {
		return response, fmt.Errorf("%w: %s", errRefused, bytes.TrimSpace(body))
	}
	err = json.Unmarshal(body, &response)
	return response, err
}
