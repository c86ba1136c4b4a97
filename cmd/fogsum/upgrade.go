package main

import (
	"github.com/spf13/cobra"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
)

func init() {
	command := &cobra.Command{Use: "upgrade", Short: "Follow and finalize a rolling upgrade"}
	command.AddCommand(newUpgradeStatusCommand(), newUpgradeFinalizeCommand())
	rootCommand.AddCommand(command)
}

func newUpgradeStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "status", Short: "Show the cluster version, and what the nodes and meters support", Args: cobra.NoArgs,
	}
	neighborhoodID := command.Flags().String("neighborhood", "", "list the meters of the neighborhood with this `ID`")
	return addListing(command, func(call operatorCall) (listing, error) {
		return call.client.DescribeUpgrade(call.Context(), *neighborhoodID)
	})
}

func newUpgradeFinalizeCommand() *cobra.Command {
	return addOperatorFlags(&cobra.Command{
		Use:   "finalize",
		Short: "Raise the cluster version, once every node supports it",
		Long: `Raise the cluster version to this program's, which enables the new release's features. It is
refused while a center node does not answer, or a center or fog node runs an earlier release.
Afterwards no center or fog node can return to an earlier release. Meters are not affected.`,
		Args: cobra.NoArgs,
	}, func(call operatorCall) error {
		if err := call.client.FinalizeUpgrade(call.Context()); err != nil {
			return err
		}
		return call.confirmf(call.completeRemovals(), "The cluster is at version %d.", clusterversion.Latest)
	})
}
