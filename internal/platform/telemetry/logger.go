package telemetry

import (
	"fmt"
	"io"
	"log/slog"
)

// NewLogger returns a structured logger. format is "text" (key=value pairs) or
// "json", and level is "debug", "info", "warn" or "error".
func NewLogger(output io.Writer, format, level string) (*slog.Logger, error) {
	var minimumLevel slog.Level
	if err := minimumLevel.UnmarshalText([]byte(level)); err != nil {
		return nil, fmt.Errorf("log level is %q, expected debug, info, warn or error", level)
	}
	options := &slog.HandlerOptions{Level: minimumLevel}
	switch format {
	case "text":
		return slog.New(slog.NewTextHandler(output, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(output, options)), nil
	}
	return nil, fmt.Errorf("log format is %q, expected text or json", format)
}
