package main

import (
	"errors"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/internal/operator/enrollment"
)

// addSelectingPlanner is addPlanner for a command that takes either neighborhoods or --all.
func addSelectingPlanner(
	command *cobra.Command, buildPlan func(*enrollment.Fleet, []string, enrollment.Options) (*enrollment.Plan, error),
) *proposalFlags {
	selectsAll := command.Flags().Bool("all", false, command.Name()+" every neighborhood")
	return addPlanner(command,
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
	addSelectingPlanner(command, enrollment.PlanReset).keepsQueue = true
	return command
}

func newRosterSupersedeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "supersede [NEIGHBORHOOD... | --all]",
		Short: "Propose new epochs in place of signed files that are lost or too late",
		Long: `Propose new epochs in place of signed files that are lost or too late. The proposal has
the waiting changes, the due renewals and the named neighborhoods. The authority starts
an epoch, with every signed change, in each of those whose last roster the center lacks.`,
	}
	selectsAll, getDueInterval := command.Flags().Bool("all", false, "include every neighborhood"),
		addHorizonFlag(command)
	addPlanner(command,
		func(call operatorCall, fleet *enrollment.Fleet, options enrollment.Options) (*enrollment.Plan, error) {
			thinIDs, err := enrollment.ListThinCommittees(call.Context(), call.client, fleet)
			if err != nil {
				return nil, err
			}
			options.SupersedesAll, options.UrgentIDs = *selectsAll, thinIDs
			return enrollment.PlanSupersede(fleet, call.arguments, getDueInterval(fleet), options)
		}).keepsQueue = true
	return command
}
