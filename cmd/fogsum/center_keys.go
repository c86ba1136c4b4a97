package main

import (
	"github.com/spf13/cobra"

	"fogsum.example/fogsum/internal/operator/provision"
)

func newCenterRotateKeysCommand() *cobra.Command {
	return addDirectoryFlags(&cobra.Command{
		Use: "rotate-keys", Short: "Generate the center's signing, agreement and Paillier keys for later epochs",
		Args: cobra.NoArgs,
	}, func(call operatorCall, directory *provision.Directory) error {
		err := directory.RotateCenterKeys()
		return call.confirmf(err, "Generated the keys of serial %d. Back up center-secrets.pem.\n"+
			"Copy secrets.pem and deployment.yaml to each center node, and restart it.\n"+
			"Give deployment.yaml to every operator and to all who verify totals. Each new epoch then uses the keys.",
			directory.Deployment.GetCenterKeys().Serial)
	})
}

func newCenterRevokeKeysCommand() *cobra.Command {
	return addDirectoryFlags(&cobra.Command{
		Use: "revoke-keys", Short: "Make the center's previous signing keys invalid for later intervals",
		Args: cobra.NoArgs,
	}, func(call operatorCall, directory *provision.Directory) error {
		// After an interrupted rotation, the operator's own deployment file has an earlier serial.
		now, err := call.client.CheckPreviousKeysUnused(call.Context(), directory.Deployment.GetCenterKeys().Serial)
		if err != nil {
			return err
		}
		return call.confirmf(directory.RevokeCenterKeys(now),
			"Give deployment.yaml to every node and to all who verify totals.")
	})
}
