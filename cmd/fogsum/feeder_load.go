package main

import (
	"fmt"
	"io"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/client"
)

func newFeederLoadCommand() *cobra.Command {
	var api apiFlags
	command := &cobra.Command{
		Use:   "load",
		Short: "Rank the feeders by their highest load against their rating",
		Long: `Rank the feeders by their highest load against their rating: by default, in the latest
interval whose deadline has passed. A feeder that lacks a total is incomplete.`,
		Example: "  fogsum feeder load --from 2027-01-04 --to 2027-01-11 --time-zone Europe/Zurich",
		Args:    cobra.NoArgs,
	}
	api.register(command)
	flags := command.Flags()
	fromText := flags.String("from", "",
		"start of the range, as a date or a time (default: one interval before its end)")
	toText := flags.String("to", "", "exclusive end of the range")
	timeZone := flags.String("time-zone", "UTC", "IANA time zone of --from, --to and the table")
	printsJSON := flags.Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		from, err := parseTimeFlag("--from", *fromText, *timeZone)
		if err != nil {
			return err
		}
		to, err := parseTimeFlag("--to", *toText, *timeZone)
		if err != nil {
			return err
		}
		c, err := api.newClient()
		if err != nil {
			return err
		}
		defer c.Close()
		rows, err := c.ListFeederLoads(command.Context(), from, to)
		if err != nil {
			return err
		} else if *printsJSON {
			return writeJSON(command.OutOrStdout(), rows)
		}
		return writeFeederLoads(command.OutOrStdout(), rows, *timeZone)
	}
	return command
}

func writeFeederLoads(output io.Writer, rows []client.FeederLoad, timeZone string) error {
	location, err := loadTimeZone(timeZone)
	if err != nil {
		return err
	}
	formatValue := func(value *float64) string {
		if value == nil {
			return "-"
		}
		return strconv.FormatFloat(*value, 'f', -1, 64)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "FEEDER\tSTATE\tLOADING%\tLOAD_KW\tRATING_KW\tINTERVAL_START\tCOVERAGE%\tINTERVALS\t"+
		"OVERLOADED\tINCOMPLETE")
	for _, row := range rows {
		start := "-"
		if !row.Start.IsZero() {
			start = row.Start.In(location).Format(time.RFC3339)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%d\t%d\t%d\n", row.Feeder, row.State,
			formatValue(row.LoadingPercent), formatValue(row.LoadKW), formatValue(row.RatingKW), start,
			formatValue(row.CoveragePercent), row.IntervalCount, row.OverloadedCount, row.IncompleteCount)
	}
	return table.Flush()
}
