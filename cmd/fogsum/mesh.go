package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/cmd/internal/cli"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// maxMeshDelay bounds --cutoff and --deadline.
const maxMeshDelay = 24 * time.Hour

func init() {
	rootCommand.AddCommand(cli.NewParentCommand("mesh", "List and configure the substations' meter networks",
		newMeshListCommand(), newMeshSetCommand()))
}

func newMeshListCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "list", Short: "List the meshes with their settings, replicas and measured links", Args: cobra.NoArgs,
	}
	printsJSON := command.Flags().Bool("json", false, "print JSON")
	return addOperatorFlags(command, func(call operatorCall) error {
		response, err := call.client.FetchMeshes(call.Context())
		switch {
		case err != nil:
			return err
		case *printsJSON:
			return call.printJSON(response)
		}
		return call.client.WriteMeshes(call.OutOrStdout(), response.Meshes)
	})
}

// meshFlags holds the settings of fogsum mesh set.
type meshFlags struct {
	hasNAT           bool
	cutoff, deadline time.Duration
	nodeNames        []string
}

func newMeshSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "set {SUBSTATION... | --all}",
		Short:   "Change the NAT setting, timing or replicas of meshes",
		Example: "  fogsum mesh set north --cutoff 70s",
	}
	f, flags := &meshFlags{}, command.Flags()
	flags.BoolVar(&f.hasNAT, "nat", false, "fog nodes cannot reach a meter first; --nat=false to clear")
	flags.DurationVar(&f.cutoff, "cutoff", 0,
		"time after the close at which absent meters are left out; 0 for that of init")
	flags.DurationVar(&f.deadline, "deadline", 0, "time after the close by which an outcome is due; 0 for that of init")
	flags.StringSliceVar(&f.nodeNames, "nodes", nil, "the replicas in order of preference, as in fog-4,fog-0,fog-9")
	replicaCount := flags.Int("replicas", 0, "the number of replicas: 3 or 5")
	command.MarkFlagsOneRequired("nat", "cutoff", "deadline", "nodes", "replicas")
	command.MarkFlagsMutuallyExclusive("nodes", "replicas")
	selectsAll, isForced := flags.Bool("all", false, "change every mesh"), addForceFlag(command)
	return addOperatorFlags(command, func(call operatorCall) error {
		call.client.ForcesPlacement = *isForced
		if *selectsAll == (len(call.arguments) > 0) {
			return errors.New("pass either the names of substations or --all")
		}
		if err := checkReplicaCount(*replicaCount); err != nil && flags.Changed("replicas") {
			return err
		}
		modify, err := f.buildModifier(flags.Changed)
		if err != nil {
			return err
		}
		warnings, err := call.client.UpdateMeshes(call.Context(), call.arguments, max(*replicaCount, len(f.nodeNames)),
			modify)
		admin.WriteWarnings(call.ErrOrStderr(), warnings)
		return call.confirmf(err, "Updated. Fog nodes follow within seconds, and meters within three intervals.")
	})
}

func (f *meshFlags) parseNodes() (nodes []uint32, err error) {
	if count := len(f.nodeNames); count > 0 && checkReplicaCount(count) != nil {
		return nil, fmt.Errorf("--nodes has %d names, expected 3 or 5", count)
	}
	if nodes, err = parseFogNodes(f.nodeNames); err != nil {
		return nil, fmt.Errorf("--nodes: %w", err)
	}
	return nodes, nil
}

func convertMeshDelay(flag string, delay time.Duration) (milliseconds uint32, err error) {
	if delay < 0 || delay > maxMeshDelay || delay%time.Millisecond != 0 {
		return 0, fmt.Errorf("--%s is %s, expected whole milliseconds from 0 to %s", flag, delay, maxMeshDelay)
	}
	return uint32(delay.Milliseconds()), nil
}

// buildModifier returns a function that copies each flag for which isSet is true to a mesh.
func (f *meshFlags) buildModifier(isSet func(flag string) bool) (func(*rpc.Mesh), error) {
	cutoffMs, cutoffErr := convertMeshDelay("cutoff", f.cutoff)
	deadlineMs, deadlineErr := convertMeshDelay("deadline", f.deadline)
	nodes, nodesErr := f.parseNodes()
	return func(mesh *rpc.Mesh) {
		assignIf(isSet("nat"), &mesh.Radio, &rpc.Radio{Nat: f.hasNAT})
		assignIf(isSet("cutoff"), &mesh.CutoffMs, cutoffMs)
		assignIf(isSet("deadline"), &mesh.DeadlineMs, deadlineMs)
		assignIf(len(nodes) > 0, &mesh.Replicas, nodes)
		assignIf(len(nodes) > 0, &mesh.HomeReplicas, nil) // The center returns no replica to an earlier list.
	}, errors.Join(cutoffErr, deadlineErr, nodesErr)
}

func assignIf[T any](condition bool, destination *T, value T) {
	if condition {
		*destination = value
	}
}
