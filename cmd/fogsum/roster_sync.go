package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/platform/atomicfile"
)

// reportSuffix follows the proposal's path in that of its report.
const reportSuffix = ".report.txt"

func newRosterSyncCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sync EXPORT.csv",
		Short: "Propose the changes that make the rosters agree with a list of every meter, and the due rotations",
		Long: `Propose the changes that make the rosters agree with a list of every meter in service,
and the rotations that are due. Each row has the columns meter and neighborhood. A new
meter also needs public_key, and a new neighborhood feeder and substation. A column
phase or tariff_class gives the neighborhoods subtotals.

A meter without a row is retired. An invalid row changes nothing, and is listed in a
report beside the proposal, whose name ends in ` + reportSuffix + `.`,
		Args: cobra.ExactArgs(1),
	}
	var flags *proposalFlags
	askConfirmation, getDueInterval := cli.AddConfirmation(command), addHorizonFlag(command)
	flags = addPlanner(command,
		func(call operatorCall, fleet *enrollment.Fleet, options enrollment.Options) (*enrollment.Plan, error) {
			export, err := inventory.ReadExport(call.arguments[0], flags.keysPath)
			if err != nil {
				return nil, err
			}
			thinIDs, err := enrollment.ListThinCommittees(call.Context(), call.client, fleet)
			if err != nil {
				return nil, err
			}
			fleet.AskConfirmation = askConfirmation
			plan, result, err := enrollment.PlanSync(fleet, export, thinIDs, getDueInterval(fleet), options)
			return plan, errors.Join(err, writeSyncReport(call, result, *flags.outputPath+reportSuffix))
		})
	flags.addMeterFlags()
	return command
}

// writeSyncReport deletes an earlier report at path if result has no problems.
func writeSyncReport(call operatorCall, result enrollment.SyncResult, path string) error {
	fmt.Fprintf(call.OutOrStdout(), "Meters to add: %d, to move: %d, to retire: %d.\n",
		result.AddedCount, result.MovedCount, result.RetiredCount)
	if len(result.Problems) == 0 {
		if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	fmt.Fprintf(call.ErrOrStderr(), "warning: %s lists what is set aside (problems: %d); the first is: %s\n",
		path, len(result.Problems), result.Problems[0])
	return atomicfile.Write(path, []byte(strings.Join(result.Problems, "\n")+"\n"), 0o644)
}
