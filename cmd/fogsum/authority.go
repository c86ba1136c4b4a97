package main

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

func init() {
	rootCommand.AddCommand(newParentCommand("authority",
		"Review and sign rosters, offline, as the enrollment authority",
		newAuthorityInitCommand(), newAuthorityReviewCommand(), newAuthoritySignCommand()))
}

func newAuthorityInitCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "init DIRECTORY",
		Short: "Generate the authority's key, on a machine that the operator cannot access",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := authority.Create(arguments[0])
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "Public key %x\nGive the operator %s, and no other file.\n",
					key, filepath.Join(arguments[0], authority.PublicKeyName))
			}
			return err
		},
	}
}

// addReview makes command review its arguments DIRECTORY and PROPOSAL, and call run.
func addReview(command *cobra.Command, run func(*authority.Authority, *authority.Review) error) *cobra.Command {
	command.Args = cobra.ExactArgs(2)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		signer, err := authority.Open(arguments[0])
		if err != nil {
			return err
		}
		defer signer.Close()
		review, err := signer.Review(arguments[1])
		if err != nil {
			return err
		}
		return run(signer, review)
	}
	return command
}

func newAuthorityReviewCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "review DIRECTORY PROPOSAL", Short: "Show how a proposal differs from the last signed rosters",
	}
	omitsMeters := command.Flags().Bool("brief", false, "omit the line for each meter")
	return addReview(command, func(_ *authority.Authority, review *authority.Review) error {
		err := review.WriteDiff(command.OutOrStdout(), !*omitsMeters)
		review.WriteSummary(command.OutOrStdout(), time.Now())
		return err
	})
}

func newAuthoritySignCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "sign DIRECTORY PROPOSAL", Short: "Draw the committees, and sign every roster of a proposal",
	}
	outputPath := command.Flags().StringP("output", "o", "", "`file` for the signed rosters")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	askConfirmation := addConfirmation(command)
	return addReview(command, func(signer *authority.Authority, review *authority.Review) error {
		review.WriteSummary(command.OutOrStdout(), time.Now())
		if err := askConfirmation("Sign these rosters?"); err != nil {
			return err
		}
		signed, err := signer.Sign(review)
		if err != nil {
			return err
		}
		if _, err := enrollmentpb.WriteFile(*outputPath, signed); err != nil {
			return fmt.Errorf("%w; the rosters are archived, so signing the proposal again gives the same ones", err)
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s (signed rosters: %d).\n", *outputPath, len(signed.Rosters))
		return nil
	})
}
