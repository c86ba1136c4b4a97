package main

import (
	"errors"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/internal/operator/enrollment"
)

// addSelectingPlanner is addUnqueuedPlanner for a command that takes either neighborhoods or --all.
func addSelectingPlanner(
	command *cobra.Command, buildPlan func(*enrollment.Fleet, []string, enrollment.Options) (*enrollment.Plan, error),
) *proposalFlags {
	selectsAll := command.Flags().Bool("all", false, command.Name()+" every neighborhood")
	return addUnqueuedPlanner(command,
		func(call operatorCall, fleet *enrollment.Fleet, options enrollment.Options) (*enrollment.Plan, error) {
			if *selectsAll == (len(call.arguments) > 0) {
				return nil, errors.New("pass either neighborhoods or --all")
			}
			return buildPlan(fleet, call.arguments, options)
		})
}

func newRosterResetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reset {NEIGHBORHOOD... | --all}",
		Short: "Propose new epochs from the authority's archive, in place of what a revoked key has signed",
	}
	flags := addSelectingPlanner(command, enrollment.PlanReset)
	flags.distrustsCenter = true
	flags.addCancelFlag()
	return command
}
