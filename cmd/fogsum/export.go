package main

import (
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

func init() {
	var f apiFlags
	command := &cobra.Command{
		Use:   "export DIRECTORY",
		Short: "Copy every final outcome into daily files, continuously",
		Long: `Follow the feed until SIGINT or SIGTERM, and append each final outcome with its meter lists
to DIRECTORY/YYYY-MM-DD.jsonl, by the UTC day of its interval. Crashes, failovers and
restores cause no gap and no duplicate. "fogsum backup import" reads these files.

The token needs the scopes "totals" and "meters".`,
		Example: "  fogsum export outcomes --url https://center-0:7412,https://center-1:7412 --ca ca.pem",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			for command.Context().Err() == nil {
				if err := f.exportUntilURLsChange(command.Context(), arguments[0]); err != nil {
					return err
				}
			}
			return nil
		},
	}
	f.register(command)
	rootCommand.AddCommand(command)
}

// exportUntilURLsChange follows the feed until ctx is done, or the configuration lists other center nodes.
func (f apiFlags) exportUntilURLsChange(ctx context.Context, directory string) error {
	clientConfig, err := f.loadClientConfig()
	if err != nil {
		return err
	}
	c, err := client.New(clientConfig)
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if len(f.urls) == 0 {
		go f.cancelOnNewURLs(ctx, clientConfig.URLs, cancel)
	}
	ignoreBrokenPipes()
	return export.FollowFeed(ctx, c, directory, slog.Default())
}

func (f apiFlags) cancelOnNewURLs(ctx context.Context, urls []string, cancel context.CancelFunc) {
	for ticks := time.Tick(configPollPeriod); ctx.Err() == nil; <-ticks {
		// A configuration that is being copied may be unreadable for a moment.
		if operator, err := config.LoadOperator(f.configPath); err == nil && !slices.Equal(operator.APIURLs, urls) {
			slog.Info("the center's nodes have changed", "urls", operator.APIURLs)
			cancel()
		}
	}
}
