// Package authoritycmd holds the commands of the enrollment authority and of the
// holders of its root keys.
package authoritycmd

import (
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/protocol/deploymentfile"
)

// NewCommand returns the parent of all the commands.
func NewCommand(name string) *cobra.Command {
	return cli.NewParentCommand(name, "Review and sign rosters, offline, as the enrollment authority",
		newRootCommand(), newInitCommand(), newRequestCommand(), newInstallCommand(),
		newRegisterCommand(), newReviewCommand(), newSignCommand(), newLogCommand())
}

// addAuthority makes command open the directory in the first of its argumentCount
// arguments, and call run with the others.
func addAuthority(
	command *cobra.Command, argumentCount int, run func(*authority.Authority, []string) error,
) *cobra.Command {
	command.Args = cobra.ExactArgs(argumentCount)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		cli.LimitMemory()
		a, err := authority.Open(arguments[0], time.Now())
		if err != nil {
			return err
		}
		defer a.Close()
		return run(a, arguments[1:])
	}
	return command
}

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init DIRECTORY {--root FILE | --trial}",
		Short: "Create the authority's directory, on a machine that the operator cannot access",
		Args:  cobra.ExactArgs(1),
	}
	rootPath := command.Flags().String("root", "", "the root `file` that \"root create\" wrote")
	isTrial := command.Flags().Bool("trial", false,
		"also create a root and a certificate, with all three root keys in DIRECTORY")
	command.MarkFlagsOneRequired("root", "trial")
	command.MarkFlagsMutuallyExclusive("root", "trial")
	createDirectory := func(path string) error {
		if *isTrial {
			return authority.CreateTrial(path, time.Now())
		}
		root, err := deploymentfile.LoadRoot(*rootPath)
		if err != nil {
			return err
		}
		return authority.Create(path, root)
	}
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		return cli.Confirmf(command, createDirectory(arguments[0]),
			"Created %s. Give the operator %s, and no other file.",
			arguments[0], filepath.Join(arguments[0], authority.RootName))
	}
	return command
}

func newRegisterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "register DIRECTORY RECORDS.csv",
		Short: "Add a manufacturer's meters to the registry",
		Long: `Add a manufacturer's meters to the registry. The column public_key holds each meter's
enrollment record. Accept the file from the manufacturer only, never from the operator.`,
	}
	manufacturer := command.Flags().String("manufacturer", "", "who supplied the file, for the log")
	cobra.CheckErr(command.MarkFlagRequired("manufacturer"))
	return addAuthority(command, 2, func(a *authority.Authority, arguments []string) error {
		newCount, err := a.Register(arguments[0], *manufacturer)
		return cli.Confirmf(command, err, "Newly registered meters: %d.", newCount)
	})
}

func newLogCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "log DIRECTORY", Short: "List every registration, certificate, signature and exception",
	}
	return addAuthority(command, 1, func(a *authority.Authority, _ []string) error {
		return a.WriteLog(command.OutOrStdout())
	})
}
