package main

import (
	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/operator/provision"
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
		addOfflineFlags(&cobra.Command{
			Use: "remove NAME", Short: "Retire an operator, whose certificate stays valid until the CA is replaced",
			Args: cobra.ExactArgs(1),
		},
			func(call operatorCall, directory *provision.Directory) error {
				return call.confirmf(directory.RemoveOperator(call.arguments[0]), "Retired %s, whose certificate is "+
					"still valid. To revoke it, replace the CA, beginning with: fogsum certificate add-ca",
					call.arguments[0])
			})))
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
