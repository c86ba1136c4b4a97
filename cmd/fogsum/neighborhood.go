package main

import (
	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/operator/admin"
)

func init() {
	rootCommand.AddCommand(cli.NewParentCommand("neighborhood",
		"List and update neighborhoods, and export their routes",
		addOperatorFlags(&cobra.Command{
			Use: "list", Short: "List the neighborhoods and their replicas", Args: cobra.NoArgs,
		},
			func(call operatorCall) error {
				return call.client.WriteNeighborhoods(call.Context(), call.OutOrStdout())
			}),
		addOperatorFlags(&cobra.Command{
			Use: "routes DIRECTORY", Short: "Export the route files with which meters find their fog nodes",
			Args: cobra.ExactArgs(1),
		},
			func(call operatorCall) error {
				count, err := call.client.ExportRoutes(call.Context(), call.arguments[0])
				return call.confirmf(err, "Route files written to %s: %d.", call.arguments[0], count)
			}),
		newNeighborhoodUpdateCommand()))
}

func newNeighborhoodUpdateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "update NEIGHBORHOOD", Short: "Change a neighborhood's feeder or substation",
		Args: cobra.ExactArgs(1),
	}
	feeder := command.Flags().String("feeder", "", "the new feeder")
	substation := command.Flags().String("substation", "", "the substation whose mesh the neighborhood joins")
	command.MarkFlagsOneRequired("feeder", "substation")
	isForced := addForceFlag(command)
	return addOperatorFlags(command, func(call operatorCall) error {
		call.client.ForcesPlacement = *isForced
		warnings, err := call.client.UpdateNeighborhood(call.Context(), call.arguments[0], *feeder, *substation)
		admin.WriteWarnings(call.ErrOrStderr(), warnings)
		return call.confirmf(err, "Updated neighborhood %q.", call.arguments[0])
	})
}
