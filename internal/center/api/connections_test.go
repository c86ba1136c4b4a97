package api_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/apitest"
)

func TestConnectionsWithoutATokenBlockNoValidClient(t *testing.T) {
	const connectionCount = 1100 // More than the limit.
	for name, request := range map[string]string{
		"body never sent": "GET /v1/info HTTP/1.1\r\nHost: center\r\nContent-Length: 100\r\n\r\n",
		"idle":            "GET /v1/info HTTP/1.1\r\nHost: center\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			// The export exceeds the flow-control window, so its connection must survive.
			cluster := apitest.StartCluster(t, 1, newLargeState(500, 100))
			reader, writer := io.Pipe()
			go func() {
				writer.CloseWithError(cluster.Client.ExportTotals(t.Context(), client.Query{From: firstStart}, "csv",
					writer))
			}()
			_, err := reader.Read(make([]byte, 1))
			apitest.RequireNoError(t, err)

			certificate, err := os.ReadFile(cluster.Config.CAFile)
			apitest.RequireNoError(t, err)
			dialer := tls.Dialer{
				NetDialer: &net.Dialer{Timeout: time.Minute}, Config: &tls.Config{RootCAs: x509.NewCertPool()},
			}
			dialer.Config.RootCAs.AppendCertsFromPEM(certificate)
			connections := make([]net.Conn, connectionCount)
			for index := range connections {
				connections[index], err = dialer.Dial("tcp", strings.TrimPrefix(cluster.Config.URLs[0], "https://"))
				apitest.RequireNoError(t, err)
				defer connections[index].Close()
				_, err = io.WriteString(connections[index], request)
				apitest.RequireNoError(t, err)
			}

			_, err = apitest.NewClient(t, cluster.Config).GetInfo(t.Context())
			apitest.RequireNoError(t, err)
			_, err = io.Copy(io.Discard, reader)
			apitest.RequireNoError(t, errors.Join(err, connections[0].SetReadDeadline(time.Now().Add(time.Minute))))
			if _, err := io.Copy(io.Discard, connections[0]); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Error("the oldest connection without a token is still open")
			}
		})
	}
}
