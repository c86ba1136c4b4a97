package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/platform/table"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func init() {
	rootCommand.AddCommand(cli.NewParentCommand("neighborhood",
		"List and change neighborhoods, and export their routes",
		newListCommand("List the neighborhoods and their replicas", (*admin.Client).ListNeighborhoods),
		newShowCommand("NEIGHBORHOOD",
			"Show a neighborhood's past, present and scheduled names, feeders and substations",
			(*admin.Client).DescribeNeighborhood),
		addOperatorFlags(&cobra.Command{
			Use: "routes DIRECTORY", Short: "Export the route files with which meters find their fog nodes",
			Args: cobra.ExactArgs(1),
		},
			func(call operatorCall) error {
				count, err := call.client.ExportRoutes(call.Context(), call.arguments[0])
				return call.confirmf(err, "Route files written to %s: %d.", call.arguments[0], count)
			}),
		newNeighborhoodUpdateCommand(), newNeighborhoodRenameCommand(), newNeighborhoodWithdrawCommand(),
		newNeighborhoodMergeCommand(), newNeighborhoodCloseCommand()))
}

func newNeighborhoodUpdateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "update NEIGHBORHOOD", Short: "Change a neighborhood's feeder or substation from a time on",
		Args: cobra.ExactArgs(1),
	}
	change := &rpc.SiteChange{}
	command.Flags().StringVar(&change.Feeder, "feeder", "", "the new feeder")
	command.Flags().StringVar(&change.Substation, "substation", "",
		"the new substation, whose mesh the neighborhood joins at once")
	command.MarkFlagsOneRequired("feeder", "substation")
	isForced, askConfirmation, changeSite := addForceFlag(command), cli.AddConfirmation(command), addSiteFlags(command)
	return addOperatorFlags(command, func(call operatorCall) error {
		call.client.ForcesPlacement = *isForced
		return changeSite(call, change, askConfirmation)
	})
}

func newNeighborhoodRenameCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rename NEIGHBORHOOD NAME",
		Short: "Give a neighborhood another name",
		Long: `Give a neighborhood another name. Commands, files and the API accept every name
that it has had. Signatures keep covering its permanent ID, which is its first name.`,
		Args: cobra.ExactArgs(2),
	}
	changeSite, opener := addSiteFlags(command), addQueueFlag(command)
	return addOperatorFlags(command, func(call operatorCall) error {
		queue, err := opener.fetchQueue(call)
		if err != nil {
			return err
		}
		defer queue.Close()
		if err := queue.CheckNameUnused(table.NormalizeID(call.arguments[1])); err != nil {
			return err
		}
		return changeSite(call, &rpc.SiteChange{Name: call.arguments[1]}, nil)
	})
}

func newNeighborhoodWithdrawCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "withdraw NEIGHBORHOOD --field FIELD --from TIME",
		Short: "Withdraw a scheduled change of a neighborhood's name, feeder or substation",
		Args:  cobra.ExactArgs(1),
	}
	field := command.Flags().String("field", "", "name, feeder or substation")
	from := command.Flags().String("from", "", "the `time` of the change, as fogsum neighborhood show lists it")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("field"), command.MarkFlagRequired("from")))
	isForced := addForceFlag(command)
	return addOperatorFlags(command, func(call operatorCall) error {
		firstInterval, err := parseFirstInterval(call, *from)
		if err != nil {
			return err
		}
		call.client.ForcesPlacement = *isForced
		warnings, err := call.client.WithdrawSiteChange(call.Context(), call.arguments[0], site.Field(*field),
			firstInterval)
		if err != nil {
			return err
		}
		return printSites(call, warnings)
	})
}

// addSiteFlags gives command a --from flag, and returns the function that applies a
// change from that time on and prints the result.
func addSiteFlags(command *cobra.Command) func(operatorCall, *rpc.SiteChange, func(string) error) error {
	from := command.Flags().String("from", "",
		"a `time` (UTC unless it has an offset) or a delay such as 48h (default: the start of the open interval)")
	return func(call operatorCall, change *rpc.SiteChange, askConfirmation func(string) error) (err error) {
		for _, name := range []*string{&change.Name, &change.Feeder, &change.Substation} {
			*name = table.NormalizeID(*name)
		}
		if change.Name+change.Feeder+change.Substation == "" {
			return errors.New("the new name is empty")
		}
		if *from != "" {
			if change.FirstInterval, err = parseFirstInterval(call, *from); err != nil {
				return err
			}
		}
		warnings, err := call.client.ChangeSite(call.Context(), call.arguments[0], change, askConfirmation)
		if err != nil {
			return err
		}
		return printSites(call, warnings)
	}
}

// printSites prints warnings, and describes the neighborhood that call has changed.
func printSites(call operatorCall, warnings []string) error {
	admin.WriteWarnings(call.ErrOrStderr(), warnings)
	description, err := call.client.DescribeNeighborhood(call.Context(), call.arguments[0])
	if err != nil {
		return err
	}
	return description.WriteText(call.OutOrStdout())
}

// parseFirstInterval returns the first interval that starts at or after the --from flag.
func parseFirstInterval(call operatorCall, from string) (uint32, error) {
	instant, err := parseFromFlag(from)
	timing := call.client.Deployment.Timing
	return max(1, timing.IntervalAt(instant.Add(timing.Interval-1))), err
}

// parseFromFlag accepts a time or a delay.
func parseFromFlag(text string) (time.Time, error) {
	if delay, err := time.ParseDuration(text); err == nil {
		return time.Now().Add(delay), nil
	}
	instant, err := table.ParseTime(text, time.UTC)
	if err != nil {
		return instant, fmt.Errorf("--from is %w, or a delay such as 48h", err)
	}
	return instant, nil
}
