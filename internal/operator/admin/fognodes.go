package admin

import (
	"context"
	"fmt"
	"io"
	"slices"

	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// DefineFogNodes returns the center's records of nodes, which are in directory.
func DefineFogNodes(directory *provision.Directory, nodes []provision.FogNode) ([]*rpc.FogNode, error) {
	definitions := make([]*rpc.FogNode, len(nodes))
	for index, node := range nodes {
		key, err := directory.LoadFogPublicKey(node.Node)
		if err != nil {
			return nil, err
		}
		definitions[index] = &rpc.FogNode{
			Node: node.Node, Name: node.Name, FailureDomain: node.FailureDomain,
			MeterAddress: node.MeterAddress.String(), RpcAddress: node.RPCAddress, Key: key[:],
		}
		if node.Radio.HasNAT {
			definitions[index].Radio = &rpc.Radio{Nat: true}
		}
	}
	return definitions, nil
}

// AddFogNodes numbers and creates those of nodes that directory lacks, and
// registers all of them with the center.
func (c *Client) AddFogNodes(
	ctx context.Context, directory *provision.Directory, nodes []provision.FogNode, output io.Writer,
) error {
	return c.addFogNodes(ctx, directory, nodes, pki.AnyNode, output)
}

// addFogNodes lets a new node share the substation and address of replacedNode.
func (c *Client) addFogNodes(
	ctx context.Context, directory *provision.Directory, nodes []provision.FogNode, replacedNode uint32,
	output io.Writer,
) error {
	topology, err := c.FetchTopology(ctx)
	if err != nil {
		return err
	}
	err = directory.AddFogNodes(func(existing []provision.FogNode, nextNumber uint32) ([]provision.FogNode, error) {
		if err := topology.checkNumbersUnused(directory, nextNumber); err != nil {
			return nil, err
		}
		existing = slices.DeleteFunc(existing, func(node provision.FogNode) bool { return node.Node == replacedNode })
		return numberFogNodes(nodes, existing, nextNumber)
	})
	if err != nil {
		return err
	}
	definitions, err := DefineFogNodes(directory, nodes)
	if err != nil {
		return err
	}
	if err := c.Apply(ctx, &rpc.ApplyRequest{FogNodes: definitions}); err != nil {
		return err
	}
	for _, node := range nodes {
		identity := newFogIdentity(node.Node)
		fmt.Fprintf(output, "Registered %s for substation %q. Its files are in %s.\n",
			identity, node.Name, directory.GetIdentityPath(identity))
	}
	return nil
}

// checkNumbersUnused fails if the center has a fog node from nextNumber on, which directory therefore lacks.
func (t Topology) checkNumbersUnused(directory *provision.Directory, nextNumber uint32) error {
	for _, status := range t.FogNodes {
		if status.Node.Node >= nextNumber {
			return newOutdatedDirectoryError(directory, newFogIdentity(status.Node.Node))
		}
	}
	return nil
}

// numberFogNodes gives each of nodes the number of its equal in existing, or
// else a new number. It returns the latter.
func numberFogNodes(nodes, existing []provision.FogNode, nextNumber uint32) (missing []provision.FogNode, err error) {
	for index := range nodes {
		node := &nodes[index]
		match := slices.IndexFunc(existing, func(other provision.FogNode) bool {
			return other.Name == node.Name || other.RPCAddress == node.RPCAddress ||
				other.MeterAddress == node.MeterAddress
		})
		if match < 0 {
			node.Node, nextNumber = nextNumber, nextNumber+1
			missing = append(missing, *node)
		} else if other := existing[match]; other.Name == node.Name && other.RPCAddress == node.RPCAddress &&
			other.FailureDomain == node.FailureDomain && other.MeterAddress == node.MeterAddress &&
			other.MetricsAddress == node.MetricsAddress {
			node.Node = other.Node
		} else {
			return nil, fmt.Errorf("substation %q at %s conflicts with %s (substation %q at %s, failure domain %q); "+
				"to change a substation's machine, use fogsum node replace; to register the existing node again, as "+
				"after a restore, pass its addresses",
				node.Name, node.RPCAddress, newFogIdentity(other.Node), other.Name, other.RPCAddress,
				other.FailureDomain)
		}
	}
	return missing, nil
}

// ReplaceFogNode adds replacement, which has only addresses, to the substation of node.
// DrainFogNode then moves the replicas to it.
func (c *Client) ReplaceFogNode(
	ctx context.Context, directory *provision.Directory, node uint32, replacement provision.FogNode, output io.Writer,
) error {
	_, old, err := c.fetchFogNode(ctx, node)
	if err != nil {
		return err
	}
	if old.Node.MeterAddress != old.Node.RpcAddress && replacement.MeterAddress.String() == replacement.RPCAddress {
		return fmt.Errorf("%s has the separate meter address %s; pass --meter-address for its successor",
			newFogIdentity(node), old.Node.MeterAddress)
	}
	replacement.Radio.HasNAT = old.Node.Radio.GetNat()
	replacement.Name, replacement.FailureDomain = old.Node.Name, old.Node.FailureDomain
	return c.addFogNodes(ctx, directory, []provision.FogNode{replacement}, node, output)
}

func (c *Client) fetchFogNode(ctx context.Context, node uint32) (Topology, *rpc.FogNodeStatus, error) {
	topology, err := c.FetchTopology(ctx)
	status := topology.findFogNode(node)
	if err == nil && status == nil {
		err = fmt.Errorf("the center has no node %s", newFogIdentity(node))
	}
	return topology, status, err
}

// DrainFogNode moves the replicas of node to its replacement, or else to other
// nodes. It removes node once those hold their leaders' records.
func (c *Client) DrainFogNode(
	ctx context.Context, directory *provision.Directory, node uint32, output io.Writer,
) error {
	before, err := c.FetchTopology(ctx)
	if err != nil {
		return err
	}
	if before.findFogNode(node) != nil {
		replicasByMesh, err := directory.RecordDrain(node, before.mapReplicas(node))
		if err != nil {
			return err
		}
		if err := c.waitUntil(ctx, func() (string, error) { return c.moveReplicas(ctx, node, output) }); err != nil {
			return err
		}
		if err := c.waitUntil(ctx, func() (string, error) {
			return c.describeHandover(ctx, replicasByMesh)
		}); err != nil {
			return err
		}
		if err := c.Apply(ctx, &rpc.ApplyRequest{RemovedFogNodes: []uint32{node}}); err != nil {
			return err
		}
	} else if err := c.ConfirmArchived(ctx); err != nil {
		return err
	}
	return directory.RetireIdentity(newFogIdentity(node))
}

func (c *Client) moveReplicas(ctx context.Context, node uint32, output io.Writer) (unmetCondition string, err error) {
	topology, old, err := c.fetchFogNode(ctx, node)
	if err != nil || !slices.ContainsFunc(topology.Meshes, func(status *rpc.MeshStatus) bool {
		return slices.Contains(status.Mesh.Replicas, node) || slices.Contains(status.Mesh.HomeReplicas, node)
	}) {
		return "", err
	}
	replacement := topology.MapSubstations()[old.Node.Name]
	if state := describeFogState(topology.findFogNode(replacement)); replacement != node && state != fogStateUp {
		return fmt.Sprintf("the replacement %s is %s", newFogIdentity(replacement), state), nil
	}
	var changes []meshChange
	displacedCount := 0
	for _, status := range topology.Meshes {
		index := slices.Index(status.Mesh.Replicas, node)
		if index < 0 && !slices.Contains(status.Mesh.HomeReplicas, node) {
			continue
		}
		change := newMeshChange(status)
		if index < 0 { // The center has moved this replica already, and returns it to the replacement.
			change.Mesh.HomeReplicas = replaceHomeReplica(status.Mesh.HomeReplicas, node, replacement)
			displacedCount++
		} else if slices.Contains(change.Mesh.Replicas, replacement) {
			change.Mesh.Replicas = slices.Delete(change.Mesh.Replicas, index, index+1)
		} else {
			change.Mesh.Replicas[index] = replacement
		}
		changes = append(changes, change)
	}
	topology.draining = old
	warnings, err := c.applyMeshChanges(ctx, topology, changes)
	if err != nil {
		return "", err
	}
	WriteWarnings(output, warnings)
	fmt.Fprintf(output, "Moved %d replicas off %s.\n", len(changes)-displacedCount, newFogIdentity(node))
	if displacedCount > 0 && replacement != node {
		fmt.Fprintf(output, "The center had moved %d others, and gives them to %s once that has stayed up.\n",
			displacedCount, newFogIdentity(replacement))
	}
	return "", nil
}

// replaceHomeReplica returns home with replacement for node. Without a new replacement it omits node, whose
// substitute then stays.
func replaceHomeReplica(home []uint32, node, replacement uint32) []uint32 {
	if slices.Contains(home, replacement) {
		return rpc.SubtractNodes(home, []uint32{node})
	}
	home = slices.Clone(home)
	home[slices.Index(home, node)] = replacement
	return home
}

// mapReplicas returns the replicas of each mesh that lists node.
func (t Topology) mapReplicas(node uint32) map[uint32][]uint32 {
	replicasByMesh := map[uint32][]uint32{}
	for _, status := range t.Meshes {
		if slices.Contains(status.Mesh.Replicas, node) {
			replicasByMesh[status.Mesh.Number] = status.Mesh.Replicas
		}
	}
	return replicasByMesh
}

// describeHandover names a replica that has joined a mesh of previousByMesh and does not serve it, or returns "".
func (c *Client) describeHandover(
	ctx context.Context, previousByMesh map[uint32][]uint32,
) (unmetCondition string, err error) {
	after, err := c.FetchMeshes(ctx)
	if err != nil {
		return "", err
	}
	nodes, err := c.fetchFogNodes(ctx)
	for _, status := range after.GetMeshes() {
		previous, isDrained := previousByMesh[status.Mesh.Number]
		for _, replica := range status.Mesh.Replicas {
			if status.NeighborhoodCount > 0 && isDrained && !slices.Contains(previous, replica) &&
				!isServing(status, replica, nodes) {
				return fmt.Sprintf("%s does not serve mesh %q yet", newFogIdentity(replica), status.Mesh.Name), nil
			}
		}
	}
	return "", err
}

// isServing reports whether replica has the records of mesh. One that no other replica can reach also becomes a
// member, by taking over an overdue total, so a leader needs a follower unless no other replica runs.
func isServing(mesh *rpc.MeshStatus, replica uint32, nodes []*rpc.FogNodeStatus) bool {
	isRunningPeer := func(status *rpc.FogNodeStatus) bool {
		node := status.Node.Node
		return node != replica && slices.Contains(mesh.Mesh.Replicas, node) && status.Incarnation != 0 && !status.Silent
	}
	return slices.Contains(mesh.Members, replica) &&
		(len(mesh.Members) > 1 || !slices.ContainsFunc(nodes, isRunningPeer))
}

// WriteWarnings writes each of warnings on its own line.
func WriteWarnings(output io.Writer, warnings []string) {
	for _, warning := range warnings {
		fmt.Fprintln(output, "warning:", warning)
	}
}
