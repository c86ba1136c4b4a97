package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/internal/center/api/dashboard"
)

func init() { rootCommand.AddCommand(newDashboardCommand()) }

func newDashboardCommand() *cobra.Command {
	var f apiFlags
	var listen string
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve the dashboard of a running cluster to a browser on this machine",
		Long: `Serve the dashboard on a loopback address, with failover between center nodes.
A browser that trusts the deployment's certificate authority can instead open any
center node's URL.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			clientConfig, err := f.loadClientConfig()
			if err != nil {
				return err
			}
			return dashboard.ServeLoopback(command.Context(), listen, clientConfig, func(url string) {
				fmt.Fprintln(command.OutOrStdout(), "Open", url)
			})
		},
	}
	f.register(command)
	command.Flags().StringVar(&listen, "listen", "127.0.0.1:0", "loopback address; port 0 picks a free one")
	return command
}
