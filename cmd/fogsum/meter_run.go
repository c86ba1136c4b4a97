package main

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/internal/meterinput"
	"fogsum.example/fogsum/internal/meterinput/dsmr"
	"fogsum.example/fogsum/internal/platform/nexthop"
	"fogsum.example/fogsum/meter"
)

// meterNetworkFlags are the flags of `meter run` that configure its socket.
type meterNetworkFlags struct {
	listenAddress string
	isRelay       bool
	borderRouters []net.IP
}

func (f *meterNetworkFlags) openSocket(process *meterinput.Process) error {
	if len(f.borderRouters) > 0 && !f.isRelay {
		return errors.New("--border-router needs --relay")
	}
	address, err := net.ResolveUDPAddr("udp", f.listenAddress)
	if err == nil && f.isRelay {
		process.Config.Topology, err = nexthop.NewDefaultRouter(address, f.borderRouters)
	}
	if err == nil {
		process.Socket, err = meter.ListenUDP(process.Config.Storage, address)
	}
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	return nil
}

func newMeterRunCommand() *cobra.Command {
	process := meterinput.Process{ReadClocks: meterinput.ReadSystemClocks}
	var deploymentPath, routePath, timeZone string
	var network meterNetworkFlags
	command := &cobra.Command{
		Use:   "run",
		Short: "Report readings and answer share requests",
		Long: `Report readings and answer share requests, until interrupted.

With --p1, the source is a meter with a P1 port (DSMR 4 or later), and this command measures each interval.

With --readings, the rows of a CSV file (columns interval_start and wh or kwh)
are recorded as their intervals close.

Otherwise standard input takes one line per closed interval: interval_start,wh,duration_s,outage_s,
for example 2027-01-08T10:15:00Z,412,900.02,0. Measure the duration, and the time without supply,
on a timer that time synchronization cannot adjust. An interval with an outage of
over half its length is not reported. A line that is over half an interval late needs a fifth
field, closed_at_s: the seconds on CLOCK_MONOTONIC_RAW at its close.

With --reactive, each source has reactive energy too: the registers 3.8 and 4.8, a column
varh or kvarh, or lines of interval_start,wh,varh,duration_s,outage_s.

Events are printed as JSON lines.`,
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
			if process.P1Path != "" {
				timeZone = cmp.Or(timeZone, dsmr.DefaultTimeZone)
			}
			if process.Location, err = time.LoadLocation(timeZone); err != nil {
				return fmt.Errorf("--time-zone: %w", err)
			}
			if err := network.openSocket(&process); err != nil {
				return err
			}
			ignoreBrokenPipes()
			return errors.Join(process.Run(command.Context()), process.Socket.Close())
		}),
	}
	flags := command.Flags()
	flags.StringVar(&deploymentPath, "deployment", "", "the deployment file")
	flags.StringVar(&routePath, "route", "", "the neighborhood's signed route; needed at the first start")
	flags.StringVar(&process.ReadingsPath, "readings", "", "CSV file of readings (default: lines on standard input)")
	flags.StringVar(&process.P1Path, "p1", "", "serial `port` or named pipe with DSMR telegrams; - is standard input")
	command.MarkFlagsMutuallyExclusive("readings", "p1")
	flags.BoolVar(&process.AcceptsRegisters, "accept-registers", false,
		"with --p1, take the first telegram's registers as right, even if they contradict the stored ones")
	flags.BoolVar(&process.IsNotCumulative, "not-cumulative", false,
		"state that each value of the lines or the file is one interval's energy, even if it is large and never falls")
	flags.BoolVar(&process.Config.MeasuresReactive, "reactive", false,
		"also read reactive energy; it is reported only in a neighborhood whose roster asks for it")
	flags.Int64Var(&process.Config.MaxReadingWh, "max-reading-wh", meter.DefaultMaxReadingWh,
		fmt.Sprintf("refuse a reading of a larger magnitude; at most %d", meter.MaxReadingWh))
	flags.StringVar(&timeZone, "time-zone", "", "time zone of the P1 meter's clock (default "+dsmr.DefaultTimeZone+
		"), or of the file's times that have no UTC offset (default UTC)")
	flags.StringVar(&network.listenAddress, "listen", ":0", "local UDP address; port 0 keeps the port of the last run")
	flags.BoolVar(&network.isRelay, "relay", false,
		"bundle reports along the mesh, with the default router as the parent; needs the same --listen port on all")
	flags.IPSliceVar(&network.borderRouters, "border-router", nil,
		"with --relay, next-hop `addresses` that run no meter and so are not a parent")
	flags.DurationVar(&process.Config.ReportSpread, "spread", 0,
		"until a fog node assigns a time, send each report within this period after the close "+
			"(default: 2/3 of the cutoff)")
	flags.BoolVar(&process.ExitWhenDone, "exit-when-done", false,
		"exit once every reading is settled; the meter then answers no more share requests")
	cobra.CheckErr(command.MarkFlagRequired("deployment"))
	return command
}
