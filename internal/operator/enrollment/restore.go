package enrollment

// A restore repeats the `roster apply` commands that its backup lacks. The files do not show the order of
// those commands, but each order that the center accepted ends with the same rosters, unless a reset
// races with an earlier file: see checkOrderIndependence.

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// Backup is the state of a center that is being restored. Its iterators ascend.
type Backup interface {
	FogNodes() iter.Seq2[uint32, *ledgerpb.FogNode]
	Meshes() iter.Seq2[uint32, *ledgerpb.Mesh]
	// GetLatestRoster returns nil if neighborhood has no roster.
	GetLatestRoster(neighborhood uint32) *roster.Roster
}

// SignedFiles is the content of any number of signed files.
type SignedFiles struct {
	// IsInOrder means that the files were applied in the order of their paths.
	IsInOrder bool
	// entries is in the order of the paths.
	entries   []fileEntry
	discarded []*enrollmentpb.DiscardedNeighborhood
}

// fileEntry is a roster with the placement and the path of its file.
type fileEntry struct {
	signedRoster
	placement *rpc.ApplyRequest
	path      string
}

// ReadSignedFiles reads the signed files at paths, which may be in any order.
func ReadSignedFiles(paths []string) (files SignedFiles, err error) {
	for _, path := range paths {
		signed := &enrollmentpb.SignedRosters{}
		if _, err := enrollmentpb.ReadFile(path, signed); err != nil {
			return files, err
		}
		rosters, placement, err := decodeSigned(signed)
		if err != nil {
			return files, fmt.Errorf("%s: %w", path, err)
		}
		files.discarded = append(files.discarded, signed.Discarded...)
		for _, entry := range rosters {
			files.entries = append(files.entries, fileEntry{entry, placement, path})
		}
	}
	return files, nil
}

// sortEntries returns the entries by neighborhood, and then in the order of application. If that is unknown, it is
// the order of certificate and version.
func (f SignedFiles) sortEntries() []fileEntry {
	return slices.SortedStableFunc(slices.Values(f.entries), func(a, b fileEntry) int {
		if order := cmp.Compare(a.parsed.Neighborhood, b.parsed.Neighborhood); order != 0 || f.IsInOrder {
			return order
		}
		return cmp.Or(compareRosters(a.parsed, b.parsed), cmp.Compare(a.BaseVersion, b.BaseVersion))
	})
}

// ListRosters returns every roster of f.
func (f SignedFiles) ListRosters() (rosters []*roster.Roster) {
	for _, entry := range f.sortEntries() {
		rosters = append(rosters, entry.parsed)
	}
	return rosters
}

func compareRosters(a, b *roster.Roster) int {
	return cmp.Or(cmp.Compare(a.Certificate.GetRank(), b.Certificate.GetRank()), cmp.Compare(a.Version, b.Version))
}

// BuildRequest returns what backup lacks of f. It skips what `roster apply` has skipped, so a
// file that predates backup adds nothing.
func (f SignedFiles) BuildRequest(backup Backup) (*rpc.ApplyRequest, error) {
	request, topology := &rpc.ApplyRequest{}, extractTopology(backup)
	f.entries = f.sortEntries()
	var latest *roster.Roster
	for index, entry := range f.entries {
		number := entry.parsed.Neighborhood
		if index == 0 || number != f.entries[index-1].parsed.Neighborhood {
			latest = backup.GetLatestRoster(number)
		}
		currentVersion := uint32(0)
		if latest != nil {
			currentVersion = uint32(latest.Version)
		}
		if f.isAbandoned(index) || latest != nil && compareRosters(entry.parsed, latest) <= 0 ||
			latest == nil && entry.IsReset && entry.parsed.IsClosing() { // It closes what a stolen key has created.
			continue
		}
		if latest == nil && f.isDiscarded(entry, backup) ||
			latest != nil && entry.isNeedlessBackfill(latest.ExpiryInterval) ||
			latest != nil && latest.IsClosing() && entry.postponesClosure(currentVersion, latest.FirstInterval) {
			continue
		}
		if isNeeded, err := entry.checkNeeded(currentVersion); err != nil {
			return nil, fmt.Errorf("%w; pass every signed file that was applied after the backup, and none that "+
				"was refused", err)
		} else if !isNeeded {
			continue
		}
		if err := f.checkOrderIndependence(index); err != nil {
			return nil, err
		}
		if latest == nil {
			entry.addPlacement(request, topology)
		}
		request.Rosters, latest = append(request.Rosters, entry.Roster), entry.parsed
	}
	return request, nil
}

