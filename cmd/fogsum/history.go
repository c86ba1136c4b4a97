package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func init() {
	rootCommand.AddCommand(cli.NewParentCommand("history", "Show where past totals are stored, and set their retention",
		newHistoryStatusCommand(), newHistorySetCommand()))
}

func newHistoryStatusCommand() *cobra.Command {
	return addListing(&cobra.Command{
		Use: "status", Short: "Show the retention, the sealed history, and each center node's disk", Args: cobra.NoArgs,
	}, func(call operatorCall) (listing, error) { return call.client.DescribeHistory(call.Context()) })
}

func newHistorySetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set",
		Short: "Set for how long totals and meter lists are kept",
		Long: `Set for how long totals and meter lists are kept. By default nothing is deleted.
A length is in years (of 366 days), weeks, days or hours. An omitted flag keeps its value.

Meter lists show when a home was dark. A total without its lists keeps its sum, its counts
and its signature.`,
		Example: "  fogsum history set --keep-lists 90d --keep-totals 10y",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.String("keep-totals", "", "the `length` for which totals are kept, or forever")
	flags.String("keep-lists", "", "the `length` for which the included and missing meters are kept, or forever")
	flags.String("segment-size", "", "the `length` of new segments, a multiple of 4 intervals, or default: a day")
	command.MarkFlagsOneRequired("keep-totals", "keep-lists", "segment-size")
	confirm := cli.AddConfirmation(command)
	return addOperatorFlags(command, func(call operatorCall) error {
		change, warnings, err := call.client.PlanHistoryPolicy(call.Context(), func(policy *rpc.HistoryPolicy) error {
			parseFlag := func(name, zeroName string, value *uint32) (err error) {
				if flag := flags.Lookup(name); !flag.Changed {
					return nil
				} else if *value, err = call.client.ParseIntervalCount(flag.Value.String(), zeroName); err != nil {
					return fmt.Errorf("--%s: %w", name, err)
				}
				return nil
			}
			return errors.Join(parseFlag("keep-totals", "forever", &policy.OutcomeRetention),
				parseFlag("keep-lists", "forever", &policy.MeterListRetention),
				parseFlag("segment-size", "default", &policy.SegmentLength))
		})
		if err == nil && len(warnings) > 0 {
			fmt.Fprintln(command.OutOrStdout(), strings.Join(warnings, "\n"))
			err = confirm("Delete them?")
		}
		if err != nil {
			return err
		}
		return call.confirmf(call.client.ApplyHistoryPolicy(call.Context(), change), "Changed the history's policy.")
	})
}
