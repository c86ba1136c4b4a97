package simtest

import (
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"time"
)

// tracer records what happens. Tracing never changes a run.
type tracer struct {
	// output is nil unless the run is traced.
	output io.Writer
	clock  *time.Duration
	digest uint64
	counts map[string]int
}

func (t *tracer) isTracing() bool { return t.output != nil }

func (t *tracer) tracef(format string, arguments ...any) {
	if t.isTracing() {
		_, _ = fmt.Fprintf(t.output, "time=%.4f %s\n", t.clock.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// newLogger returns a logger that adds a node's own log to the trace.
func (t *tracer) newLogger(name string, level slog.Level) *slog.Logger {
	if !t.isTracing() {
		return slog.New(slog.DiscardHandler)
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			attribute.Value = slog.StringValue(fmt.Sprintf("%.4f", t.clock.Seconds()))
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(t.output, &slog.HandlerOptions{
		Level: level, ReplaceAttr: replaceTime,
	})).With("process", name)
}

func (t *tracer) mixInteger(value uint64) {
	const fnvPrime = 1099511628211
	t.digest = (t.digest ^ value) * fnvPrime
}

func (t *tracer) mixBytes(data []byte) { t.mixInteger(uint64(crc32.ChecksumIEEE(data))) }
