package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/center/backup"
	"fogsum.example/fogsum/internal/center/restore"
	"fogsum.example/fogsum/internal/center/segment"
)

func init() {
	rootCommand.AddCommand(cli.NewParentCommand("backup", "Back up the center, and inspect its archive",
		newBackupCreateCommand(), newBackupListCommand(), newForgetArchiveCommand(), newBackupDismissCommand()))
}

func newBackupCreateCommand() *cobra.Command {
	return addOperatorFlags(&cobra.Command{
		Use: "create FILE|DIRECTORY/", Short: "Write a consistent copy of the running center's ledger",
		Long: `Write a consistent copy of the running center's ledger, with all its history.

A file is complete by itself, and grows with the history. A directory gets center.backup and
segments/, and each later backup into it copies only the recent totals and the new segments.`,
		Args: cobra.ExactArgs(1),
	}, func(call operatorCall) error {
		ctx, path := call.Context(), call.arguments[0]
		center := backup.Center{
			WriteSnapshot: func(path string) error { return call.client.DownloadSnapshot(ctx, path) },
		}
		connections, err := call.client.DialCenters()
		if err != nil {
			return err
		}
		for _, connection := range connections {
			center.Sources = append(center.Sources, segment.NewRemoteSource(ctx, connection))
		}
		result, err := backup.Write(path, center)
		if err != nil {
			return err
		}
		return call.confirmf(call.client.ConfirmBackup(ctx, path), "Wrote %s%s.", path, describeSegments(result))
	})
}

func describeSegments(result backup.Result) string {
	var notes []string
	if result.SegmentCount > 0 {
		notes = append(notes,
			fmt.Sprintf("segments: %d, of which copied now: %d", result.SegmentCount, result.CopiedCount))
	}
	if result.UnlistedCount > 0 {
		notes = append(notes, fmt.Sprintf("segments kept with records that the center lacks: %d", result.UnlistedCount))
	}
	if result.PreviousPath != "" {
		notes = append(notes, "the earlier backup, which this one does not continue, is now "+result.PreviousPath)
	}
	if len(notes) == 0 {
		return ""
	}
	return " (" + strings.Join(notes, "; ") + ")"
}

func newBackupListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list ARCHIVE",
		Short: "List an archive's snapshots, operator changes and last entry, with their log indexes",
		Long: `List an archive's snapshots, operator changes and last entry, with their log indexes, which
"fogsum center restore --until" takes. It reads the directory, and needs no center.
A listed change may have been rejected. The exit status is 1 if damage would fail a restore.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return restore.WriteListing(command.OutOrStdout(), arguments[0])
		},
	}
}

func newForgetArchiveCommand() *cobra.Command {
	return addOperatorFlags(&cobra.Command{
		Use:   "forget-archive",
		Short: "Stop waiting for an archive that has been shut down for good",
		Args:  cobra.NoArgs,
	}, func(call operatorCall) error {
		return call.confirmf(call.client.ForgetArchive(call.Context()),
			"Changes no longer wait for an archive, until one reports again.")
	})
}

func newBackupDismissCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dismiss NEIGHBORHOOD... | --all",
		Short: "End the finding restore_hold for intervals that no fog node has",
		Long: `End the finding and the alert restore_hold for intervals that no fog node has.

Nothing is signed, because the previous center may have published them. They stay
pending, and a fog node that returns with their copies still fills them.`,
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
