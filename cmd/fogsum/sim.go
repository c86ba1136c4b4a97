package main

import (
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/sim"
	"fogsum.example/fogsum/internal/sim/checker"
	"fogsum.example/fogsum/internal/sim/phases"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
	"fogsum.example/fogsum/internal/sim/simnode"
)

func init() {
	command := cli.NewParentCommand("sim",
		"Run simulated meters and faults against a real cluster, and check the record")
	command.AddCommand(newSimRunCommand(), newSimCheckCommand(), newSimPhasesCommand(), &cobra.Command{
		Use: "node", Short: "Run one node under the simulator's control", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return simnode.Run(command.Context(), command.InOrStdin(), slog.Default())
		},
	})
	rootCommand.AddCommand(command)
}

// runSimulation runs a scenario whose nodes log as command does, and prints the verdict.
func runSimulation(command *cobra.Command, options sim.Options) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	options.NodeCommand = []string{executable, "sim", "node"}
	for _, name := range []string{"log-level", "log-format"} {
		options.NodeCommand = append(options.NodeCommand, "--"+name, command.Flag(name).Value.String())
	}
	summary, err := sim.Run(command.Context(), options)
	if err != nil || summary == nil {
		return err
	}
	command.PrintErrln()
	sim.PrintSummary(command.OutOrStdout(), summary)
	return sim.CheckSummary(summary, options.Scenario.Expect)
}

func newSimRunCommand() *cobra.Command {
	var options sim.Options
	command := &cobra.Command{
		Use:   "run SCENARIO --output DIR",
		Short: "Run a scenario, write its record and check every promise",
		Long: `Run a scenario, write its record and check every promise.

To span machines, start the same command on each, with the three host lists, its
own name in --host, and one secret of 16 or more characters in $FOGSUM_SIM_SECRET.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if options.Scenario, err = scenario.Load(arguments[0]); err != nil {
				return err
			}
			options.Progress, options.Hosts.Secret = command.ErrOrStderr(), os.Getenv("FOGSUM_SIM_SECRET")
			return runSimulation(command, options)
		},
	}
	flags := command.Flags()
	flags.StringVarP(&options.OutputDirectory, "output", "o", "",
		"directory for the record and the nodes' logs; an earlier record in it is replaced")
	flags.StringVar(&options.Scheme, "scheme", "",
		"encryption scheme, paillier or elgamal, in place of the scenario's or the default")
	flags.StringVar(&options.DataDirectory, "data", "",
		"directory for keys and the nodes' disks (default: the output directory)")
	flags.BoolVar(&options.KeepData, "keep-data", false, "keep keys and disks after a run on one machine")
	flags.StringVar(&options.StateDirectory, "state", "",
		"directory in which to save the fleet after key setup, or from which to reuse it")
	flags.BoolVar(&options.Compress, "gzip", false, "compress the readings, totals and results")
	flags.BoolVar(&options.ResultsOnly, "results-only", false,
		"leave the full record in the data directory, and output one line per total")
	flags.BoolVar(&options.Profile, "profile", false, "write CPU and heap profiles of every process beside the logs")
	flags.DurationVar(&options.SamplePeriod, "sample-period", 0, "sample each node's CPU, memory and disk this often")
	flags.DurationVar(&options.AckTimeout, "ack-timeout", 0,
		"longest wait for the meters' acks after the last outcome (default and maximum: one interval)")
	flags.IntVar(&options.FogMaxProcs, "fog-max-procs", 0, "GOMAXPROCS of a fog node (default: the node's own choice)")
	flags.StringSliceVar(&options.Hosts.Center, "center-hosts", nil, "hosts that run the center nodes")
	flags.StringSliceVar(&options.Hosts.Fog, "fog-hosts", nil, "hosts that run the fog nodes")
	flags.StringSliceVar(&options.Hosts.Meter, "meter-hosts", nil, "hosts that run the meters; the first coordinates")
	flags.StringVar(&options.Hosts.Self, "host", "", "this host's name in the host lists")
	flags.StringVar(&options.Hosts.Listen, "listen", "",
		"IPv4 address to listen on, such as 0.0.0.0 (default: that of --host)")
	flags.Uint16Var(&options.Hosts.BasePort, "base-port", 7400, "first of the consecutive ports that each host uses")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return command
}

func newSimCheckCommand() *cobra.Command {
	var faultsPath, summaryPath string
	command := &cobra.Command{
		Use:   "check DIR...",
		Short: "Check a run's record, or the records of all its hosts, against the promises",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) (err error) {
			var externalFaults []record.Fault
			if faultsPath != "" {
				if externalFaults, err = record.ReadAllLines[record.Fault](faultsPath); err != nil {
					return err
				}
			}
			report, err := checker.Check(directories, externalFaults)
			if err == nil && summaryPath != "" {
				err = record.WriteJSON("", summaryPath, report.Summary)
			}
			if err != nil {
				return err
			}
			sim.PrintSummary(command.OutOrStdout(), &report.Summary)
			return sim.CheckSummary(&report.Summary, scenario.Expectation{})
		},
	}
	command.Flags().StringVar(&faultsPath, "faults", "",
		"faults injected outside the simulator, in the format of faults.jsonl")
	command.Flags().StringVar(&summaryPath, "summary", "", "file to which to write the summary as JSON")
	return command
}

func newSimPhasesCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "phases DIR...",
		Short: "Show where the time of a run went, from its record or the records of all its hosts",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			run, err := phases.Load(directories)
			if err != nil {
				return err
			}
			return run.Print(command.OutOrStdout())
		},
	}
}
