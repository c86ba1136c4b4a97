package coordination

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestOnlyHostsWithTheSecretAndTheScenarioJoin(t *testing.T) {
	const secret = "sixteen characters"
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	stop, err := NewCoordinator(Config{
		Fingerprint: "run", GetData: func(string) ([]byte, error) { return []byte(`"keys"`), nil },
	}).Serve(listener, secret)
	if err != nil {
		t.Fatal(err)
	}
	defer stop()
	for _, test := range []struct {
		secret, fingerprint string
		omitsCertificate    bool
		expected            string
	}{
		{secret, "run", false, "keys"},
		{secret, "other", false, "another scenario"},
		{secret + "!", "run", false, "another shared secret"},
		{secret, "run", true, "deadline exceeded"},
	} {
		client, err := NewClient(listener.Addr().String(), test.secret)
		if err != nil {
			t.Fatal(err)
		}
		timeout := time.Minute
		if test.omitsCertificate {
			client.http.Transport.(*http.Transport).TLSClientConfig.Certificates, timeout = []tls.Certificate{},
				time.Second
		}
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		response, err := client.Call(ctx, Request{Kind: Join, Fingerprint: test.fingerprint})
		cancel()
		result := string(response.Data)
		if err != nil {
			result = err.Error()
		}
		if !strings.Contains(result, test.expected) {
			t.Errorf("result of %+v is %q", test, result)
		}
	}
}

func TestAbortFailsAClosedBarrier(t *testing.T) {
	coordinator := NewCoordinator(Config{MeterHosts: []string{"a", "b"}})
	if _, err := coordinator.Call(t.Context(), Request{Kind: Abort, Host: "b", Reason: "disk full"}); err != nil {
		t.Fatal(err)
	}
	if _, err := coordinator.Call(t.Context(), Request{Kind: Ready, Host: "a"}); err == nil ||
		!strings.Contains(err.Error(), "disk full") {
		t.Errorf("barrier returned %v, expected the reason of the abort", err)
	}
}
