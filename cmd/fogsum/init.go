package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/deploymentfile"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

func init() { rootCommand.AddCommand(newInitCommand()) }

type initFlags struct {
	*proposalFlags
	metersPath, substationsPath, rootPath string
	centerAddresses                       []string
	centerCount                           int
	timing                                deployment.Timing
	askConfirmation                       func(question string) error
}

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init DIRECTORY",
		Short: "Create a deployment from a CSV file of meters",
		Long: `Create a deployment: keys, certificates, a directory for each node, and a proposal
of the first rosters for the enrollment authority.`,
		Args: cobra.ExactArgs(1),
	}
	f := &initFlags{proposalFlags: addProposalFlags(command, enrollmentpb.MaxLead), timing: deployment.DefaultTiming()}
	f.askConfirmation = cli.AddConfirmation(command)
	f.addMeterFlags()
	f.addEpochFlags()
	flags := command.Flags()
	flags.StringVar(&f.metersPath, "meters", "",
		"CSV `file` with the columns meter, public_key, neighborhood, feeder and substation")
	flags.StringVar(&f.substationsPath, "substations", "",
		"CSV `file` with the columns substation, ip_address, failure_domain and nat (default: the meters file)")
	flags.StringVar(&f.rootPath, "root", "", "the enrollment authority's root `file`")
	flags.StringSliceVar(&f.centerAddresses, "centers", nil,
		"[SITE=]HOST[:PORT] of each center node (default: this machine, for a trial)")
	flags.IntVar(&f.centerCount, "center-count", 0,
		fmt.Sprintf("number of center nodes (default: that of --centers, or %d)", provision.DefaultCenterCount))
	flags.DurationVar(&f.timing.Interval, "interval", f.timing.Interval, "length of an interval")
	flags.DurationVar(&f.timing.Cutoff, "cutoff", f.timing.Cutoff,
		"time after the close at which missing meters are left out")
	flags.DurationVar(&f.timing.Deadline, "deadline", f.timing.Deadline,
		"time after the close by which an outcome is due")
	cobra.CheckErr(command.MarkFlagRequired("meters"))
	cobra.CheckErr(command.MarkFlagRequired("root"))
	command.RunE = func(_ *cobra.Command, arguments []string) error { return f.createDeployment(arguments[0]) }
	return command
}

func (f *initFlags) createDeployment(path string) error {
	if err := f.timing.Validate(); err != nil {
		return err
	}
	options, err := f.buildOptions(f.timing)
	if err != nil {
		return err
	}
	spec := provision.Spec{Timing: f.timing}
	if spec.Root, err = deploymentfile.LoadRoot(f.rootPath); err != nil {
		return err
	}
	centerCount := cmp.Or(f.centerCount, len(f.centerAddresses), provision.DefaultCenterCount)
	if spec.Centers, err = provision.NewCenterNodes(centerCount, f.centerAddresses); err != nil {
		return fmt.Errorf("--centers and --center-count: %w", err)
	}
	if spec.Fogs, err = inventory.ReadSubstations(cmp.Or(f.substationsPath, f.metersPath)); err != nil {
		return err
	}
	meters, err := inventory.ReadChanges(f.metersPath, f.keysPath)
	if err == nil && cmp.Or(f.substationsPath, f.metersPath) != f.metersPath {
		err = inventory.CheckNoSubstationSettings(f.metersPath)
	}
	if err != nil {
		return err
	}
	plan, err := enrollment.CreateDeployment(path, spec, meters, options, enrollment.Fleet{
		ReviewProposal: (&authority.Check{Now: f.plannedAt}).ReviewProposal, AskConfirmation: f.askConfirmation,
	})
	if err != nil {
		return err
	}
	admin.WriteWarnings(f.command.ErrOrStderr(), plan.Warnings)
	fmt.Fprintf(f.command.OutOrStdout(), "Created %s: %d meters, %d neighborhoods, %d fog nodes, %d center nodes.\n"+
		"Have the authority sign %s, and apply the result before %s.\n",
		path, meters.Count(), plan.RosterCount, len(spec.Fogs), len(spec.Centers),
		filepath.Join(path, enrollment.InitialProposalName),
		f.timing.StartTime(options.EffectiveInterval).Format(time.RFC3339))
	return nil
}
