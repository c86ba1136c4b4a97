package main

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

func init() {
	rootCommand.AddCommand(cli.NewParentCommand("roster", "Propose and apply changes of meters, epochs and expiry",
		newRosterChangeCommand(), newRosterRotateCommand(), newRosterResetCommand(), newRosterRenewCommand(),
		newRosterSyncCommand(), newRosterApplyCommand(), newRosterSupersedeCommand(), newRosterQueueCommand(),
		newRosterWithdrawCommand(),
		newShowCommand("NEIGHBORHOOD",
			"List the meters of a neighborhood's current and scheduled rosters", (*admin.Client).DescribeRosters)))
}

type planFunc func(operatorCall, *enrollment.Fleet, enrollment.Options) (*enrollment.Plan, error)

// addPlanner makes command write the proposal that buildPlan returns, and keep its operations in the queue.
func addPlanner(command *cobra.Command, buildPlan planFunc) *proposalFlags {
	flags, queue := addProposalFlags(command, enrollmentpb.MaxNotice), addQueueFlag(command)
	flags.outputPath = cli.AddOutputFlag(command, "the proposal")
	archivePath := command.Flags().String("archive", os.Getenv("FOGSUM_ARCHIVE"),
		"a copy of the authority's archive `file`, to also check its registry and history (or set FOGSUM_ARCHIVE)")
	addOperatorFlags(command, func(call operatorCall) error {
		timing := call.client.Deployment.Timing
		options, err := flags.buildOptions(timing)
		if err != nil {
			return err
		}
		options.ScratchDirectory = filepath.Dir(*flags.outputPath)
		if err := enrollment.CheckLead(timing, options.EffectiveInterval, time.Now()); err != nil {
			return err
		}
		if !flags.keepsQueue {
			lock, err := queue.lockQueue(call)
			if err != nil {
				return err
			}
			defer lock.Close()
		}
		fleet, err := enrollment.FetchFleet(call.Context(), call.client)
		if err != nil {
			return err
		}
		if fleet.Queue, err = enrollment.ReadQueue(queue.getPath(call)); err != nil && !flags.keepsQueue {
			return err
		} else if err != nil { // Rosters must not expire because the timer cannot read the queue.
			admin.WriteWarnings(call.ErrOrStderr(), []string{"the proposal lacks the waiting changes: " + err.Error()})
		}
		if fleet.PhaseNaming, err = enrollment.ReadPhaseNaming(queue.getPath(call)); err != nil && !flags.keepsQueue {
			return err
		}
		check := &authority.Check{ArchivePath: *archivePath, Now: flags.plannedAt}
		defer check.Close()
		fleet.ReviewProposal = check.ReviewProposal
		plan, err := buildPlan(call, fleet, options)
		if err == nil && !flags.keepsQueue {
			err = errors.Join(plan.StorePhaseNaming(queue.getPath(call)), plan.Queue.WriteFile(queue.getPath(call)))
		}
		if err != nil {
			return err
		}
		return writeProposal(call, plan, *flags.outputPath)
	})
	return flags
}

func writeProposal(call operatorCall, plan *enrollment.Plan, path string) error {
	admin.WriteWarnings(call.ErrOrStderr(), plan.Warnings)
	if plan.RosterCount == 0 {
		return call.confirmf(nil, "No roster needs a change that is possible now, so no proposal was written.")
	}
	digest, err := plan.WriteFile(path)
	return call.confirmf(err, "Proposal %x\nWrote %s (neighborhoods: %d), which replaces every unsigned proposal.\n"+
		"Have the authority sign it, and apply the result.", digest, path, plan.RosterCount)
}

func newRosterChangeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "change CHANGES.csv",
		Short: "Propose to add, retire, swap, move and label meters",
		Long: `Propose to add, retire, swap, move and label meters. Each row has the columns action
and meter, and also:

  add     public_key and neighborhood; for a new neighborhood, feeder and substation
  retire  nothing more
  swap    public_key, and replaces (the old meter)
  move    neighborhood (the new one)
  label   phase or tariff_class, which every other action but retire may have too`,
		Args: cobra.ExactArgs(1),
	}
	var flags *proposalFlags
	askConfirmation := cli.AddConfirmation(command)
	flags = addPlanner(command,
		func(call operatorCall, fleet *enrollment.Fleet, options enrollment.Options) (*enrollment.Plan, error) {
			changes, err := inventory.ReadChanges(call.arguments[0], flags.keysPath)
			if err != nil {
				return nil, err
			}
			fleet.AskConfirmation = askConfirmation
			return enrollment.PlanChanges(fleet, changes, options)
		})
	flags.addMeterFlags()
	return command
}

func newRosterRotateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate {NEIGHBORHOOD... | --all}",
		Short: "Propose new epochs: new committees and masks, and optionally other settings",
	}
	addSelectingPlanner(command, enrollment.PlanRotation).addEpochFlags()
	return command
}

// addHorizonFlag returns the function that gives the last interval at which a renewal is due.
func addHorizonFlag(command *cobra.Command) func(*enrollment.Fleet) uint32 {
	dayCount := command.Flags().Uint16("within-days", uint16(enrollment.RenewalHorizon/(24*time.Hour)),
		"include the rotations that are scheduled within this many `days`")
	return func(fleet *enrollment.Fleet) uint32 {
		return fleet.Deployment.Timing.IntervalAt(time.Now().AddDate(0, 0, int(*dayCount)))
	}
}

func newRosterRenewCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "renew",
		Short: "Propose the waiting changes, the routine rotations that are due, and new epochs for thin committees",
		Args:  cobra.NoArgs,
	}
	getDueInterval := addHorizonFlag(command)
	addPlanner(command,
		func(call operatorCall, fleet *enrollment.Fleet, options enrollment.Options) (*enrollment.Plan, error) {
			ids, err := enrollment.ListThinCommittees(call.Context(), call.client, fleet)
			if err != nil {
				return nil, err
			}
			return enrollment.PlanRenewal(fleet, ids, getDueInterval(fleet), options)
		}).keepsQueue = true
	return command
}

func newRosterApplyCommand() *cobra.Command {
	return addOperatorFlags(&cobra.Command{
		Use: "apply SIGNED", Short: "Apply the rosters that the authority has signed",
		Args: cobra.ExactArgs(1),
	}, func(call operatorCall) error {
		result, err := enrollment.Apply(call.Context(), call.client, call.arguments[0])
		return call.confirmf(err, "Rosters applied: %d, already present: %d.", result.NewCount, result.PresentCount)
	})
}
