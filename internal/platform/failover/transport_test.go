package failover

import (
	"crypto/tls"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/pki/pkitest"
)

func TestPoolFollowsItsCAFile(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	caFile := pkitest.IssueFiles(t, pkitest.NewCA(t), pki.Identity{Role: pki.RoleCenter}).CA
	otherCA := schemetest.Must(os.ReadFile(caFile))
	serverCA := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	pool := schemetest.Must(NewPool([]string{server.URL}, nil, caFile))
	defer pool.Close()
	for index, step := range []struct {
		content   []byte
		isTrusted bool
	}{{otherCA, false}, {serverCA, true}, {nil, true}, {otherCA, false}} {
		schemetest.Must(0, os.WriteFile(caFile, step.content, 0o600))
		response, err := pool.http.Do(schemetest.Must(http.NewRequestWithContext(t.Context(), http.MethodGet,
			server.URL, nil)))
		if err == nil {
			schemetest.Must(0, response.Body.Close())
		}
		if (err == nil) != step.isTrusted {
			t.Errorf("step %d: error is %v, expected trust to be %t", index, err, step.isTrusted)
		}
	}
}

func TestCAFileThatIsAPipeIsReadOnce(t *testing.T) {
	certificate := schemetest.Must(os.ReadFile(
		pkitest.IssueFiles(t, pkitest.NewCA(t), pki.Identity{Role: pki.RoleCenter}).CA))
	transport := &reloadingTransport{tlsConfig: &tls.Config{}, caFile: filepath.Join(t.TempDir(), "ca")}
	schemetest.Must(0, syscall.Mkfifo(transport.caFile, 0o600))
	go func() { _ = os.WriteFile(transport.caFile, certificate, 0) }()
	schemetest.Must(transport.reloadRoots())
	// A second read would block until this ends it with an empty file.
	defer time.AfterFunc(time.Second, func() { _ = os.WriteFile(transport.caFile, nil, 0) }).Stop()
	if _, err := transport.reloadRoots(); err != nil {
		t.Errorf("the pipe was read again: %v", err)
	}
}
