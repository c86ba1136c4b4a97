// Command fogsum runs, simulates and administers a private metering network.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// rootCommand is extended by the init function of each subcommand's file.
var rootCommand = &cobra.Command{
	Use:           "fogsum",
	Short:         "Exact neighborhood electricity totals that reveal no household's reading",
	SilenceUsage:  true,
	SilenceErrors: true,
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "fogsum:", err)
		os.Exit(1)
	}
}
