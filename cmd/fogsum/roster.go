package main

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

func init() {
	rootCommand.AddCommand(cli.NewParentCommand("roster", "Propose and apply changes of meters, epochs and expiry",
		newRosterChangeCommand(), newRosterRotateCommand(), newRosterResetCommand(), newRosterRenewCommand(),
		newRosterApplyCommand(), newRosterCancelCommand(), newRosterQueueCommand(), newRosterWithdrawCommand(),
		newShowCommand("NEIGHBORHOOD",
			"List the meters of a neighborhood's current and scheduled rosters", (*admin.Client).DescribeRosters)))
}

type planFunc func(operatorCall, *enrollment.Fleet, enrollment.Options) (*enrollment.Plan, error)

// addPlanner makes command write the proposal that buildPlan returns, and add it to the queue.
func addPlanner(command *cobra.Command, buildPlan planFunc) *proposalFlags {
	flags := addUnqueuedPlanner(command, buildPlan)
	flags.openQueue = addQueueFlag(command)
	return flags
}

// addUnqueuedPlanner is for a proposal that no outstanding one may block: a renewal or a reset.
func addUnqueuedPlanner(command *cobra.Command, buildPlan planFunc) *proposalFlags {
	flags := addProposalFlags(command)
	outputPath := cli.AddOutputFlag(command, "the proposal")
	command.Flags().StringVar(&flags.archivePath, "archive", os.Getenv("FOGSUM_ARCHIVE"),
		"a copy of the authority's archive `file`, to also check its registry and history (or set FOGSUM_ARCHIVE)")
	addOperatorFlags(command, func(call operatorCall) error {
		timing := call.client.Deployment.Timing
		options, err := flags.buildOptions(timing)
		if err != nil {
			return err
		}
		if err := enrollment.CheckLead(timing, options.EffectiveInterval, time.Now()); err != nil {
			return err
		}
		fleet, err := enrollment.FetchFleet(call.Context(), call.client)
		if err != nil {
			return err
		}
		plan, err := buildPlan(call, fleet, options)
		if err != nil {
			return err
		}
		return flags.writeProposal(call, plan, fleet.Rosters, *outputPath)
	})
	return flags
}

// writeProposal writes the proposal of plan to path, unless the authority would refuse it.
func (f *proposalFlags) writeProposal(
	call operatorCall, plan *enrollment.Plan, rosters []*roster.Roster, path string,
) (err error) {
	queue := &enrollment.Queue{}
	if f.openQueue != nil {
		if queue, err = f.openQueue(call, rosters); err != nil {
			return err
		}
		defer queue.Close()
	}
	if err := f.checkPlan(plan, rosters, queue); err != nil {
		return err
	}
	admin.WriteWarnings(call.ErrOrStderr(), plan.Warnings)
	if len(plan.Proposal.Rosters) == 0 {
		return call.confirmf(nil, "No roster needs a change that is possible now, so no proposal was written.")
	}
	timing, firstInterval := call.client.Deployment.Timing, plan.Proposal.FindFirstInterval()
	digest, err := plan.WriteFile(path)
	if err == nil && f.openQueue != nil {
		err = queue.AddProposal(plan.Proposal, digest)
	}
	return call.confirmf(err,
		"Proposal %x\nWrote %s (rosters: %d), which takes effect at %s.\nHave the authority sign it, and apply "+
			"the result before %s. Signing it later postpones it.",
		digest, path, len(plan.Proposal.Rosters), timing.StartTime(firstInterval).Format(time.RFC3339),
		enrollment.ComputeApplyDeadline(timing, firstInterval).Format(time.RFC3339))
}

func newRosterChangeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "change CHANGES.csv",
		Short: "Propose to add, retire, swap and move meters",
		Long: `Propose to add, retire, swap and move meters. Each row has the columns action and
meter, and also:

  add     public_key and neighborhood; for a new neighborhood, feeder and substation
  retire  nothing more
  swap    public_key, and replaces (the old meter)
  move    neighborhood (the new one)`,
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
			plan, err := enrollment.PlanChanges(fleet, changes, options)
			if err == nil && len(plan.NewFeeders) > 0 && len(fleet.Rosters) > 0 {
				err = askConfirmation(fmt.Sprintf("No neighborhood has been on the feeders %q, so this creates them.",
					plan.NewFeeders))
			}
			return plan, err
		})
	flags.addMeterFlags()
	flags.addCancelFlag()
	return command
}

func newRosterRotateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate {NEIGHBORHOOD... | --all}",
		Short: "Propose new epochs: new committees and masks, and optionally another scheme or limits",
	}
	flags := addSelectingPlanner(command, enrollment.PlanRotation)
	flags.openQueue = addQueueFlag(command)
	flags.addEpochFlags()
	flags.addCancelFlag()
	command.MarkFlagsMutuallyExclusive("all", "cancel-scheduled")
	return command
}

func newRosterRenewCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "renew", Short: "Propose the routine rotations that are due, and new epochs for thin committees",
		Args: cobra.NoArgs,
	}
	dayCount := command.Flags().Uint16("within-days", uint16(enrollment.RenewalHorizon/(24*time.Hour)),
		"include the rotations that are scheduled within this many `days`")
	addUnqueuedPlanner(command,
		func(call operatorCall, fleet *enrollment.Fleet, options enrollment.Options) (*enrollment.Plan, error) {
			ids, err := enrollment.ListThinCommittees(call.Context(), call.client, fleet)
			if err != nil {
				return nil, err
			}
			return enrollment.PlanRenewal(fleet, ids,
				fleet.Deployment.Timing.IntervalAt(time.Now().AddDate(0, 0, int(*dayCount))), options)
		})
	return command
}

func newRosterApplyCommand() *cobra.Command {
	return addOperatorFlags(&cobra.Command{
		Use: "apply SIGNED", Short: "Apply the rosters that the authority has signed, all or none",
		Args: cobra.ExactArgs(1),
	}, func(call operatorCall) error {
		signed := &enrollmentpb.SignedRosters{}
		if _, err := enrollmentpb.ReadFile(call.arguments[0], signed); err != nil {
			return err
		}
		newCount, err := enrollment.Apply(call.Context(), call.client, signed)
		return call.confirmf(err, "Rosters applied: %d, already present: %d.", newCount, len(signed.Rosters)-newCount)
	})
}

func newRosterCancelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cancel NEIGHBORHOOD...",
		Short: "Propose to cancel the joins, removals and closures that are scheduled for --from or later",
		Args:  cobra.MinimumNArgs(1),
	}
	addPlanner(command,
		func(call operatorCall, fleet *enrollment.Fleet, options enrollment.Options) (*enrollment.Plan, error) {
			return enrollment.PlanCancellation(fleet, call.arguments, options)
		})
	return command
}
