package simnode

import (
	"context"
	"io"
	"log/slog"

	"fogsum.example/fogsum/internal/fog/total"
)

// timelineHandler passes on only the log records of settled totals.
type timelineHandler struct{ slog.Handler }

// newTimelineHandler writes each record.Timeline of a fog node with one call, so that the nodes can share a file.
func newTimelineHandler(output io.Writer, node uint32) slog.Handler {
	return timelineHandler{slog.NewJSONHandler(output, nil).WithAttrs([]slog.Attr{slog.Any("fog", node)})}
}

func (h timelineHandler) Handle(ctx context.Context, r slog.Record) error {
	if r.Message != total.SettledMessage {
		return nil
	}
	return h.Handler.Handle(ctx, r)
}

func (h timelineHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return timelineHandler{h.Handler.WithAttrs(attributes)}
}

func (h timelineHandler) WithGroup(name string) slog.Handler {
	return timelineHandler{h.Handler.WithGroup(name)}
}
