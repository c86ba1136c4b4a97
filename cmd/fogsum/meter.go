package main

import (
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/operator/meterinput"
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
			if err := os.MkdirAll(command.Flag("state").Value.String(), 0o700); err != nil {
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

func newMeterRunCommand() *cobra.Command {
	var process meterinput.Process
	var rolloverKWh float64
	var deploymentPath, routePath, listenAddress, timeZone string
	command := &cobra.Command{
		Use:   "run",
		Short: "Report readings and answer share requests",
		Long: `Report readings and answer share requests, until interrupted.

Standard input takes one line per closed interval: interval_start,wh[,duration_s[,outage_s]],
for example 2027-01-08T10:15:00Z,412. With --readings, the rows of a CSV file
(columns interval_start and wh or kwh) are recorded as their intervals close.
With --register, a line is read_at,import_wh,export_wh[,duration_s[,outage_s]], and a file has
the columns read_at, wh or kwh, and optionally export_wh or export_kwh.
outage_s, also a column, is the time without supply. An interval with an outage of
over half its length is not reported. Events are printed as JSON lines.`,
		Args: cobra.NoArgs,
		RunE: runWithMeterStorage(func(command *cobra.Command, storage meter.Storage) (err error) {
			config := &process.Config
			config.Storage, process.Input, process.Output = storage, command.InOrStdin(), command.OutOrStdout()
			if config.Deployment, err = meter.LoadDeployment(deploymentPath); err != nil {
				return err
			}
			if routePath != "" {
				if config.Route, err = os.ReadFile(routePath); err != nil {
					return fmt.Errorf("--route: %w", err)
				}
			}
			if cutoff := config.Deployment.Timing.Cutoff; !command.Flags().Changed("spread") {
				config.ReportSpread = cutoff * 2 / 3
			} else if config.ReportSpread < 0 || config.ReportSpread > cutoff {
				return fmt.Errorf("--spread is %s, expected 0 to the cutoff (%s)", config.ReportSpread, cutoff)
			}
			if isValid := process.IsRegister && rolloverKWh > 0 && rolloverKWh <= 1e11; !isValid && rolloverKWh != 0 {
				return fmt.Errorf("--register-rollover-kwh is %g, expected 0 to 1e11, and --register", rolloverKWh)
			}
			process.RolloverWh = int64(math.Round(1000 * rolloverKWh))
			if process.Location, err = time.LoadLocation(timeZone); err != nil {
				return fmt.Errorf("--time-zone: %w", err)
			}
			address, err := net.ResolveUDPAddr("udp", listenAddress)
			if err == nil {
				process.Socket, err = net.ListenUDP("udp", address)
			}
			if err != nil {
				return fmt.Errorf("--listen: %w", err)
			}
			return errors.Join(process.Run(command.Context()), process.Socket.Close())
		}),
	}
	flags := command.Flags()
	flags.StringVar(&deploymentPath, "deployment", "", "the deployment file")
	flags.StringVar(&routePath, "route", "", "the neighborhood's signed route; needed at the first start")
	flags.StringVar(&process.ReadingsPath, "readings", "", "CSV file of readings (default: lines on standard input)")
	flags.Int64Var(&process.Config.MaxReadingWh, "max-reading-wh", meter.DefaultMaxReadingWh,
		fmt.Sprintf("refuse a reading of a larger magnitude; at most %d", meter.MaxReadingWh))
	flags.BoolVar(&process.IsRegister, "register", false, "values are cumulative registers, read at each close")
	flags.Float64Var(&rolloverKWh, "register-rollover-kwh", 0,
		"the value at which a register restarts from zero, such as 100000 (default: every decrease is a reset)")
	flags.StringVar(&timeZone, "time-zone", "UTC", "time zone of the file's times that have no UTC offset")
	flags.StringVar(&listenAddress, "listen", ":0", "local UDP address")
	flags.DurationVar(&process.Config.ReportSpread, "spread", 0,
		"send each report at a random time within this period after the close (default: 2/3 of the cutoff)")
	flags.BoolVar(&process.ExitWhenDone, "exit-when-done", false,
		"exit once every reading is settled; the meter then answers no more share requests")
	cobra.CheckErr(command.MarkFlagRequired("deployment"))
	return command
}
