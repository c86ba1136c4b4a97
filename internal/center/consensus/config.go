package consensus

import (
	"log/slog"

	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
)

// Config configures one center node.
type Config struct {
	Node uint32
	// Directory belongs to this package alone.
	Directory string
	// Peers maps each center node, including this one, to its RPC address.
	// Bootstrap and Restore make them the members. Later, they are the first nodes
	// to contact, and their addresses override those stored with the membership.
	Peers map[uint32]string
	TLS   pki.Files
	Host  host.Host
	// Logger may be nil.
	Logger *slog.Logger
	// RetainedLogBytes is described in core.Config. Zero selects the default.
	RetainedLogBytes int
}

func (c Config) getLogger() *slog.Logger {
	if c.Logger == nil {
		return slog.New(slog.DiscardHandler)
	}
	return c.Logger
}
