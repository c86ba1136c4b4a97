package main

import (
	"errors"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/internal/operator/enrollment"
)

func newNeighborhoodCloseCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "close NEIGHBORHOOD...", Short: "Propose to close neighborhoods, and retire all their meters",
		Args: cobra.MinimumNArgs(1),
	}
	addPlanner(command,
		func(call operatorCall, fleet *enrollment.Fleet, options enrollment.Options) (*enrollment.Plan, error) {
			return enrollment.PlanClosure(fleet, call.arguments, "", options)
		})
	return command
}

func newNeighborhoodMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge NEIGHBORHOOD... --into NEIGHBORHOOD",
		Short: "Propose to close neighborhoods, and move all their meters to another",
		Args:  cobra.MinimumNArgs(1),
	}
	destination := command.Flags().String("into", "", "the `neighborhood` that takes the meters")
	cobra.CheckErr(command.MarkFlagRequired("into"))
	addPlanner(command,
		func(call operatorCall, fleet *enrollment.Fleet, options enrollment.Options) (*enrollment.Plan, error) {
			if *destination == "" {
				return nil, errors.New("--into is empty, expected a neighborhood")
			}
			return enrollment.PlanClosure(fleet, call.arguments, *destination, options)
		})
	return command
}
