package main

import (
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/internal/center"
	"fogsum.example/fogsum/internal/center/restore"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
)

const defaultCenterConfigPath = "/etc/fogsum/center.yaml"

func init() {
	command := addCenterConfig(&cobra.Command{
		Use:   "center",
		Short: "Run a node of the control center",
		Long: `Run a node of the control center until SIGINT or SIGTERM.

A node with an empty data directory copies the state of its peers. To found a new
center, run "fogsum center bootstrap" first.`,
		Args: cobra.NoArgs,
	}, func(command *cobra.Command, c *config.Center, _ []string) error {
		ignoreBrokenPipes()
		if err := restore.CheckFirstStart(command.Context(), c, host.System()); err != nil {
			return err
		}
		return center.Run(command.Context(), c, host.System(), slog.Default())
	})
	command.AddCommand(newCenterBootstrapCommand(), newCenterRestoreCommand(), newCenterBackupCommand(),
		newCenterArchiveCommand(), newCenterStandbyCommand(), newCenterRotateKeysCommand(),
		newCenterRevokeKeysCommand())
	rootCommand.AddCommand(command)
}

// addCenterConfig gives command a --config flag, and makes it call run with the
// loaded configuration.
func addCenterConfig(
	command *cobra.Command, run func(command *cobra.Command, c *config.Center, arguments []string) error,
) *cobra.Command {
	path := command.Flags().String("config", defaultCenterConfigPath, "configuration `file`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		c, err := config.LoadCenter(*path)
		if err != nil {
			return err
		}
		return run(command, c, arguments)
	}
	return command
}

func newCenterBootstrapCommand() *cobra.Command {
	return addCenterConfig(&cobra.Command{
		Use:   "bootstrap",
		Short: "Initialize the data directory of a founding center node",
		Long: `Initialize the data directory of a founding center node, before its first start.

Never bootstrap a node of an existing center, even after the loss of its disk:
start it with an empty data directory, and it copies the state of its peers.`,
		Args: cobra.NoArgs,
	}, func(command *cobra.Command, c *config.Center, _ []string) error {
		if err := checkDirectoryOwner(c.DataDirectory, os.Geteuid()); err != nil {
			return err
		}
		if err := center.Bootstrap(c, host.System()); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Bootstrapped center node %d of %d in %s.\n",
			c.Node, len(c.Peers), c.DataDirectory)
		return nil
	})
}
