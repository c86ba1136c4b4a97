package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/meter"
)

func init() {
	command := cli.NewParentCommand("meter", "Look up a meter, or run a standalone one and manage its key",
		newMeterKeygenCommand(),
		newMeterPrintCommand("record", "Print the meter's enrollment record", meter.ReadEnrollmentRecord),
		newMeterPrintCommand("public-key", "Print the meter's public key", meter.ReadPublicKey),
		newMeterRunCommand(), newMeterRetireCommand())
	for _, child := range command.Commands() {
		child.Flags().String("state", "", "`directory` that holds the meter's key and state; never copy or restore it")
		cobra.CheckErr(child.MarkFlagRequired("state"))
	}
	command.AddCommand(newShowCommand("METER",
		"Look up a meter at the center: its neighborhood, history and last report",
		(*admin.Client).DescribeMeter))
	rootCommand.AddCommand(command)
}

// runWithMeterStorage returns a RunE that calls run with the storage in --state.
func runWithMeterStorage(run func(*cobra.Command, meter.Storage) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, _ []string) error {
		directory := command.Flag("state").Value.String()
		storage, err := meter.OpenFileStorage(directory)
		if err != nil {
			return err
		}
		return errors.Join(describeMeterError(directory, run(command, storage)), storage.Close())
	}
}

func describeMeterError(directory string, err error) error {
	if errors.Is(err, meter.ErrNoKey) {
		return fmt.Errorf("state directory %s: %w; create one with 'fogsum meter keygen'", directory, err)
	}
	return err
}

func newMeterKeygenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "keygen",
		Short: "Generate the meter's identity, pin the trust root, and print the enrollment record",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, arguments []string) error {
			var root meter.RootID
			if err := root.UnmarshalText([]byte(command.Flag("root").Value.String())); err != nil {
				return fmt.Errorf("--root: %w", err)
			}
			directory := command.Flag("state").Value.String()
			if err := os.MkdirAll(directory, 0o700); err != nil {
				return err
			}
			if err := atomicfile.SyncDirectory(filepath.Join(directory, "..")); err != nil {
				return err
			}
			return runWithMeterStorage(func(command *cobra.Command, storage meter.Storage) error {
				record, err := meter.GenerateIdentity(storage, root, nil)
				if err == nil {
					_, err = fmt.Fprintln(command.OutOrStdout(), record)
				}
				return err
			})(command, arguments)
		},
	}
	command.Flags().String("root", "", "the `ID` of the trust root, as the enrollment authority states it")
	cobra.CheckErr(command.MarkFlagRequired("root"))
	return command
}

func newMeterPrintCommand[T any](name, description string, read func(directory string) (T, error)) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory := command.Flag("state").Value.String()
			value, err := read(directory)
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), value)
			}
			return describeMeterError(directory, err)
		},
	}
}

func newMeterRetireCommand() *cobra.Command {
	var confirmation string
	command := &cobra.Command{
		Use:   "retire",
		Short: "Erase the meter's key and state, unacked readings included",
		Args:  cobra.NoArgs,
		RunE: runWithMeterStorage(func(_ *cobra.Command, storage meter.Storage) error {
			key, err := meter.LoadPublicKey(storage)
			if err != nil {
				return err
			}
			if confirmation != key.String() {
				return fmt.Errorf("--public-key is %q, but this meter's key is %s; nothing was erased",
					confirmation, key)
			}
			return meter.EraseState(storage)
		}),
	}
	command.Flags().StringVar(&confirmation, "public-key", "", "the meter's public key, as confirmation")
	cobra.CheckErr(command.MarkFlagRequired("public-key"))
	return command
}
