package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/platform/pki"
)

func init() {
	rootCommand.AddCommand(cli.NewParentCommand("operator", "Add, list and remove operators with named certificates",
		addOfflineFlags(&cobra.Command{
			Use: "add NAME", Short: "Create an operator's directory, with a certificate that the audit log names",
			Args: cobra.ExactArgs(1),
		},
			func(call operatorCall, directory *provision.Directory) error {
				configPath, err := directory.AddOperator(call.arguments[0])
				return call.confirmf(err, "Created %s. Give its directory to %s alone.", configPath, call.arguments[0])
			}),
		newOperatorListCommand(),
		newOperatorRemoveCommand()))
}

func newOperatorRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "remove NAME|operator-N", Short: "End an operator's access, and revoke the tokens that it has created",
		Args: cobra.ExactArgs(1),
	}
	keepsTokens := command.Flags().Bool("keep-tokens", false,
		"keep the API tokens that the operator has created, although it may have a copy of them")
	return addDirectoryFlags(command, func(call operatorCall, directory *provision.Directory) error {
		caller, err := call.client.GetIdentity()
		if err != nil {
			return err
		}
		operator, err := directory.RetireOperator(call.arguments[0], caller)
		if err != nil {
			return err
		} else if err := call.endAccess(operator, *keepsTokens); err != nil {
			return fmt.Errorf("%s is retired in the deployment directory, but the end of its access is not confirmed, "+
				"so repeat this command: %w", operator, err)
		}
		return call.confirmf(nil, "Removed %s. The center refuses every certificate of %s.", call.arguments[0],
			operator)
	})
}

// endAccess removes every retired operator from the center, and revokes the tokens of operator unless keepsTokens.
func (c operatorCall) endAccess(operator pki.Identity, keepsTokens bool) error {
	retired, err := provision.ListRetiredOperators(c.configPath)
	if err != nil {
		return err
	}
	if keepsTokens {
		return c.client.RemoveOperators(c.Context(), retired, nil)
	}
	for isFirstPass := true; ; isFirstPass = false { // The operator can create tokens until the first pass has ended.
		names, listErr := c.client.ListCreatedTokens(c.Context(), operator)
		if !isFirstPass && len(names) == 0 {
			return listErr
		} else if err := errors.Join(listErr, c.client.RemoveOperators(c.Context(), retired, names)); err != nil {
			return err
		}
		for _, name := range names {
			fmt.Fprintf(c.OutOrStdout(), "Revoked token %q, which %s has created.\n", name, operator)
		}
	}
}

// completeRemovals gives the center the removals that only the deployment directory has: those from before
// cluster version 6, and those that a restore has lost.
func (c operatorCall) completeRemovals() error {
	retired, err := provision.ListRetiredOperators(c.configPath)
	if err != nil {
		return err
	}
	return c.client.CompleteRemovals(c.Context(), retired)
}

func newOperatorListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the operators of the deployment directory", Args: cobra.NoArgs}
	printsJSON := command.Flags().Bool("json", false, "print JSON")
	return addOfflineFlags(command, func(call operatorCall, directory *provision.Directory) error {
		operators, err := admin.TabulateOperators(directory)
		if err != nil {
			return err
		}
		return call.writeListing(operators, *printsJSON)
	})
}
