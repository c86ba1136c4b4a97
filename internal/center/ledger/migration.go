package ledger

// The records of an earlier format are converted once, just before the first log entry of
// the current format is applied, which is the same point of the log on every node.

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// convertRecords rewrites every record that State holds. loadState has dropped their
// removed fields. It reads neither u.tx nor u.now.
func (u *update) convertRecords() error {
	previousFormat := u.Metadata.FormatVersion
	if previousFormat == formatVersion {
		return nil
	}
	u.Metadata.FormatVersion = formatVersion
	u.Metadata.DirectoryRevision++
	for _, record := range u.clone().FogNodes() {
		u.storeFogNode(record)
	}
	if previousFormat == 1 {
		return u.createMeshes()
	}
	for number, mesh := range u.Meshes() {
		u.setMessage(makeKey(prefixMesh, number), mesh)
	}
	for _, group := range u.clone().Groups() {
		u.storeConverted(group.clone())
	}
	return nil
}

// storeConverted stores group with a route that meters prefer to that of the earlier release.
func (u *update) storeConverted(group *Group) {
	group.RouteVersion++
	group.ConfigVersion++
	u.storeGroup(group)
}

// decodeFormat1 completes g from its record.
func (g *Group) decodeFormat1(record []byte) error {
	var stored ledgerpb.Format1Group
	err := proto.Unmarshal(record, &stored)
	g.Replicas = append(g.Replicas, stored.State.GetReplicas()...)
	g.hasFormat1Doubt = len(stored.State.GetDoubts())+len(stored.MovedState.GetDoubts()) > 0
	return err
}

// createMeshes converts the groups of format 1, in which each had its own replicas.
func (u *update) createMeshes() error {
	groupsByPrimary := make(map[uint32][]*Group)
	for _, group := range u.Groups() {
		primary := group.Replicas[0]
		groupsByPrimary[primary] = append(groupsByPrimary[primary], group)
	}
	for _, primary := range slices.Sorted(maps.Keys(groupsByPrimary)) {
		if err := u.mergeIntoMesh(groupsByPrimary[primary]); err != nil {
			return err
		}
	}
	return nil
}

// mergeIntoMesh puts groups, which have one primary, into a new mesh. That has the
// longest of their replica lists, extended until it has a replica that the meters of
// each group know. Groups for which no route has room form a further mesh.
func (u *update) mergeIntoMesh(groups []*Group) error {
	if len(groups) == 0 {
		return nil
	}
	replicas := slices.Clone(slices.MaxFunc(groups, func(a, b *Group) int {
		return cmp.Compare(len(a.Replicas), len(b.Replicas))
	}).Replicas)
	var merged, remaining []*Group
	for _, group := range groups {
		known := u.listKnownReplicas(group)
		switch {
		case slices.ContainsFunc(known, func(node uint32) bool { return slices.Contains(replicas, node) }):
		case len(replicas) < roster.MaxRouteLength:
			replicas = append(replicas, known[0])
		default:
			remaining = append(remaining, group)
			continue
		}
		merged = append(merged, group)
	}
	number, err := u.addPrimaryMesh(replicas)
	if err != nil {
		return err
	}
	for _, group := range merged {
		group = group.clone()
		group.Mesh, group.LastWithheld = number, nil // Format 1 had no LastWithheld, so nodes could differ.
		group.setReplicas(replicas, u.Metadata.LatestInterval+1)
		u.storeConverted(group)
	}
	return u.mergeIntoMesh(remaining)
}

// listKnownReplicas returns the oldest replicas of group, and those that have been in
// its route for as long as meters retain a report.
func (s *State) listKnownReplicas(group *Group) (nodes []uint32) {
	intervals := group.ListReplicaSince()
	for index, since := range intervals {
		if since == slices.Min(intervals) || since+deployment.RetainedIntervals <= s.Metadata.LatestInterval {
			nodes = append(nodes, group.Replicas[index])
		}
	}
	return nodes
}
