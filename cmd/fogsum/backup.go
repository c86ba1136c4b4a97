package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/operator/admin"
)

func init() {
	rootCommand.AddCommand(cli.NewParentCommand("backup", "Back up the center, and import outcomes after a restore",
		newBackupCreateCommand(), newBackupImportCommand(), newBackupDismissCommand()))
}

func newBackupCreateCommand() *cobra.Command {
	return addOperatorFlags(&cobra.Command{
		Use: "create FILE", Short: "Write a consistent copy of the running center's ledger", Args: cobra.ExactArgs(1),
	}, func(call operatorCall) error {
		path := call.arguments[0]
		return call.confirmf(call.client.WriteBackup(call.Context(), path), "Wrote %s.", path)
	})
}

func newBackupImportCommand() *cobra.Command {
	return addOperatorFlags(&cobra.Command{
		Use:   "import EXPORT...",
		Short: "Give a restored center the signed outcomes that its backup lacked",
		Long: `Give a restored center the signed outcomes that its backup lacked, from JSON Lines or
Parquet exports with meter lists. Each keeps the name, feeder and substation of its
row. Pending and provisional rows are skipped. If a row or file is invalid, the command
imports all others, names it, and fails.`,
		Args: cobra.MinimumNArgs(1),
	}, func(call operatorCall) error {
		result, err := call.client.ImportOutcomes(call.Context(), call.arguments)
		admin.WriteWarnings(call.ErrOrStderr(), result.Warnings)
		if err != nil {
			return fmt.Errorf("after %d imported outcomes: %w", result.NewCount, err)
		}
		return call.confirmf(nil, "Outcomes imported: %d.", result.NewCount)
	})
}

func newBackupDismissCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dismiss NEIGHBORHOOD... | --all",
		Short: "End the finding restore_hold for intervals that no export has",
		Long: `End the finding and the alert restore_hold for intervals that no export has.

Nothing is signed, because the previous center may have published them. They stay
pending, and "fogsum backup import" still fills them if an export turns up.`,
	}
	selectsAll := command.Flags().Bool("all", false, "select every neighborhood")
	return addOperatorFlags(command, func(call operatorCall) error {
		if *selectsAll == (len(call.arguments) > 0) {
			return errors.New("pass either neighborhoods or --all")
		}
		return call.confirmf(call.client.DismissHolds(call.Context(), call.arguments),
			"Dismissed the finding. Any held intervals stay pending.")
	})
}
