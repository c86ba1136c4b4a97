package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/internal/center"
	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/consensus/core"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/table"
)

func newCenterRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore BACKUP",
		Short: "Initialize one center node's empty data directory from a backup",
		Long: `Initialize one center node's empty data directory from a backup.

Stop every center node, run this on exactly one, and start all of them: the others
with empty data directories.

The previous center may have settled intervals after the backup. They stay pending,
with the reason restore_hold, until a fog node or "fogsum backup import" supplies
their signed outcomes. The others are published if enough meters have reported, and
never withheld.

Every API token is revoked. Replace them with "fogsum token create".`,
		Args: cobra.ExactArgs(1),
	}
	stoppedText := command.Flags().String("stopped-at", "",
		"a `time` (UTC unless stated) after which the previous center had no quorum")
	// The clock of a rebuilt machine may be wrong, so it cannot be the default.
	cobra.CheckErr(command.MarkFlagRequired("stopped-at"))
	return addCenterConfig(command, func(command *cobra.Command, c *config.Center, arguments []string) error {
		stopped, err := table.ParseTime(*stoppedText, time.UTC)
		if err != nil {
			return fmt.Errorf("--stopped-at: %w", err)
		}
		if err := checkDirectoryOwner(c.DataDirectory, os.Geteuid()); err != nil {
			return err
		}
		backup, err := os.Open(arguments[0])
		if err != nil {
			return err
		}
		defer backup.Close()
		result, err := center.Restore(c, host.System(), backup, nil, stopped)
		if err != nil {
			return fmt.Errorf("restore %s: %w", arguments[0], err)
		}
		fmt.Fprintf(command.OutOrStdout(),
			"Restored center node %d.\nOutcomes: %d\nIntervals held until imported or published: %d\n",
			c.Node, result.State.CountOutcomes(), result.Count)
		for _, token := range result.RevokedTokens {
			fmt.Fprintf(command.OutOrStdout(), "Revoked token %q (scopes %s)\n",
				token.Name, strings.Join(token.Scopes, ","))
		}
		return nil
	})
}

func newCenterBackupCommand() *cobra.Command {
	return addCenterConfig(&cobra.Command{
		Use:   "backup-offline FILE",
		Short: "Write a backup from the data directory of a stopped center node",
		Long: `Write a backup from the data directory of a stopped center node, which stays unchanged.
Use it when the center has lost its quorum permanently. For a running center, use
"fogsum backup create".

The backup has every command that the node has received. A node can lag, so back up
each remaining one, and restore the backup with the highest history, then term, then index.`,
		Args: cobra.ExactArgs(1),
	}, func(command *cobra.Command, c *config.Center, arguments []string) error {
		var history uint64
		var last core.Position
		var incompleteErr error
		if err := atomicfile.Stream(arguments[0], 0o600, func(output io.Writer) (err error) {
			history, last, err = center.BackUpOffline(c, host.System(), output)
			if errors.Is(err, consensus.ErrIncompleteBackup) {
				incompleteErr, err = err, nil
			}
			return err
		}); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s, up to history %d, term %d, index %d.\n",
			arguments[0], history, last.Term, last.Index)
		return incompleteErr
	})
}
