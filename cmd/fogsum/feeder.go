package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/platform/table"
)

func init() {
	rootCommand.AddCommand(cli.NewParentCommand("feeder", "Rate and rename feeders, and rank them by their load",
		newFeederListCommand(), newFeederLoadCommand(), newFeederRateCommand(), newFeederRenameCommand()))
}

func newFeederListCommand() *cobra.Command {
	return addListing(&cobra.Command{
		Use: "list", Short: "List the feeders with their past, present and scheduled ratings", Args: cobra.NoArgs,
	}, func(call operatorCall) (listing, error) {
		directory, err := admin.FetchFeederDirectory(call.Context(), call.client)
		if err != nil {
			return nil, err
		}
		return directory.ListRatings(), nil
	})
}

func newFeederRateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rate FILE",
		Short: "Set the ratings of feeders from a CSV file",
		Long: `Set the ratings of feeders from a CSV file with the columns feeder, rating_kw or rating_mw,
and optionally from. A rating applies until the feeder's next one, and the value none ends it.
The rows of a feeder replace its stored ratings from the earliest of them on.`,
		Example: "  fogsum feeder rate ratings.csv --time-zone Europe/Zurich",
		Args:    cobra.ExactArgs(1),
	}
	timeZone := command.Flags().String("time-zone", "UTC", "IANA time zone of the file's dates")
	confirm := cli.AddConfirmation(command)
	return addOperatorFlags(command, func(call operatorCall) error {
		location, err := loadTimeZone(*timeZone)
		if err != nil {
			return err
		}
		rows, err := inventory.ReadRatings(call.arguments[0], location)
		if err != nil {
			return err
		}
		directory, err := admin.FetchFeederDirectory(call.Context(), call.client)
		if err != nil {
			return err
		}
		request, warnings, err := directory.PlanRatings(call.arguments[0], rows)
		if err == nil && len(warnings) > 0 {
			fmt.Fprintln(command.OutOrStdout(), strings.Join(warnings, "\n"))
			err = confirm("Store the ratings?")
		}
		if err != nil {
			return err
		}
		err = call.client.Apply(call.Context(), request)
		return call.confirmf(err, "Feeders rated: %d.", len(request.FeederChanges))
	})
}

func newFeederRenameCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rename FEEDER NAME",
		Short: "Give a feeder another name from the next interval on",
		Long: `Give a feeder another name from the next interval on. It keeps its ratings, and a file of
ratings may use any name that it has had. Earlier totals and roll-ups keep the earlier name.`,
		Args: cobra.ExactArgs(2),
	}
	confirm := cli.AddConfirmation(command)
	return addOperatorFlags(command, func(call operatorCall) error {
		directory, err := admin.FetchFeederDirectory(call.Context(), call.client)
		if err != nil {
			return err
		}
		name, newName := table.NormalizeID(call.arguments[0]), table.NormalizeID(call.arguments[1])
		request, question, err := directory.PlanRename(name, newName)
		if err != nil && name != call.arguments[0] { // An earlier release stored the spaces of a new name as typed.
			request, question, err = directory.PlanRename(call.arguments[0], newName)
		}
		if question != "" {
			err = confirm(question)
		}
		if err != nil {
			return err
		}
		return call.confirmf(call.client.Apply(call.Context(), request), "Renamed feeder %q to %q.", name, newName)
	})
}

func loadTimeZone(name string) (*time.Location, error) {
	location, err := time.LoadLocation(name)
	if err != nil {
		return nil, fmt.Errorf("--time-zone is %q, expected an IANA name such as Europe/Zurich", name)
	}
	return location, nil
}
