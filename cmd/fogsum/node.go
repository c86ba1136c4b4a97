package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/platform/pki"
)

func init() {
	rootCommand.AddCommand(cli.NewParentCommand("node", "List, add, replace, drain and restart fog and center nodes",
		newListCommand("List the nodes with their states and versions", (*admin.Client).ListNodes),
		addDirectoryFlags(&cobra.Command{
			Use: "targets", Short: "Print the nodes' metrics addresses for Prometheus's file_sd_configs",
			Args: cobra.NoArgs,
		},
			func(call operatorCall, directory *provision.Directory) error {
				return admin.WriteScrapeTargets(call.OutOrStdout(), directory)
			}),
		newNodeAddCommand(), newNodeReplaceCommand(), newNodeDrainCommand(), newNodeRestartCommand()))
}

func parseNode(name string, roles ...pki.Role) (pki.Identity, error) {
	identity, err := pki.ParseIdentity(name)
	if err != nil || !slices.Contains(roles, identity.Role) {
		return identity, fmt.Errorf("node is %q, expected a name from fogsum node list with a role in %q", name, roles)
	}
	return identity, nil
}

func newNodeAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "add {SUBSTATIONS.csv | --center ADDRESS}", Short: "Create and register fog nodes or a center node",
		Args: cobra.MaximumNArgs(1),
	}
	centerAddress := command.Flags().String("center", "", "[SITE=]HOST[:PORT] of a new center node")
	return addDirectoryFlags(command, func(call operatorCall, directory *provision.Directory) error {
		if (*centerAddress == "") == (len(call.arguments) == 0) {
			return errors.New("pass either a CSV file of substations or --center")
		}
		if *centerAddress != "" {
			return call.client.AddCenterNode(call.Context(), directory, *centerAddress, call.OutOrStdout())
		}
		nodes, err := inventory.ReadSubstations(call.arguments[0])
		if err != nil {
			return err
		}
		return call.client.AddFogNodes(call.Context(), directory, nodes, call.OutOrStdout())
	})
}

func newNodeReplaceCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "replace NODE ADDRESS", Short: "Create and register the successor of a node", Args: cobra.ExactArgs(2),
	}
	meterAddress := command.Flags().String("meter-address", "",
		"`IP` or IP:PORT to which meters send (default ADDRESS)")
	metricsAddress := command.Flags().String("metrics-address", "",
		"`HOST` or HOST:PORT of a fog node's metrics (default: the port after ADDRESS)")
	return addDirectoryFlags(command, func(call operatorCall, directory *provision.Directory) error {
		identity, err := parseNode(call.arguments[0], pki.RoleFog, pki.RoleCenter)
		if err != nil {
			return err
		}
		if identity.Role == pki.RoleCenter {
			if *meterAddress+*metricsAddress != "" {
				return errors.New("--meter-address and --metrics-address apply only to a fog node")
			}
			err = call.client.ReplaceCenterNode(call.Context(), directory, identity.Node, call.arguments[1],
				call.OutOrStdout())
		} else {
			var successor provision.FogNode
			successor, err = provision.NewFogNode(call.arguments[1])
			if err := cmp.Or(err, successor.SetAddresses(*meterAddress, *metricsAddress)); err != nil {
				return err
			}
			err = call.client.ReplaceFogNode(call.Context(), directory, identity.Node, successor, call.OutOrStdout())
		}
		return call.confirmf(err, "Once it runs, finish with: fogsum node drain %s", identity)
	})
}

func newNodeDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "drain NODE", Short: "Move a node's work to its successor or to other nodes, and remove it",
		Args: cobra.ExactArgs(1),
	}
	isForced := addForceFlag(command)
	return addDirectoryFlags(command, func(call operatorCall, directory *provision.Directory) error {
		call.client.ForcesPlacement = *isForced
		identity, err := parseNode(call.arguments[0], pki.RoleFog, pki.RoleCenter)
		if err != nil {
			return err
		}
		if identity.Role == pki.RoleCenter {
			err = call.client.DrainCenterNode(call.Context(), directory, identity.Node, call.OutOrStdout())
		} else {
			err = call.client.DrainFogNode(call.Context(), directory, identity.Node, call.OutOrStdout())
		}
		return call.confirmf(err, "Removed %s. Stop it, and erase its disk.", identity)
	})
}

func newNodeRestartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "restart [NODE...]",
		Short:   "Restart all or some nodes in turn, each once the others serve",
		Example: `  fogsum node restart --command 'ssh "$FOGSUM_HOST" sudo systemctl restart "fogsum-$FOGSUM_ROLE"'`,
	}
	var restart admin.RollingRestart
	command.Flags().StringVar(&restart.Command, "command", "",
		"shell command that restarts $FOGSUM_NODE, which has $FOGSUM_ROLE, on $FOGSUM_HOST")
	command.Flags().IntVar(&restart.MaxBatchSize, "batch", 32, "most fog nodes to restart at once")
	cobra.CheckErr(command.MarkFlagRequired("command"))
	return addOperatorFlags(command, func(call operatorCall) error {
		restart.Output = call.OutOrStdout()
		for _, name := range call.arguments {
			identity, err := parseNode(name, pki.RoleFog, pki.RoleCenter)
			if err != nil {
				return err
			}
			restart.Nodes = append(restart.Nodes, identity)
		}
		return call.client.RestartNodes(call.Context(), restart)
	})
}
