package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// FetchMeshes reads the meshes from the center.
func (c *Client) FetchMeshes(ctx context.Context) (*rpc.ListMeshesResponse, error) {
	meshes, err := fetchPages(func(page *rpc.Page) ([]*rpc.MeshStatus, *rpc.Page, error) {
		response, err := callUnary(ctx, c, rpcgrpc.AdminClient.ListMeshes, &rpc.ListMeshesRequest{Page: page})
		return response.GetMeshes(), response.GetNextPage(), err
	})
	return &rpc.ListMeshesResponse{Meshes: meshes}, err
}

// WriteMeshes writes a table of meshes, and one of their collectors.
func (c *Client) WriteMeshes(output io.Writer, meshes []*rpc.MeshStatus) error {
	table := newTable(output, "MESH", "METERS", "NAT", "CUTOFF", "DEADLINE", "REPLICAS", "SERVING", "LEADER")
	var collectors []*rpc.CollectorStatus
	for _, status := range meshes {
		timing := status.Mesh.ApplyTiming(c.Deployment.Timing)
		fmt.Fprintf(table, "%s\t%d\t%t\t%s\t%s\t%s\t%d\t%s\n", status.Mesh.Name, status.MeterCount,
			status.Mesh.Radio.GetNat(), timing.Cutoff, timing.Deadline, formatFogNodes(status.Mesh.Replicas),
			len(status.Members), cmp.Or(formatFogNodes(status.Members[:min(len(status.Members), 1)]), "-"))
		collectors = append(collectors, status.Collectors...)
	}
	return errors.Join(table.Flush(), writeCollectors(output, collectors))
}

// UpdateMeshes applies modify to each mesh in names, or to all meshes if names is
// empty, in one atomic change. A replicaCount of 0 leaves their replicas unchanged.
func (c *Client) UpdateMeshes(
	ctx context.Context, names []string, replicaCount int, modify func(*rpc.Mesh),
) (warnings []string, err error) {
	err = c.waitUntil(ctx, func() (string, error) {
		topology, err := c.FetchTopology(ctx)
		if err != nil {
			return "", err
		}
		changes, err := topology.planMeshChanges(names, replicaCount, modify)
		if err != nil {
			return "", err
		}
		if warnings, err = c.applyMeshChanges(ctx, topology, changes); err != nil && c.hasStaleMeshes(ctx, topology) {
			return "other commands keep changing the meshes", nil
		}
		return "", err
	})
	return warnings, err
}

// hasStaleMeshes reports whether another command has changed a mesh since topology was read.
func (c *Client) hasStaleMeshes(ctx context.Context, topology Topology) bool {
	current, err := c.FetchMeshes(ctx)
	return err == nil && !slices.EqualFunc(current.Meshes, topology.Meshes, func(a, b *rpc.MeshStatus) bool {
		return proto.Equal(a.Mesh, b.Mesh)
	})
}

func (t Topology) planMeshChanges(names []string, replicaCount int, modify func(*rpc.Mesh)) ([]meshChange, error) {
	for _, name := range names {
		if t.findNamedMesh(name) == nil {
			return nil, fmt.Errorf("mesh %q does not exist; a substation has one from its first neighborhood on", name)
		}
	}
	var changes []meshChange
	for _, status := range t.Meshes {
		if len(names) == 0 || slices.Contains(names, status.Mesh.Name) {
			change := newMeshChange(status)
			change.replicaCount = cmp.Or(replicaCount, change.replicaCount)
			change.Mesh.Replicas = change.Mesh.Replicas[:min(len(change.Mesh.Replicas), change.replicaCount)]
			modify(change.Mesh)
			changes = append(changes, change)
		}
	}
	return changes, nil
}

// applyMeshChanges completes the replicas of changes, and commits them.
func (c *Client) applyMeshChanges(
	ctx context.Context, topology Topology, changes []meshChange,
) (warnings []string, err error) {
	if warnings, err = topology.placeMeshes(changes); err != nil {
		return nil, err
	}
	request := &rpc.ApplyRequest{}
	for _, change := range changes {
		change.Mesh.ExpectedPrevious = topology.findMesh(change.Mesh.Number).GetMesh()
		request.Meshes = append(request.Meshes, change.Mesh)
		if slices.Equal(change.Mesh.Replicas, change.Mesh.ExpectedPrevious.GetReplicas()) {
			continue // The meters need no new replica, even if they have yet to learn those of a repair.
		}
		for _, status := range topology.Neighborhoods {
			if status.Neighborhood.Mesh == change.Mesh.Number {
				if err := c.checkRoutable(topology, status, change.Mesh.Replicas); err != nil {
					return nil, err
				}
			}
		}
	}
	if err := c.Apply(ctx, request); err != nil {
		return nil, err
	}
	return warnings, nil
}
