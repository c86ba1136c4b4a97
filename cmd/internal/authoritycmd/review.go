package authoritycmd

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/platform/table"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// addReview makes command review its arguments DIRECTORY and PROPOSAL, and call run.
func addReview(command *cobra.Command, showsDetails *bool, run func(*authority.Review) error) *cobra.Command {
	var decisions authority.Decisions
	flags := command.Flags()
	exceptions := flags.StringArray("except", nil, "allow one violation, as `RULE:NEIGHBORHOOD`; may be repeated")
	flags.StringVar(&decisions.Reason, "reason", "", "why the exceptions are safe, for the log")
	flags.StringArrayVar(&decisions.OmittedIDs, "omit", nil,
		"ignore the change of this `neighborhood`, but not a renewal with it; may be repeated")
	return addAuthority(command, 2, func(a *authority.Authority, arguments []string) error {
		for _, text := range *exceptions {
			exception, err := authority.ParseException(text)
			if err != nil {
				return err
			}
			exception.NeighborhoodID = table.NormalizeID(exception.NeighborhoodID)
			decisions.Exceptions = append(decisions.Exceptions, exception)
		}
		for index, id := range decisions.OmittedIDs {
			decisions.OmittedIDs[index] = table.NormalizeID(id)
		}
		if *showsDetails {
			decisions.Details = command.OutOrStdout()
		}
		review, err := a.Review(arguments[0], decisions)
		if _, isLocal := errors.AsType[enrollmentpb.NeighborhoodErrors](err); isLocal {
			return fmt.Errorf("%w\nTo sign the other neighborhoods, pass --omit NEIGHBORHOOD. The operator can "+
				"remove a waiting change with fogsum roster withdraw", err)
		} else if err != nil {
			return err
		}
		return run(review)
	})
}

func newReviewCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "review DIRECTORY PROPOSAL", Short: "Show what a proposal changes, and what needs a decision",
	}
	showsDetails := command.Flags().Bool("details", false, "also list every neighborhood, violation and changed meter")
	return addReview(command, showsDetails, func(review *authority.Review) error {
		review.WriteSummary(command.OutOrStdout())
		return nil
	})
}

func newSignCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "sign DIRECTORY PROPOSAL", Short: "Review a proposal, draw its committees and sign its rosters",
	}
	outputPath := cli.AddOutputFlag(command, "the signed rosters")
	askConfirmation := cli.AddConfirmation(command)
	return addReview(command, new(false), func(review *authority.Review) error {
		review.WriteSummary(command.OutOrStdout())
		if err := review.CheckRules(); err != nil {
			return err
		}
		if err := askConfirmation("Sign these rosters?"); err != nil {
			return err
		}
		description, err := review.Sign(*outputPath)
		return cli.Confirmf(command, err, "Wrote %s %s", *outputPath, description)
	})
}
