package ledger

// The records of an earlier format are converted once, just before the first log entry of
// a later format is applied, which is the same point of the log on every node.

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// convertRecords converts the records to format, one format at a time, as a node that ran every
// release has. It reads neither u.tx nor u.now.
func (u migration) convertRecords(format uint32) (err error) {
	u.Metadata.FormatVersion = max(u.Metadata.FormatVersion, 1)
	if clusterversion.Version(format) < clusterversion.Oldest { // Its commands carry no ID.
		u.Metadata.DeploymentId = u.signer.Deployment.ID
	}
	for err == nil && u.Metadata.FormatVersion < format {
		u.Metadata.FormatVersion++
		u.Metadata.DirectoryRevision++
		switch u.Metadata.FormatVersion - 1 { // Format 4 only adds fields to format 3.
		case 1:
			err = u.convertFormat1(format)
		case 2:
			err = u.convertFormat2()
		case 4:
			err = u.convertFormat4()
		case 5:
			err = convertFormat5Feeders(u.update)
		}
	}
	return err
}

// convertFormat4 prepares the records for cluster version 5, which so far only adds fields.
func (u migration) convertFormat4() error { return nil }

// convertFormat2 rewrites every record that State holds without the fields of earlier formats.
func (u migration) convertFormat2() error {
	previous := u.clone()
	for _, record := range previous.FogNodes() {
		record = cloneKnownFields(record)
		record.Format1LostBefore, record.Format2SigningKey = 0, nil
		u.storeFogNode(record)
	}
	for number, mesh := range previous.Meshes() {
		mesh = cloneKnownFields(mesh)
		mesh.Format2ContentionWindowMs = 0
		u.indexMesh(mesh)
		u.setMessage(makeKey(prefixMesh, number), mesh)
	}
	for _, group := range previous.Groups() {
		group = group.clone()
		group.Group = cloneKnownFields(group.Group)
		u.storeConverted(group)
	}
	return nil
}

func cloneKnownFields[M proto.Message](message M) M {
	cloned := proto.CloneOf(message)
	// Range fails only if its callback does.
	_ = protorange.Range(cloned.ProtoReflect(), func(path protopath.Values) error {
		if nested, isMessage := path.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
			nested.SetUnknown(nil)
		}
		return nil
	})
	return cloned
}

// storeConverted stores group with a route that meters prefer to that of the earlier release.
func (u migration) storeConverted(group *Group) {
	group.RouteVersion++
	group.ConfigVersion++
	u.storeGroup(group)
}

// convertFormat1 creates the meshes. In format 1, each group had its own replicas. If
// targetFormat is below 4, it must do what the release with that format has done on other nodes.
func (u migration) convertFormat1(targetFormat uint32) error {
	u.Metadata.Format1Clocks = nil
	groupsByPrimary := make(map[uint32][]*Group)
	for _, group := range u.Groups() {
		primary := group.Replicas[0]
		groupsByPrimary[primary] = append(groupsByPrimary[primary], group)
	}
	for _, primary := range slices.Sorted(maps.Keys(groupsByPrimary)) {
		if err := u.mergeIntoMesh(groupsByPrimary[primary], targetFormat); err != nil {
			return err
		}
	}
	return nil
}

// mergeIntoMesh puts groups, which have one primary, into a new mesh. That has the
// longest of their replica lists, extended until it has a majority of the replicas that the
// meters of each group know, because a minority may be down. Groups for which no route has room form a further mesh.
func (u migration) mergeIntoMesh(groups []*Group, targetFormat uint32) error {
	if len(groups) == 0 {
		return nil
	}
	replicas := slices.Clone(slices.MaxFunc(groups, func(a, b *Group) int {
		return cmp.Compare(len(a.Replicas), len(b.Replicas))
	}).Replicas)
	var merged, remaining []*Group
	for _, group := range groups {
		known, extended := u.listKnownReplicas(group), slices.Clone(replicas)
		requiredCount := len(known)/2 + 1
		if targetFormat < 4 {
			requiredCount = 1
		}
		absent := slices.DeleteFunc(slices.Clone(known), func(node uint32) bool {
			return slices.Contains(replicas, node)
		})
		extended = append(extended, absent[:max(requiredCount-(len(known)-len(absent)), 0)]...)
		if len(extended) > roster.MaxRouteLength {
			remaining = append(remaining, group)
			continue
		}
		replicas = extended
		merged = append(merged, group)
	}
	number, err := u.addPrimaryMesh(replicas)
	if err != nil {
		return err
	}
	for _, group := range merged {
		group = group.clone()
		group.Mesh, group.LastWithheld = number, nil // Format 1 had no LastWithheld, so nodes could differ.
		if targetFormat >= 4 {
			group.InDoubtBefore = group.findDoubtEnd()
		}
		group.Format1, group.Format1LostBefore = nil, 0
		group.setReplicas(replicas, u.Metadata.LatestInterval+1)
		u.storeConverted(group)
	}
	return u.mergeIntoMesh(remaining, targetFormat)
}

// findDoubtEnd returns the interval after the last that format 1 would not have published, or 0.
func (g *Group) findDoubtEnd() uint32 {
	end := g.Format1LostBefore
	for _, doubt := range g.Format1.GetDoubts() {
		end = max(end, doubt.AckHorizon+1)
	}
	return end
}

// listKnownReplicas returns the oldest replicas of group, and those that have been in
// its route for as long as meters retain a report.
func (s *State) listKnownReplicas(group *Group) (nodes []uint32) {
	intervals := group.ListReplicaSince()
	for index, since := range intervals {
		if since == slices.Min(intervals) || since+deployment.DefaultRetainedIntervals <= s.Metadata.LatestInterval {
			nodes = append(nodes, group.Replicas[index])
		}
	}
	return nodes
}
