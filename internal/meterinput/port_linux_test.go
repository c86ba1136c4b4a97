package meterinput

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/meterinput/dsmr/dsmrtest"
	"fogsum.example/fogsum/meter"
)

func TestSerialPortIsReopenedAfterItFails(t *testing.T) {
	checkReopening(t, func(path string) *os.File { return dsmrtest.CreatePort(t, path, true) })
}

func TestPipeIsReopenedAfterItIsReplaced(t *testing.T) {
	checkReopening(t, func(path string) *os.File { return dsmrtest.CreatePort(t, path, false) })
}

func checkReopening(t *testing.T, createPort func(path string) *os.File) {
	path, refusals, result := filepath.Join(t.TempDir(), "p1"), make(chan error, 1000), make(chan error, 1)
	var timer atomic.Int64 // Each call advances it by an interval, so no refusal is suppressed.
	process := Process{
		Config: meter.Config{Deployment: &meter.Deployment{Timing: timing}, Storage: meter.NewMemoryStorage()},
		P1Path: path, ReadClocks: func() meter.Time {
			return meter.Time{Monotonic: time.Duration(timer.Add(int64(timing.Interval)))}
		},
	}
	waitForRefusal := func(port *os.File, expected string) {
		t.Helper()
		for timeout := time.After(time.Minute); ; {
			select {
			case err := <-refusals:
				if strings.Contains(err.Error(), expected) {
					return
				}
			case <-time.After(pollPeriod):
				_, _ = port.WriteString("/XMX5\r\n\r\n!0000\r\n") // It fails while the port is closed.
			case err := <-result:
				t.Fatalf("Feed returned %v", err)
			case <-timeout:
				t.Fatalf("no refusal contains %q", expected)
			}
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	port := createPort(path)
	go func() { result <- process.Feed(ctx, &fakeRecorder{}, func(err error) { refusals <- err }) }()
	waitForRefusal(port, "checksum")
	schemetest.Must(0, errors.Join(os.Remove(path), port.Close()))
	waitForRefusal(port, "read "+path)
	waitForRefusal(createPort(path), "checksum")
	cancel()
	if err := <-result; !errors.Is(err, context.Canceled) {
		t.Errorf("Feed returned %v, expected context.Canceled", err)
	}
}

func TestRecordingIsNoPort(t *testing.T) {
	if _, err := feedInput(t, Process{P1Path: writeText(t, "")}, &fakeRecorder{}); err == nil ||
		!strings.Contains(err.Error(), "no arrival times") {
		t.Errorf("error is %v, expected a refusal of the regular file", err)
	}
}
