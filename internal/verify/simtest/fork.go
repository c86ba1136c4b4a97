package simtest

// Key setup dominates the cost of a run with thousands of meters. It therefore runs
// once, and each seed starts from a copy of the resulting disks.

import (
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/meter"
)

// startUpDuration is enough for fog nodes to register and to choose leaders.
const startUpDuration = 20 * time.Second

// runKeySetup provisions the cluster and returns the duration of the meters' first key setup.
func (s *simulation) runKeySetup() time.Duration {
	s.provisionServers()
	s.runUntil(s.now + startUpDuration)
	start := s.now
	s.installAllMeters()
	for slices.ContainsFunc(s.meters, func(m *meterNode) bool { return !m.isRunning || !m.machine.IsSetUp() }) {
		if s.runUntil(s.now + time.Second); s.now >= s.getCloseTime(s.getFirstRosterInterval()) {
			s.failf(Liveness, "%d of %d meters have finished key setup at the first close",
				s.counts["meter/set_up"], len(s.meters))
		}
	}
	duration := s.now - start
	s.runUntil(s.now + 3*time.Second) // the last offsets reach the disks
	return duration
}

// restoreCluster replaces provisionCluster. It restarts every process of template from
// a copy of its disk, and then configures the meshes. It only reads template.
func (s *simulation) restoreCluster(template *simulation) {
	s.now, s.deployment, s.centerSecrets = template.now, template.deployment, template.centerSecrets
	s.history = template.history.cloneCommitted()
	s.operator = template.operator.cloneRecords()
	for _, original := range template.centers {
		s.addCenter().disk = original.disk.Clone()
	}
	for _, original := range template.fogs {
		s.addFog(original.key).disk.MemFS = cloneSyncedData(original.disk.MemFS)
	}
	for _, original := range template.meters {
		s.addMeter(original.key, cloneStorage(original.config.Storage))
	}
	s.startCenters()
	s.applyAndStartFogs(s.buildLinkChange())
	s.runUntil(s.now + startUpDuration)
	s.installAllMeters()
}

func cloneStorage(original meter.Storage) meter.Storage {
	clone := meter.NewMemoryStorage()
	for _, key := range original.List(0, math.MaxUint64) {
		requireNoError(clone.Commit(meter.Entry{Key: key, Value: original.Get(key)}))
	}
	return clone
}

// cloneCommitted copies a history without outcomes, and omits its meters.
func (h *history) cloneCommitted() history {
	clone := newHistory()
	clone.entries, clone.lastIndex, clone.state = maps.Clone(h.entries), h.lastIndex, h.state
	clone.signedRosters = maps.Clone(h.signedRosters)
	for number, rosters := range h.committedRosters {
		clone.committedRosters[number] = slices.Clone(rosters)
	}
	return clone
}

func (o *operator) cloneRecords() operator {
	clone := *o
	clone.meshes, clone.neighborhoods = nil, nil
	for _, original := range o.meshes {
		clone.meshes = append(clone.meshes, &mesh{definition: proto.CloneOf(original.definition)})
	}
	for _, original := range o.neighborhoods {
		clone.addNeighborhood(original.definition, original.roster)
	}
	return clone
}
