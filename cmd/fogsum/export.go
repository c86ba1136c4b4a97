package main

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/export"
	"fogsum.example/fogsum/internal/center/api/export/postgres"
	"fogsum.example/fogsum/internal/platform/config"
)

const configPollPeriod = 2 * time.Second

func init() { rootCommand.AddCommand(newExportCommand()) }

// feedFollower copies the feed to a destination until ctx is done.
type feedFollower interface {
	FollowFeed(ctx context.Context, c *client.Client) error
}

func newExportCommand() *cobra.Command {
	var f apiFlags
	var options postgres.Options
	command := &cobra.Command{
		Use:   "export DIRECTORY|POSTGRESQL_URL",
		Short: "Copy every final outcome into daily files or a PostgreSQL database, continuously",
		Long: `Follow the feed until SIGINT or SIGTERM, and copy each final outcome. Crashes, failovers and
restores cause no gap and no duplicate.

A directory gets a file YYYY-MM-DD.jsonl for each UTC day. A database gets a schema with the
table "totals" and views of the load. Its password comes from ~/.pgpass, $PGPASSFILE or
$PGPASSWORD, and the other variables of libpq apply too.

The token needs the scope "totals", and for meter lists also "meters".`,
		Example: `  fogsum export outcomes --url https://center-0:7412,https://center-1:7412 --ca ca.pem
  fogsum export postgresql://fogsum@warehouse/grid`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			destination, flags := arguments[0], command.Flags()
			if postgres.IsConnectionString(destination) {
				options.Connection = destination
				follower, err := postgres.NewFollower(options, slog.Default())
				if err != nil {
					return err
				}
				return f.runExport(command.Context(), follower)
			} else if flags.Changed("schema") {
				return errors.New("--schema needs a PostgreSQL URL, but the destination is a directory")
			}
			withIncluded := options.WithIncluded || !flags.Changed("included")
			return f.runExport(command.Context(), export.NewFollower(destination, withIncluded, slog.Default()))
		},
	}
	f.register(command)
	command.Flags().StringVar(&options.Schema, "schema", "fogsum", "schema of the database's tables and views")
	command.Flags().BoolVar(&options.WithIncluded, "included", false,
		"also copy the included and the missing meters (default: true for a directory, false for a database)")
	return command
}

// runExport follows the feed until ctx is done. It reads the token once, because its file may be a pipe.
func (f *apiFlags) runExport(ctx context.Context, follower feedFollower) error {
	clientConfig, err := f.loadClientConfig()
	if err != nil {
		return err
	}
	ignoreBrokenPipes()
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
