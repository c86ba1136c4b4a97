package main

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/export"
	"fogsum.example/fogsum/internal/platform/config"
)

const configPollPeriod = 2 * time.Second

func init() { rootCommand.AddCommand(newExportCommand()) }

func newExportCommand() *cobra.Command {
	var f apiFlags
	command := &cobra.Command{
		Use:   "export DIRECTORY",
		Short: "Copy every final outcome into daily files, continuously",
		Long: `Follow the feed until SIGINT or SIGTERM, and append each final outcome with its meter lists
to DIRECTORY/YYYY-MM-DD.jsonl, by the UTC day of its interval. Crashes, failovers and
restores cause no gap and no duplicate.

The token needs the scopes "totals" and "meters".`,
		Example: "  fogsum export outcomes --url https://center-0:7412,https://center-1:7412 --ca ca.pem",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return f.runExport(command.Context(), arguments[0])
		},
	}
	f.register(command)
	return command
}

// runExport follows the feed until ctx is done. It reads the token once, because its file may be a pipe.
func (f *apiFlags) runExport(ctx context.Context, directory string) error {
	clientConfig, err := f.loadClientConfig()
	if err != nil {
		return err
	}
	ignoreBrokenPipes()
	follower := export.NewFollower(directory, slog.Default())
	c, err := client.New(clientConfig)
	for c != nil && err == nil {
		clientContext, cancel := context.WithCancel(ctx)
		nextClient := make(chan *client.Client, 1)
		go func() {
			nextClient <- f.waitForNewURLs(clientContext, &clientConfig)
			cancel()
		}()
		err = follower.FollowFeed(clientContext, c)
		cancel()
		c.Close()
		c = <-nextClient
	}
	return err
}

// waitForNewURLs updates current once the configuration lists other center nodes, and returns
// a client for them. It returns nil when ctx is done.
func (f *apiFlags) waitForNewURLs(ctx context.Context, current *client.Config) *client.Client {
	var ticks <-chan time.Time
	if len(f.urls) == 0 {
		ticks = time.Tick(configPollPeriod)
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		// A configuration that is being copied may be unreadable or incomplete for a moment.
		operator, err := config.LoadOperator(f.configPath)
		if err != nil || slices.Equal(operator.APIURLs, current.URLs) {
			continue
		}
		next := *current
		next.URLs, next.CAFile = operator.APIURLs, cmp.Or(f.caPath, operator.TLS.CA)
		c, err := client.New(next)
		if err == nil {
			slog.Info("the center's nodes have changed", "urls", next.URLs)
			*current = next
			return c
		}
		slog.Warn("cannot follow the new api_urls", "error", err)
	}
}
