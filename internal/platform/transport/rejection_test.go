package transport_test

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/pki/pkitest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestRejectedCertificateBacksOffUntilItIsReplaced(t *testing.T) {
	for name, test := range map[string]struct {
		isOwnCertificateForeign bool
		expectedText            string
	}{
		"by the server": {true, "does not trust this node's certificate"},
		"by the client": {false, "certificate signed by unknown authority"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ca := pkitest.NewCA(t)
			address := startServer(t, pkitest.IssueFiles(t, ca, serverIdentity))
			valid := pkitest.IssueFiles(t, ca, clientIdentity)
			files := pkitest.IssueFiles(t, pkitest.NewCA(t), clientIdentity)
			if test.isOwnCertificateForeign {
				copyFile(t, valid.CA, files.CA)
			}
			var connectionCount atomic.Int32
			counting := host.System()
			counting.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				connectionCount.Add(1)
				return host.System().Dial(ctx, address)
			}
			client := dialServer(t, counting, files, address, serverIdentity)

			// Delays of 0.1 to 3.2 s follow the first 6 connections, so the 7th is 6.3 s after the first.
			var errorTexts string
			for start := time.Now(); time.Since(start) < 5*time.Second; time.Sleep(50 * time.Millisecond) {
				if _, err := client.Exchange(t.Context(), &rpc.ExchangeRequest{}); err != nil {
					errorTexts += err.Error()
				}
			}
			if count := connectionCount.Load(); count > 6 || !strings.Contains(errorTexts, test.expectedText) {
				t.Errorf("%d connections and the errors %.500q, expected at most 6 and %q",
					count, errorTexts, test.expectedText)
			}
			replaceFiles(t, valid, files)
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			if _, err := client.Exchange(ctx, &rpc.ExchangeRequest{}, grpc.WaitForReady(true)); err != nil {
				t.Errorf("with valid files: %v", err)
			}
		})
	}
}

func replaceFiles(t *testing.T, source, destination pki.Files) {
	copyFile(t, source.CA, destination.CA)
	copyFile(t, source.Certificate, destination.Certificate)
	copyFile(t, source.Key, destination.Key)
}
