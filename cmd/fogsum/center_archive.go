package main

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/internal/center/archive"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
)

func newCenterArchiveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "archive DIRECTORY",
		Short: "Keep snapshots and every committed log entry of the center in a directory",
		Long: `Keep snapshots and every committed log entry of the center in a directory, until SIGINT
or SIGTERM. Run it with an operator's configuration, away from the center's site.
"fogsum center restore DIRECTORY" replays it.

Once the archive has its first snapshot, an operator's change succeeds only when the
archive has it. Totals never wait for the archive.`,
		Args: cobra.ExactArgs(1),
	}
	snapshotCount := command.Flags().Int("snapshots", archive.DefaultSnapshotCount,
		"number of snapshots to keep, with the entries since the oldest; one is taken at least daily")
	addConfigFlags(command, func(call operatorCall, _ time.Duration) error {
		if *snapshotCount < 1 {
			return fmt.Errorf("--snapshots is %d, expected at least 1", *snapshotCount)
		}
		ignoreBrokenPipes()
		return archive.Run(call.Context(), archive.Config{
			Directory: call.arguments[0], SnapshotCount: *snapshotCount, Host: host.System(), Logger: slog.Default(),
			LoadOperator: func() (*config.Operator, error) { return config.LoadOperator(call.configPath) },
		})
	})
	cobra.CheckErr(command.Flags().MarkHidden("timeout"))
	return command
}

func newCenterStandbyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "standby ADDRESS... | --clear",
		Short: "Set the addresses at which a lost center will be restored",
		Long: `Set the addresses at which a lost center will be restored, each as HOST or HOST:PORT.
Nothing has to run there yet. Fog nodes and the archive learn them from the center, and
try them whenever no center node responds, so a restore there needs no edit of theirs.`,
	}
	clears := command.Flags().Bool("clear", false, "remove every standby address")
	return addOperatorFlags(command, func(call operatorCall) error {
		if *clears == (len(call.arguments) > 0) {
			return errors.New("pass either addresses or --clear")
		}
		addresses, err := call.client.SetStandby(call.Context(),
			strings.FieldsFunc(strings.Join(call.arguments, ","), func(r rune) bool { return r == ',' }))
		if *clears {
			return call.confirmf(err, "The center has no standby addresses.")
		}
		return call.confirmf(err, "Standby addresses: %s.", strings.Join(addresses, ", "))
	})
}
