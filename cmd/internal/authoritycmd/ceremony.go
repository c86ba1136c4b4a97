package authoritycmd

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/protocol/deploymentfile"
	"fogsum.example/fogsum/internal/protocol/trust"
)

func newRootCommand() *cobra.Command {
	return cli.NewParentCommand("root", "Create the root that meters pin, and certify the authority's signing key",
		&cobra.Command{
			Use: "keygen KEY_DIRECTORY", Short: "Generate one root key, on its holder's own machine",
			Args: cobra.ExactArgs(1),
			RunE: func(command *cobra.Command, arguments []string) error {
				key, err := authority.CreateRootKey(arguments[0])
				return cli.Confirmf(command, err, "Public key %s\nHand over %s, and no other file.",
					key, filepath.Join(arguments[0], authority.PublicKeyName))
			},
		},
		&cobra.Command{
			Use: "id ROOT", Short: "Print the ID that meters pin for a root file", Args: cobra.ExactArgs(1),
			RunE: func(command *cobra.Command, arguments []string) error {
				root, err := deploymentfile.LoadRoot(arguments[0])
				return cli.Confirmf(command, err, "%s", root.ComputeID())
			},
		},
		newRootCreateCommand(), newRootSignCommand())
}

func newRootCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create ROOT PUBLIC_KEY...", Short: "Write a root file from the holders' public key files",
		Args: cobra.MinimumNArgs(2),
	}
	threshold := command.Flags().Int("threshold", authority.DefaultRootThreshold,
		"number of holders that must sign a certificate")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		root, err := authority.CreateRoot(arguments[0], *threshold, arguments[1:])
		return cli.Confirmf(command, err, "Wrote %s: %d of %d keys, with the root ID %s.",
			arguments[0], root.Threshold, len(root.Keys), root.ComputeID())
	}
	return command
}

func newRootSignCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "sign KEY_DIRECTORY REQUEST", Short: "Add one holder's signature to a certificate request",
		Args: cobra.ExactArgs(2),
	}
	askConfirmation := cli.AddConfirmation(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		request, err := authority.ReadCertificateRequest(arguments[1])
		if err != nil {
			return err
		}
		writeRoot := func(title string, root trust.Root) {
			fmt.Fprintf(command.OutOrStdout(), "%s %s: any %d of %d keys\n",
				title, root.ComputeID(), root.Threshold, len(root.Keys))
		}
		writeRoot("Root", request.Root)
		question := "Has the authority itself confirmed this signing key?"
		if succession := request.Certificate.Succession; succession != nil {
			writeRoot("Successor root", succession.Root)
			question += " Have the successor's key holders confirmed its ID? The handover is final."
		}
		fmt.Fprintln(command.OutOrStdout(), "Request:", request)
		if err := askConfirmation(question); err != nil {
			return err
		}
		if err := request.Sign(arguments[0]); err != nil {
			return err
		}
		return cli.Confirmf(command, request.WriteFile(arguments[1]), "%s now has %s.",
			arguments[1], request.FormatSignatureCount())
	}
	return command
}

func newRequestCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "request-certificate DIRECTORY",
		Short: "Generate the next signing key, and a request for the root key holders",
	}
	outputPath := cli.AddOutputFlag(command, "the request")
	getValidity := cli.AddValidityFlag(command, authority.DefaultCertificateValidity, cli.MaxCertificateValidity)
	successorPath := command.Flags().String("successor-root", "",
		"also hand over to the root in this `file`, which is possible once")
	return addAuthority(command, 1, func(a *authority.Authority, _ []string) error {
		validity, err := getValidity()
		if err != nil {
			return err
		}
		var successor *trust.Root
		if command.Flags().Changed("successor-root") {
			root, err := deploymentfile.LoadRoot(*successorPath)
			if err != nil {
				return err
			}
			successor = &root
		}
		request, err := a.RequestCertificate(validity, successor)
		if err != nil {
			return err
		}
		return cli.Confirmf(command, request.WriteFile(*outputPath), "Wrote %s: %s.", *outputPath, request)
	})
}

func newInstallCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "install-certificate DIRECTORY REQUEST",
		Short: "Switch to the signing key of a signed request, and delete the old key",
	}
	return addAuthority(command, 2, func(a *authority.Authority, arguments []string) error {
		request, err := authority.ReadCertificateRequest(arguments[0])
		if err != nil {
			return err
		}
		return cli.Confirmf(command, a.InstallCertificate(request), "Installed %s.", request)
	})
}
