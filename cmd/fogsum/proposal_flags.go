package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

const year = 365 * 24 * time.Hour

// proposalFlags are the flags of the commands that propose rosters.
type proposalFlags struct {
	command                                       *cobra.Command
	from, schemeName, keysPath, labelKind         string
	replicaCount, minIncluded, maxMissingPermille int
	hasReactive                                   bool
	plannedAt                                     time.Time
	// outputPath is nil for init.
	outputPath *string
	// maxNotice bounds --from.
	maxNotice time.Duration
	// keepsQueue means that the command adds no operation, and only reads the queue.
	keepsQueue  bool
	getValidity func() (time.Duration, error)
}

func addProposalFlags(command *cobra.Command, maxNotice time.Duration) *proposalFlags {
	f := &proposalFlags{
		command: command, replicaCount: 3, maxNotice: maxNotice,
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
	flags.StringVar(&f.labelKind, "subtotals", "", "phase, tariff_class or none; the first two also state that new "+
		"meters support subtotals (default: unchanged, at first by the file's columns)")
	flags.IntVar(&f.replicaCount, "replicas", f.replicaCount, "fog nodes for each new neighborhood: 3 or 5")
}

// addEpochFlags adds the flags for what is fixed within an epoch.
func (f *proposalFlags) addEpochFlags() {
	flags := f.command.Flags()
	flags.StringVar(&f.schemeName, "scheme", "",
		fmt.Sprintf("elgamal or paillier (default: unchanged, at first %s)", scheme.Default))
	flags.BoolVar(&f.hasReactive, "reactive", false,
		"also sum reactive energy, which every meter must measure; --reactive=false ends it (default: unchanged)")
	flags.IntVar(&f.minIncluded, "min-included", 0,
		"fewest meters in a total, 5 or more (default: unchanged, at first 5)")
	flags.IntVar(&f.maxMissingPermille, "max-missing-permille", 0,
		"most missing meters per 1,000, up to 100 (default: unchanged, at first 100)")
}

func (f *proposalFlags) buildOptions(timing deployment.Timing) (options enrollment.Options, err error) {
	cli.LimitMemory()
	validity, err := f.getValidity()
	if err != nil {
		return options, err
	}
	from, err := parseFromFlag(f.from)
	if err != nil {
		return options, err
	}
	if delay := time.Until(from); delay < -timing.Interval || delay > f.maxNotice {
		return options, fmt.Errorf("--from is %s, expected a time within the next %d days",
			from.Format(time.RFC3339), f.maxNotice/(24*time.Hour))
	}
	// A delay counts from the signing, except for the first rosters, whose start init prints.
	_, err = time.ParseDuration(f.from)
	options.ReplicaCount, options.IsRelative = f.replicaCount, err == nil && f.maxNotice == enrollmentpb.MaxNotice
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
	if f.command.Flags().Changed("reactive") {
		options.Reactive = &f.hasReactive
	}
	if f.labelKind != "" {
		kind, err := partition.ParseKind(f.labelKind)
		if err != nil {
			return options, fmt.Errorf("--subtotals: %w", err)
		}
		options.LabelKind = &kind
	}
	if f.schemeName != "" {
		id, err := scheme.ParseID(f.schemeName)
		if err != nil {
			return options, fmt.Errorf("--scheme: %w", err)
		}
		if options.Scheme = &id; f.hasReactive && id != scheme.ElGamal {
			return options, fmt.Errorf("--scheme is %s, expected %s with --reactive", id, scheme.ElGamal)
		}
	}
	return options, checkReplicaCount(f.replicaCount)
}

func checkReplicaCount(count int) error {
	if count != 3 && count != 5 {
		return fmt.Errorf("--replicas is %d, expected 3 or 5", count)
	}
	return nil
}