// listLaterEntries returns the entries after index that have the same neighborhood.
func (f SignedFiles) listLaterEntries(index int) []fileEntry {
	end := index + 1
	for end < len(f.entries) && f.entries[end].parsed.Neighborhood == f.entries[index].parsed.Neighborhood {
		end++
	}
	return f.entries[index+1 : end]
}

// checkOrderIndependence fails if a reset was planned without entries[index], which takes effect before it. `roster
// apply` accepts both files in either order, but stores that entry only if it is first.
func (f SignedFiles) checkOrderIndependence(index int) error {
	entry := f.entries[index]
	for _, later := range f.listLaterEntries(index) {
		if !f.IsInOrder && later.PlannedVersion != 0 && later.PlannedVersion < uint32(entry.parsed.Version) &&
			later.path != entry.path && compareRosters(entry.parsed, later.parsed) < 0 {
			return fmt.Errorf("the rosters of neighborhood %q depend on whether %s was applied before the reset %s; "+
				"pass the files in the order in which they were applied, and add --rosters-in-order",
				entry.parsed.NeighborhoodID, entry.path, later.path)
		}
	}
	return nil
}

// isAbandoned reports whether a later entry replaces entries[index], which the center therefore never had.
func (f SignedFiles) isAbandoned(index int) bool {
	return slices.ContainsFunc(f.listLaterEntries(index), func(later fileEntry) bool {
		return later.abandonsVersion(uint32(f.entries[index].parsed.Version))
	})
}

func (e fileEntry) abandonsVersion(version uint32) bool {
	return e.BaseVersion < version && version < e.ResumeVersion && e.ResumeVersion <= uint32(e.parsed.Version)
}

// isDiscarded reports whether backup or f abandons a move that creates the neighborhood of entry, which backup lacks.
func (f SignedFiles) isDiscarded(entry fileEntry, backup Backup) bool {
	for _, discarded := range f.discarded {
		if discarded.Neighborhood == entry.parsed.Neighborhood && uint32(entry.parsed.Version) <= discarded.Version {
			return true
		}
	}
	return slices.ContainsFunc(entry.splits, func(split *enrollmentpb.Split) bool {
		// A reset may have lowered a version under an earlier certificate.
		if source := backup.GetLatestRoster(split.SourceNeighborhood); source != nil &&
			uint32(source.Version) >= split.SourceVersion &&
			source.Certificate.GetRank() >= entry.parsed.Certificate.GetRank() {
			return true
		}
		return slices.ContainsFunc(f.entries, func(other fileEntry) bool {
			return other.parsed.Neighborhood == split.SourceNeighborhood && other.abandonsVersion(split.SourceVersion)
		})
	})
}

// addPlacement adds the neighborhood of e to request, with the replicas that were added after the backup.
func (e fileEntry) addPlacement(request *rpc.ApplyRequest, backup admin.Topology) {
	for _, n := range e.placement.Neighborhoods {
		if n.Number != e.parsed.Neighborhood {
			continue
		}
		for _, definition := range e.placement.FogNodes {
			// A lower number is that of a node which was removed before the backup.
			isLater := len(backup.FogNodes) == 0 || definition.Node > backup.FogNodes[len(backup.FogNodes)-1].Node.Node
			if isLater && slices.Contains(n.Replicas, definition.Node) &&
				len(backup.SelectKnownNodes(request, []uint32{definition.Node})) == 0 {
				request.FogNodes = append(request.FogNodes, definition)
			}
		}
		// The file of an earlier release has no fog nodes.
		if known := backup.SelectKnownNodes(request, n.Replicas); len(known) > 0 && len(e.placement.FogNodes) == 0 {
			n.Replicas = known
		}
		backup.AddNeighborhood(request, e.placement, n)
	}
}

// extractTopology returns the definitions of the fog nodes and meshes of state, ascending.
func extractTopology(state Backup) (topology admin.Topology) {
	for _, record := range state.FogNodes() {
		topology.FogNodes = append(topology.FogNodes, &rpc.FogNodeStatus{Node: record.Definition})
	}
	for _, mesh := range state.Meshes() {
		topology.Meshes = append(topology.Meshes, &rpc.MeshStatus{Mesh: mesh.Definition})
	}
	return topology
}
