package main

import (
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/platform/pki"
)

func init() {
	rootCommand.AddCommand(cli.NewParentCommand("repair", "Suspend and resume the replacement of failed fog nodes",
		newRepairSuspendCommand(), newRepairResumeCommand()))
}

func newRepairSuspendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "suspend [NODE...]",
		Short: "Keep the center from moving replicas, as for planned maintenance",
		Long: `Keep the center from moving replicas to or from the fog nodes, or any fog node if none is named.
The suspension ends by itself, and replaces an earlier one of the same nodes. fogsum status lists it.`,
		Example: "  fogsum repair suspend fog-3 --for 6h",
	}
	length := command.Flags().String("for", "1d", "the `length` of the suspension, in years, weeks, days or hours")
	return addOperatorFlags(command, func(call operatorCall) error {
		duration, err := admin.ParseSuspension(*length)
		if err == nil {
			err = applySuspension(call, duration)
		}
		return call.confirmf(err, "Suspended for %s.", *length)
	})
}

func newRepairResumeCommand() *cobra.Command {
	return addOperatorFlags(&cobra.Command{
		Use: "resume [NODE...]", Short: "End the suspensions of the fog nodes, or every suspension if none is named",
	}, func(call operatorCall) error { return call.confirmf(applySuspension(call, 0), "Resumed.") })
}

func applySuspension(call operatorCall, duration time.Duration) error {
	nodes, err := parseFogNodes(call.arguments)
	if err != nil {
		return err
	}
	return admin.SuspendRepairs(call.Context(), call.client, nodes, duration)
}

func parseFogNodes(names []string) (nodes []uint32, _ error) {
	for _, name := range names {
		identity, err := parseNode(name, pki.RoleFog)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, identity.Node)
	}
	return nodes, nil
}
