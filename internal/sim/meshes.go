package sim

import (
	"context"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// listMeshes returns the meshes of neighborhoods, without their radio.
func listMeshes(neighborhoods []scenario.Neighborhood) (meshes []*rpc.Mesh) {
	isListed := map[int]bool{}
	for _, n := range neighborhoods {
		if isListed[n.GetMeshNumber()] {
			continue
		}
		mesh := &rpc.Mesh{Number: uint32(n.GetMeshNumber()), Name: fmt.Sprintf("substation-%d", n.Fog[0])}
		for _, node := range n.Fog {
			mesh.Replicas = append(mesh.Replicas, uint32(node))
		}
		isListed[n.GetMeshNumber()], meshes = true, append(meshes, mesh)
	}
	return meshes
}

// configureRadio tells the center all that an operator states about this host's meshes.
func (o *operator) configureRadio(ctx context.Context) error {
	for _, mesh := range o.meshes {
		mesh.Radio = &rpc.Radio{Nat: o.run.Scenario.Radio.NATTimeout > 0}
	}
	if err := o.applyChange(ctx, &rpc.ApplyRequest{Meshes: o.meshes}); err != nil {
		return fmt.Errorf("configure meshes: %w", err)
	}
	return nil
}

// replaceFogNodes puts newNodes[i] in place of oldNodes[i] in each of this
// host's meshes that does not have it already.
func (o *operator) replaceFogNodes(ctx context.Context, oldNodes, newNodes []int) error {
	o.changeMutex.Lock()
	defer o.changeMutex.Unlock()
	for _, mesh := range o.meshes {
		for index, oldNode := range oldNodes {
			if position := slices.Index(mesh.Replicas, uint32(oldNode)); position >= 0 &&
				!slices.Contains(mesh.Replicas, uint32(newNodes[index])) {
				mesh.Replicas[position] = uint32(newNodes[index])
			}
		}
	}
	return o.applyChange(ctx, &rpc.ApplyRequest{Meshes: o.meshes})
}

func buildPlacement(neighborhoods []scenario.Neighborhood) *rpc.ApplyRequest {
	request := &rpc.ApplyRequest{Meshes: listMeshes(neighborhoods)}
	for _, n := range neighborhoods {
		request.Neighborhoods = append(request.Neighborhoods, &rpc.Neighborhood{
			Number: uint32(n.Number), Id: n.ID, Feeder: fmt.Sprintf("f%d", n.Number/neighborhoodsPerFeeder),
			Mesh: uint32(n.GetMeshNumber()),
		})
	}
	return request
}

// sumFences returns a number that increases by 1 with each new leader of any mesh.
func (o *operator) sumFences(ctx context.Context) (sum int, err error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	response, err := o.client.FetchMeshes(ctx)
	for _, mesh := range response.GetMeshes() {
		sum += int(mesh.Fence)
	}
	return sum, err
}

// checkPrimariesLead returns an error unless the primary of each mesh is its leader.
func (o *operator) checkPrimariesLead(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	response, err := o.client.FetchMeshes(ctx)
	for _, state := range response.GetMeshes() {
		if primary := state.Mesh.Replicas[0]; len(state.Members) == 0 || state.Members[0] != primary {
			return fmt.Errorf("fog node %d has yet to lead a mesh whose primary it is", primary)
		}
	}
	return err
}
