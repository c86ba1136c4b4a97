package simnode

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fogsum.example/fogsum/internal/platform/host"
)

// startReader returns a channel that receives the next length bytes of connection.
func startReader(connection net.Conn, length int64) <-chan string {
	result := make(chan string, 1)
	go func() {
		data, _ := io.ReadAll(io.LimitReader(connection, length))
		result <- string(data)
	}()
	return result
}

func TestBlockedLinkDelaysEachDirectionAndLosesNothing(t *testing.T) {
	for _, blockage := range []Blockage{{Send: true}, {Receive: true}, {Send: true, Receive: true}} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			system := host.Host{Dial: func(context.Context, string) (net.Conn, error) { return near, nil }}
			var e environment
			e.setConditions(Conditions{})
			connection, err := e.dialLink(t.Context(), system, "peer")
			if err != nil {
				t.Fatal(err)
			}
			defer connection.Close()
			e.setConditions(Conditions{Links: map[string]Blockage{"peer": blockage}})
			sent, received := startReader(far, 2), startReader(connection, 1)
			for _, write := range []struct {
				connection net.Conn
				text       string
			}{{connection, "a"}, {connection, "b"}, {far, "c"}} {
				if _, err := io.WriteString(write.connection, write.text); err != nil {
					t.Fatal(err)
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := e.dialLink(ctx, system, "peer"); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("%+v: dial returned %v, expected a timeout", blockage, err)
			}
			if observed := (Blockage{Send: len(sent) == 0, Receive: len(received) == 0}); observed != blockage {
				t.Errorf("blocked directions are %+v, expected %+v", observed, blockage)
			}
			e.setConditions(Conditions{})
			if text := <-sent + <-received; text != "abc" {
				t.Errorf("%+v: %q arrived after healing, expected abc", blockage, text)
			}
		})
	}
}

func TestDiskConditions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var e environment
		e.setConditions(Conditions{})
		file, err := e.wrapDisk(vfs.NewMem()).Create("log", vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		e.setConditions(Conditions{DiskFull: true, SyncDelay: time.Second})
		if _, err := file.Write([]byte("x")); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("write to a full disk returned %v", err)
		}
		start := time.Now()
		if err := file.SyncData(); err != nil || time.Since(start) != time.Second {
			t.Errorf("sync took %s and returned %v, expected 1s", time.Since(start), err)
		}
	})
}
