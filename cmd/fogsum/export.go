package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/internal/center/api/export"
)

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
			c, err := f.newClient()
			if err != nil {
				return err
			}
			defer c.Close()
			return export.FollowFeed(command.Context(), c, arguments[0], slog.Default())
		},
	}
	f.register(command)
	rootCommand.AddCommand(command)
}
