// Command fogsum runs, simulates and administers a private metering network.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/platform/telemetry"
)

// rootCommand is extended by the init function of each subcommand's file.
var rootCommand = newRootCommand()

func newRootCommand() *cobra.Command {
	var logFormat, logLevel string
	command := &cobra.Command{
		Use:           "fogsum",
		Short:         "Exact neighborhood electricity totals that reveal no household's reading",
		Version:       telemetry.GetVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			logger, err := telemetry.NewLogger(command.ErrOrStderr(), logFormat, logLevel)
			if err == nil {
				slog.SetDefault(logger)
			}
			return err
		},
	}
	command.PersistentFlags().StringVar(&logFormat, "log-format", "text",
		"format of the log on standard error: text or json")
	command.PersistentFlags().StringVar(&logLevel, "log-level", "info",
		"lowest logged level: debug, info, warn or error")
	return command
}

// ignoreBrokenPipes keeps a service running after the reader of its log has exited.
func ignoreBrokenPipes() { signal.Ignore(syscall.SIGPIPE) }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := cli.Execute(ctx, rootCommand)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "fogsum:", err)
		os.Exit(1)
	}
}
