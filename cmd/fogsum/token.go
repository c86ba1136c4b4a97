package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/operator/admin"
)

func init() {
	rootCommand.AddCommand(cli.NewParentCommand("token", "Create, list and revoke API tokens",
		newTokenCreateCommand(),
		newListCommand("List the tokens' names, scopes and expiry", (*admin.Client).TabulateTokens),
		addOperatorFlags(&cobra.Command{Use: "revoke NAME", Short: "Revoke a token", Args: cobra.ExactArgs(1)},
			func(call operatorCall) error {
				return call.confirmf(call.client.RevokeToken(call.Context(), call.arguments[0]), "Revoked token %q.",
					call.arguments[0])
			})))
}

func newTokenCreateCommand() *cobra.Command {
	command := &cobra.Command{Use: "create NAME", Short: "Create a token and print it, once", Args: cobra.ExactArgs(1)}
	scopes := command.Flags().StringSlice("scopes", []string{api.ScopeTotals},
		"any of "+strings.Join(api.ListScopes(), ", "))
	getValidity := addValidityFlag(command, year)
	return addOperatorFlags(command, func(call operatorCall) error {
		validity, err := getValidity()
		if err != nil {
			return err
		}
		if err := call.completeRemovals(); err != nil { // A restore that can lose a removal also revokes every token.
			return err
		}
		token, err := call.client.CreateToken(call.Context(), call.arguments[0], *scopes, validity)
		if err != nil {
			return err
		}
		ignoreBrokenPipes()
		if _, err := fmt.Fprintln(call.OutOrStdout(), token); err != nil { // Nobody has the token.
			if revocationErr := call.client.RevokeToken(call.Context(), call.arguments[0]); revocationErr != nil {
				return fmt.Errorf("the token cannot be printed (%w), so run fogsum token revoke: %w", err,
					revocationErr)
			}
			return fmt.Errorf("the token cannot be printed, and is revoked again: %w", err)
		}
		return nil
	})
}
