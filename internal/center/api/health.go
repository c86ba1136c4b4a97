package api

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// maxFindingsPerKind bounds a response during an outage of the whole fleet.
const maxFindingsPerKind = 100

func (s *server) serveFogNodes(c *call) error {
	neighborhoodsByNode := map[uint32][]string{}
	for _, neighborhood := range s.Store.ListNeighborhoods() {
		if closing := neighborhood.ClosingInterval; closing != 0 && closing < s.getOpenInterval() {
			continue
		}
		for _, node := range neighborhood.Replicas {
			neighborhoodsByNode[node] = append(neighborhoodsByNode[node], neighborhood.ID)
		}
	}
	return sendList(c, s.Store.ListFogNodes(), func(status *rpc.FogNodeStatus) *client.FogNode {
		node := status.GetNode()
		softwareVersion, _ := clusterversion.ParseProgram(status.Version)
		row := &client.FogNode{
			Node: node.GetNode(), Name: node.GetName(), FailureDomain: node.GetFailureDomain(),
			State:         classifyFogNode(status),
			Neighborhoods: append([]string{}, neighborhoodsByNode[node.GetNode()]...),
			MemberCount:   int(status.MemberCount), LeaderCount: int(status.LeaderCount), Version: softwareVersion,
		}
		if status.LastContactUnixMs != 0 {
			row.LastContact = time.UnixMilli(status.LastContactUnixMs).UTC()
		}
		return row
	})
}

// classifyFogNode infers a node's state from its last contact, and from the leaders of its meshes.
func classifyFogNode(status *rpc.FogNodeStatus) string {
	switch {
	case status.Incarnation == 0:
		return "unregistered"
	case status.Silent:
		return "down"
	case status.ReplicaCount == 0:
		return "idle"
	case status.MemberCount == 0:
		return "down"
	case status.MemberCount < status.ReplicaCount:
		return "degraded"
	case status.LastContactUnixMs == 0: // The center has restarted, and the ledger predates that.
		return "unknown"
	}
	return "serving"
}

func (s *server) serveFindings(c *call) error {
	// The store bounds the status's processor time, and shares one computation among the callers that wait for it.
	status, err := s.Store.GetStatus(math.MaxUint32)
	if err != nil {
		return err
	}
	if err := c.lease.acquireWorker(c.ctx); err != nil {
		return err
	}
	var listed []*rpc.Finding
	findingCounts, meterCounts := map[string]int{}, map[string]int{}
	for _, finding := range status.Findings {
		meterCounts[finding.Kind] += len(finding.MeterIds)
		if findingCounts[finding.Kind]++; findingCounts[finding.Kind] <= maxFindingsPerKind {
			listed = append(listed, finding)
		}
	}
	return sendList(c, listed, func(finding *rpc.Finding) *client.Finding {
		row := &client.Finding{
			Kind: finding.Kind, Subject: cmp.Or(finding.NeighborhoodId, finding.Subject),
			Detail: finding.Detail, Remedy: finding.Remedy,
			KindCount: findingCounts[finding.Kind], KindMeterCount: meterCounts[finding.Kind],
		}
		if slices.Contains(c.token.Scopes, ScopeMeters) {
			row.Meters = finding.MeterIds
		}
		if finding.Kind == "feeder_overload" && !slices.Contains(c.token.Scopes, ScopeTotals) {
			row.Detail = "Its load exceeds its rating." // The load of a feeder with one neighborhood is a total.
		}
		return row
	})
}

func (s *server) serveOverdue(c *call) error { return s.sendUnsettled(c, s.Store.CountOverdue) }

func (s *server) serveProvisional(c *call) error { return s.sendUnsettled(c, s.Store.CountProvisional) }

// sendUnsettled lists the neighborhoods for which countIntervals finds any.
func (s *server) sendUnsettled(c *call, countIntervals func(neighborhood uint32) (count, oldest uint32)) error {
	var rows []*client.Overdue
	for _, neighborhood := range s.Store.ListNeighborhoods() {
		if count, oldestInterval := countIntervals(neighborhood.Number); count > 0 {
			reason, _, err := s.Store.DescribePending(neighborhood.Number, oldestInterval)
			if err != nil {
				return err
			}
			rows = append(rows, &client.Overdue{
				Neighborhood: neighborhood.ID, IntervalCount: int(count),
				OldestStart: s.timing.StartTime(oldestInterval), Reason: reason.String(),
			})
		}
	}
	return sendList(c, rows, func(row *client.Overdue) *client.Overdue { return row })
}
