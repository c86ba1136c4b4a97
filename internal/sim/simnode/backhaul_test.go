package simnode

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestBackhaulDelaysTheHandshakeAndPipelinesData(t *testing.T) {
	parameters := Parameters{ConfigPath: filepath.Join(t.TempDir(), "fog.yaml")}
	for range 2 { // The counter survives a restart.
		byteCount, err := mapCounter(parameters.getCounterPath())
		if err != nil {
			t.Fatal(err)
		}
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			go func() { _, _ = io.Copy(far, far) }()
			start := time.Now()
			connection, err := backhaul{time.Second, byteCount}.wrapDial(
				func(context.Context, string) (net.Conn, error) { return near, nil })(t.Context(), "peer")
			if err != nil || time.Since(start) != time.Second {
				t.Fatalf("dial took %s and returned %v, expected 1s", time.Since(start), err)
			}
			for _, text := range []string{"a", "b", "c"} {
				if _, err := io.WriteString(connection, text); err != nil {
					t.Fatal(err)
				}
			}
			if echo := <-startReader(connection, 3); echo != "abc" || time.Since(start) != 2*time.Second {
				t.Errorf("echo is %q after %s, expected abc after 2s", echo, time.Since(start))
			}
			_ = connection.Close()
			time.Sleep(2 * time.Second) // synctest fails if a goroutine remains
		})
	}
	if count := parameters.ReadBackhaulBytes(); count != 12 {
		t.Errorf("counted %d bytes, expected 12", count)
	}
}
