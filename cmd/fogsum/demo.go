package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/dashboard"
	"fogsum.example/fogsum/internal/sim"
	"fogsum.example/fogsum/internal/sim/demo"
)

func init() {
	var serve bool
	var listen string
	options := sim.Options{Progress: io.Discard, Compress: true}
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a small cluster through a storm, a crash and an outage, and print the verified totals",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Scenario, err = demo.NewScenario(serve); err != nil {
				return err
			}
			if options.OutputDirectory, err = os.MkdirTemp("", "fogsum-demo-"); err != nil {
				return err
			}
			s, output := options.Scenario, command.OutOrStdout()
			options.OnOutcome = demo.NewOutcomePrinter(s, output)
			if serve {
				options.OnOutcome = nil
				options.ServeAPI = func(ctx context.Context, clientConfig client.Config) error {
					return dashboard.ServeLoopback(ctx, listen, clientConfig, func(url string) {
						fmt.Fprintf(output, "Dashboard: %s\nTotals:    %s\nPress Ctrl-C to stop.\n",
							url, sim.FormatTotalsCommand(options.OutputDirectory))
					})
				}
			}
			fmt.Fprintf(output, "Starting %d center nodes, %d fog nodes and %d meters in %d neighborhoods. An "+
				"interval lasts %s.\n",
				s.CenterNodes, s.FogNodes, s.CountMeters(), len(s.ListNeighborhoods()), s.Timing.Interval)
			err = runSimulation(command, options)
			if err != nil && command.Context().Err() == nil {
				return fmt.Errorf("%w (record and logs: %s)", err, options.OutputDirectory)
			}
			if removeErr := os.RemoveAll(options.OutputDirectory); err == nil || serve {
				return removeErr
			}
			return err
		},
	}
	command.Flags().BoolVar(&serve, "serve", false, "keep a larger fleet running behind the dashboard until Ctrl-C")
	command.Flags().StringVar(&listen, "listen", "127.0.0.1:0", "loopback address of the dashboard")
	command.Flags().StringVar(&options.Scheme, "scheme", "",
		"encryption scheme, paillier or elgamal, in place of the default")
	rootCommand.AddCommand(command)
}
