package admin

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// RollingRestart describes a restart of nodes in turn.
type RollingRestart struct {
	// Command is a shell command that returns once it has restarted one node. It
	// gets the variables FOGSUM_NODE, FOGSUM_ROLE and FOGSUM_HOST.
	Command string
	// Nodes selects the nodes to restart. Empty means all.
	Nodes []pki.Identity
	// MaxBatchSize bounds the fog nodes that restart together.
	MaxBatchSize int
	// Output must be safe for concurrent use.
	Output io.Writer
}

// RestartNodes restarts the center nodes one at a time, the leader last, and then
// the fog nodes in batches that share no neighborhood. A node restarts only
// while every other replica of its data serves.
func (c *Client) RestartNodes(ctx context.Context, restart RollingRestart) error {
	if restart.MaxBatchSize < 1 {
		return fmt.Errorf("the batch size is %d, expected at least 1", restart.MaxBatchSize)
	}
	centers, fogNodes, err := c.selectNodes(ctx, restart.Nodes)
	if err != nil {
		return err
	}
	for _, member := range centers {
		if err := c.restartCenter(ctx, restart, member); err != nil {
			return err
		}
	}
	// Batches grow from one node, so that a broken release stops the rollout early.
	for batchSize := 1; len(fogNodes) > 0; batchSize = min(2*batchSize, restart.MaxBatchSize) {
		restarted, err := c.restartFogBatch(ctx, restart, fogNodes, batchSize)
		if err != nil {
			return fmt.Errorf("%w\nnot confirmed as restarted: %s", err, formatFogNodes(fogNodes))
		}
		fmt.Fprintf(restart.Output, "Restarted %s.\n", formatFogNodes(restarted))
		fogNodes = slices.DeleteFunc(fogNodes, func(node uint32) bool { return slices.Contains(restarted, node) })
	}
	return nil
}

func (c *Client) selectNodes(
	ctx context.Context, selected []pki.Identity,
) (centers []*rpc.CenterNode, fogNodes []uint32, err error) {
	topology, err := c.FetchTopology(ctx)
	if err != nil {
		return nil, nil, err
	}
	status, err := c.FetchStatus(ctx, 0)
	if err != nil {
		return nil, nil, err
	}
	isKnown := map[pki.Identity]bool{}
	isSelected := func(identity pki.Identity) bool {
		isKnown[identity] = true
		return len(selected) == 0 || slices.Contains(selected, identity)
	}
	for _, member := range status.CenterNodes {
		switch {
		case !isSelected(newCenterIdentity(member.Node)):
		case member.Node == status.GetLeader():
			centers = append(centers, member)
		default:
			centers = slices.Insert(centers, 0, member)
		}
	}
	for _, fog := range topology.FogNodes {
		if isSelected(newFogIdentity(fog.Node.Node)) {
			fogNodes = append(fogNodes, fog.Node.Node)
		}
	}
	for _, identity := range selected {
		if !isKnown[identity] {
			return nil, nil, fmt.Errorf("the center has no node %s", identity)
		}
	}
	return centers, fogNodes, nil
}

func (c *Client) restartCenter(ctx context.Context, restart RollingRestart, target *rpc.CenterNode) error {
	waitUntilReady := func(includesTarget bool) error {
		return c.waitUntil(ctx, func() (string, error) {
			return c.findUnreadyCenter(ctx, func(member *rpc.CenterNode) bool {
				return includesTarget || member.Node != target.Node
			}), nil
		})
	}
	identity := newCenterIdentity(target.Node)
	if err := waitUntilReady(false); err != nil {
		return fmt.Errorf("%s was not restarted: %w", identity, err)
	}
	commandStart := time.Now()
	if err := restart.runCommand(ctx, identity, target.RpcAddress); err != nil {
		return err
	}
	if err := c.waitForCenterStart(ctx, target, commandStart); err != nil {
		return err
	}
	if err := waitUntilReady(true); err != nil {
		return err
	}
	fmt.Fprintf(restart.Output, "Restarted %s.\n", identity)
	return nil
}

// waitForCenterStart returns once target answers from a process that started after earliestStart.
func (c *Client) waitForCenterStart(ctx context.Context, target *rpc.CenterNode, earliestStart time.Time) error {
	return c.waitUntil(ctx, func() (string, error) {
		probe := c.probeCenters(ctx, []string{target.RpcAddress}, 0, probeTimeout)[0]
		if probe.err == nil && probe.status.UptimeMs != nil &&
			*probe.status.UptimeMs <= time.Since(earliestStart).Milliseconds() {
			return "", nil
		}
		return fmt.Sprintf("%s has not restarted", newCenterIdentity(target.Node)), nil
	})
}

func (c *Client) restartFogBatch(
	ctx context.Context, restart RollingRestart, pending []uint32, batchSize int,
) (batch []uint32, err error) {
	var before Topology
	err = c.waitUntil(ctx, func() (unmetCondition string, err error) {
		before, err = c.FetchTopology(ctx)
		if batch = chooseBatch(before, pending, batchSize); len(batch) == 0 {
			unmetCondition = "each remaining fog node shares a neighborhood with a replica that does not serve"
		}
		return unmetCondition, err
	})
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	for _, node := range batch {
		group.Go(func() error {
			return restart.runCommand(ctx, newFogIdentity(node), before.findFogNode(node).GetNode().GetRpcAddress())
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return batch, c.waitUntil(ctx, func() (string, error) {
		after, err := c.FetchTopology(ctx)
		for _, node := range batch {
			status := after.findFogNode(node)
			if status.GetIncarnation() <= before.findFogNode(node).GetIncarnation() ||
				describeFogState(status) != fogStateUp {
				return fmt.Sprintf("%s has not restarted and rejoined its groups", newFogIdentity(node)), err
			}
		}
		return "", err
	})
}

// chooseBatch returns up to batchSize of pending, each of which is the only
// replica of its neighborhoods that would not serve.
func chooseBatch(topology Topology, pending []uint32, batchSize int) (batch []uint32) {
	meshesByNode := map[uint32][]*rpc.MeshStatus{}
	for _, status := range topology.Meshes {
		for _, node := range status.Mesh.Replicas {
			meshesByNode[node] = append(meshesByNode[node], status)
		}
	}
	for _, node := range pending {
		isUnsafe := slices.ContainsFunc(meshesByNode[node], func(status *rpc.MeshStatus) bool {
			return status.NeighborhoodCount > 0 && slices.ContainsFunc(status.Mesh.Replicas, func(other uint32) bool {
				return other != node && (slices.Contains(batch, other) || !slices.Contains(status.Members, other))
			})
		})
		if !isUnsafe && len(batch) < batchSize {
			batch = append(batch, node)
		}
	}
	return batch
}

// runCommand passes the node in variables, so that no shell parses its address.
func (r RollingRestart) runCommand(ctx context.Context, identity pki.Identity, address string) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("address of %s: %w", identity, err)
	}
	command := exec.CommandContext(ctx, "sh", "-c", r.Command)
	command.Env = append(os.Environ(), "FOGSUM_NODE="+identity.String(), "FOGSUM_ROLE="+string(identity.Role),
		"FOGSUM_HOST="+host)
	command.Stdout, command.Stderr = r.Output, r.Output
	if err := command.Run(); err != nil {
		return fmt.Errorf("restart command for %s: %w", identity, err)
	}
	return nil
}
