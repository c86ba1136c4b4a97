package transport_test

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki/pkitest"
)

type countingConnection struct {
	net.Conn
	writeCount *atomic.Int64
}

func (c countingConnection) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkIsolatedCall measures the CPU time of both ends for a call that
// shares no system call with another, as at a fog node's natural load.
func BenchmarkIsolatedCall(b *testing.B) {
	ca := pkitest.NewCA(b)
	address := startServer(b, pkitest.IssueFiles(b, ca, serverIdentity))
	var writeCount atomic.Int64
	h := host.System()
	h.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := host.System().Dial(ctx, address)
		return countingConnection{connection, &writeCount}, err
	}
	client := dialServer(b, h, pkitest.IssueFiles(b, ca, clientIdentity), address, serverIdentity)
	request, start := newEchoRequest(make([]byte, 200)), getCPUTime(b)
	for b.Loop() {
		if response, err := client.Exchange(b.Context(), request); err != nil || len(response.Results[0].Route) != 200 {
			b.Fatalf("the payload was not echoed: %v", err)
		}
		time.Sleep(time.Millisecond)
	}
	b.ReportMetric(float64((getCPUTime(b)-start).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(writeCount.Load())/float64(b.N), "client-writes/op")
}
