package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

const year = 365 * 24 * time.Hour

// proposalFlags are the flags of the commands that propose rosters.
type proposalFlags struct {
	command                                       *cobra.Command
	from, schemeName, keysPath, archivePath       string
	replicaCount, minIncluded, maxMissingPermille int
	plannedAt                                     time.Time
	cancelsScheduled, distrustsCenter             bool
	// openQueue is nil for a command whose proposal is not queued.
	openQueue   queueOpener
	getValidity func() (time.Duration, error)
}

func addProposalFlags(command *cobra.Command) *proposalFlags {
	f := &proposalFlags{
		command: command, replicaCount: 3,
		getValidity: cli.AddValidityFlag(command, roster.MaxEpochLength, roster.MaxEpochLength),
	}
	command.Flags().StringVar(&f.from, "from", "",
		"when the rosters take effect: a `time` (UTC unless it has an offset) or a delay such as 48h")
	cobra.CheckErr(command.MarkFlagRequired("from"))
	return f
}

// addMeterFlags adds the flags for reading a meters file.
func (f *proposalFlags) addMeterFlags() {
	flags := f.command.Flags()
	flags.StringVar(&f.keysPath, "keys", "",
		"CSV `file` with the columns meter and public_key, for rows that have no key")
	flags.IntVar(&f.replicaCount, "replicas", f.replicaCount, "fog nodes for each new neighborhood: 3 or 5")
}

func (f *proposalFlags) addCancelFlag() {
	f.command.Flags().BoolVar(&f.cancelsScheduled, "cancel-scheduled", false,
		"cancel the changes of these neighborhoods that are scheduled for --from or later")
}

// addEpochFlags adds the flags for what is fixed within an epoch.
func (f *proposalFlags) addEpochFlags() {
	flags := f.command.Flags()
	flags.StringVar(&f.schemeName, "scheme", "",
		fmt.Sprintf("elgamal or paillier (default: unchanged, at first %s)", scheme.Default))
	flags.IntVar(&f.minIncluded, "min-included", 0,
		"fewest meters in a total, 5 or more (default: unchanged, at first 5)")
	flags.IntVar(&f.maxMissingPermille, "max-missing-permille", 0,
		"most missing meters per 1,000, up to 100 (default: unchanged, at first 100)")
}

func (f *proposalFlags) buildOptions(timing deployment.Timing) (options enrollment.Options, err error) {
	validity, err := f.getValidity()
	if err != nil {
		return options, err
	}
	from, err := parseFromFlag(f.from)
	if err != nil {
		return options, err
	}
	if delay := time.Until(from); delay < -timing.Interval || delay > enrollmentpb.MaxLead {
		return options, fmt.Errorf("--from is %s, expected a time within the next %d days",
			from.Format(time.RFC3339), enrollmentpb.MaxLead/(24*time.Hour))
	}
	options.ReplicaCount, options.CancelsScheduled = f.replicaCount, f.cancelsScheduled
	f.plannedAt = time.Now()
	options.PlannedInterval = timing.IntervalAt(f.plannedAt)
	options.EffectiveInterval = timing.IntervalAt(from.Add(timing.Interval - 1))
	options.ExpiryInterval = timing.IntervalAt(timing.StartTime(options.EffectiveInterval).Add(validity))
	if f.command.Flags().Changed("min-included") {
		options.MinIncluded = &f.minIncluded
	}
	if f.command.Flags().Changed("max-missing-permille") {
		options.MaxMissingPermille = &f.maxMissingPermille
	}
	if f.schemeName != "" {
		id, err := scheme.ParseID(f.schemeName)
		if err != nil {
			return options, fmt.Errorf("--scheme: %w", err)
		}
		options.Scheme = &id
	}
	return options, checkReplicaCount(f.replicaCount)
}

// checkPlan runs the authority's review of plan, and adds a warning for each exception that it needs.
func (f *proposalFlags) checkPlan(plan *enrollment.Plan, rosters []*roster.Roster, queue *enrollment.Queue) error {
	if f.distrustsCenter && f.archivePath == "" {
		return nil
	}
	check := authority.Check{
		ArchivePath: f.archivePath, Rosters: rosters, Outstanding: queue.Proposals, Now: f.plannedAt,
	}
	violations, err := check.ReviewProposal(plan.Proposal)
	if conflict, isConflict := errors.AsType[*authority.QueueConflict](err); isConflict {
		var ids []string
		for _, index := range conflict.Indexes {
			ids = append(ids, queue.IDs[index])
		}
		return fmt.Errorf("the authority could not sign both this and the outstanding proposal %s: %w\n"+
			"fogsum roster queue lists its changes. Correct this one, plan it after that one is applied or, if that "+
			"one is not signed, withdraw it (fogsum roster withdraw) and plan both in one file",
			strings.Join(ids, ", "), err)
	} else if err != nil {
		return fmt.Errorf("the authority would refuse this proposal: %w", err)
	}
	for _, violation := range violations {
		plan.Warnings = append(plan.Warnings, "the authority signs this only with the exception "+violation.String())
	}
	return nil
}

func checkReplicaCount(count int) error {
	if count != 3 && count != 5 {
		return fmt.Errorf("--replicas is %d, expected 3 or 5", count)
	}
	return nil
}
