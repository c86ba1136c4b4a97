package api_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/api/apitest"
)

func TestCutOffExportIsAnErrorWithHTTP10(t *testing.T) {
	for _, isShutdown := range []bool{false, true} {
		state := newLargeState(500, 100) // Its export exceeds the socket buffers.
		if !isShutdown {
			state.ScanError = errors.New("checksum mismatch")
		}
		cluster, config := apitest.StartCluster(t, 1, state), &tls.Config{RootCAs: x509.NewCertPool()}
		certificate, err := os.ReadFile(cluster.Config.CAFile)
		apitest.RequireNoError(t, err)
		config.RootCAs.AppendCertsFromPEM(certificate)
		connection, err := tls.Dial("tcp", strings.TrimPrefix(cluster.Config.URLs[0], "https://"), config)
		apitest.RequireNoError(t, err)
		_, err = fmt.Fprintf(connection,
			"GET /v1/totals?format=csv&from=%s HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n",
			firstStart.Format(time.RFC3339), apitest.Token)
		apitest.RequireNoError(t, err)
		if _, err = connection.Read(make([]byte, 1)); isShutdown {
			cluster.StopNode(0)
		}
		if _, copyErr := io.Copy(io.Discard, connection); err == nil && copyErr == nil {
			t.Errorf("isShutdown %t: the body ended normally, expected a transport error", isShutdown)
		}
		_ = connection.Close() // The server has reset it.
	}
}
