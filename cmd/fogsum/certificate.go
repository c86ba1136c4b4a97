package main

import (
	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/platform/pki"
)

func init() {
	rootCommand.AddCommand(cli.NewParentCommand("certificate",
		"Rotate the nodes' certificates and their certificate authority (CA)",
		newCertificateRotateCommand(),
		addOfflineFlags(&cobra.Command{
			Use: "add-ca", Short: "Create the next CA, and trust it besides the current one", Args: cobra.NoArgs,
		},
			func(call operatorCall, directory *provision.Directory) error {
				return call.confirmf(directory.AddCA(),
					"Copy ca.pem to every node and API client. Then run: fogsum certificate rotate")
			}),
		addOfflineFlags(&cobra.Command{
			Use: "drop-old-cas", Short: "Trust only the newest CA, which revokes all certificates of the others",
			Args: cobra.NoArgs,
		},
			func(call operatorCall, directory *provision.Directory) error {
				return call.confirmf(directory.DropOldCAs(),
					"Copy ca.pem to every node. Then close the old connections with: fogsum node restart")
			})))
}

func newCertificateRotateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "rotate", Short: "Issue a new key and certificate to every node and operator", Args: cobra.NoArgs,
	}
	getValidity := addValidityFlag(command, pki.DefaultValidity)
	return addOfflineFlags(command, func(call operatorCall, directory *provision.Directory) error {
		validity, err := getValidity()
		if err != nil {
			return err
		}
		return call.confirmf(directory.RotateCertificates(validity),
			"Copy each node's certificate.pem and key.pem to it. No restart is needed.")
	})
}
