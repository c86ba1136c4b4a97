package admin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// maxListedMeters bounds the meter IDs on one line of text.
const maxListedMeters = 20

// WaitUntilHealthy waits until every center node is ready, and every replica of
// every neighborhood serves.
func (c *Client) WaitUntilHealthy(ctx context.Context) error {
	return c.waitUntil(ctx, func() (string, error) {
		if unmetCondition := c.findUnreadyCenter(ctx, func(*rpc.CenterNode) bool {
			return true
		}); unmetCondition != "" {
			return unmetCondition, nil
		}
		status, err := c.fetchStorageStatus(ctx)
		if err != nil {
			return "", err
		} else if status.CompleteGroupCount == status.NeighborhoodCount {
			return describeCopying(status, nil), nil
		}
		return fmt.Sprintf("%d of %d neighborhoods have all their replicas",
			status.CompleteGroupCount, status.NeighborhoodCount), nil
	})
}

// WriteStatus writes status as text, with the state of each center node.
func (c *Client) WriteStatus(ctx context.Context, output io.Writer, status *rpc.GetStatusResponse) {
	var problems []string
	for index, state := range c.describeCenterStates(ctx, status.CenterNodes) {
		if member := status.CenterNodes[index]; state != centerStateReady {
			problems = append(problems,
				fmt.Sprintf("  %s at %s is %s\n", newCenterIdentity(member.Node), member.RpcAddress, state))
		}
	}
	leader := "NO QUORUM: no total is published, and what follows may be stale"
	if status.Ready {
		leader = "the leader is " + newCenterIdentity(status.GetLeader()).String()
	}
	fmt.Fprintf(output, "Center nodes:   %d of %d ready; %s\n%s",
		len(status.CenterNodes)-len(problems), len(status.CenterNodes), leader, strings.Join(problems, ""))
	writeField(output, "  Remedy:", describeStaleMembers(status))
	writeRecovery(output, status)
	fmt.Fprintf(output, "Fog nodes:      %d, %d down\n", status.FogNodeCount, status.FindingCounts["fog_node_down"])
	fmt.Fprintf(output, "Neighborhoods:  %d with all replicas, %d degraded, %d without service\n",
		status.CompleteGroupCount, status.ActiveGroupCount-status.CompleteGroupCount,
		status.NeighborhoodCount-status.ActiveGroupCount)
	fmt.Fprintf(output, "Totals:         %d published, %d withheld, %d overdue, %d withheld provisionally\n",
		status.PublishedCount, status.WithheldCount, status.OverdueCount, status.ProvisionalCount)
	if status.SupplyOutageCount > 0 {
		fmt.Fprintf(output, "  Note: waiting will not help %d of the provisional ones, whose homes had lost supply.\n",
			status.SupplyOutageCount)
	}
	fmt.Fprintf(output, "Silent meters:  %d\n", status.SilentMeterCount)
	if status.OmitsMeterIds {
		fmt.Fprintf(output, "  Note: %s.\n", omittedMetersNotice)
	}
	fmt.Fprintf(output, "Collectors:     %d measured\n", status.CollectorCount)
	_ = writeCollectors(output, status.Collectors)
	if count := int(status.CollectorCount) - len(status.Collectors); count > 0 {
		fmt.Fprintf(output, "%d faster ones: raise --limit, or run fogsum mesh list\n", count)
	}
	for _, kind := range slices.Sorted(maps.Keys(status.FindingCounts)) {
		if count := status.FindingCounts[kind]; count > 0 {
			writeFindings(output, kind, count, status.Findings)
		}
	}
}

func writeFindings(output io.Writer, kind string, count uint32, findings []*rpc.Finding) {
	fmt.Fprintf(output, "\n%s (%d)\n", kind, count)
	remedy := ""
	for _, finding := range findings {
		if finding.Kind == kind {
			fmt.Fprintf(output, "  %s: %s\n",
				cmp.Or(finding.Subject, finding.NeighborhoodId),
				strings.TrimSpace(finding.Detail+" "+formatMeterIDs(finding.MeterIds)))
			count, remedy = count-1, finding.Remedy
		}
	}
	if count > 0 {
		fmt.Fprintf(output, "  %d more: raise --limit to list them\n", count)
	}
	writeField(output, "  Remedy:", remedy)
}

// Explain returns the state of one interval of a neighborhood.
func (c *Client) Explain(ctx context.Context, neighborhoodID string, interval uint32) (*rpc.ExplainResponse, error) {
	return callUnary(ctx, c, rpcgrpc.AdminClient.Explain, &rpc.ExplainRequest{
		NeighborhoodId: neighborhoodID, Interval: interval,
	})
}

// WriteExplanation writes the result of Explain as text.
func (c *Client) WriteExplanation(output io.Writer, interval uint32, explanation *rpc.ExplainResponse) {
	writeField(output, "Interval:",
		fmt.Sprintf("%s to %s (number %d)", c.formatInterval(interval), c.formatInterval(interval+1), interval))
	if explanation.Reason == "" {
		writeField(output, "Status:", fmt.Sprintf("%s, %d Wh", explanation.Status, explanation.TotalWh))
	} else {
		writeField(output, "Status:", fmt.Sprintf("%s (%s)", explanation.Status, explanation.Reason))
	}
	if explanation.Final && explanation.SettledUnixMs == 0 {
		writeField(output, "Final:", "yes")
	} else if explanation.Final {
		writeField(output, "Final:", "since "+time.UnixMilli(explanation.SettledUnixMs).UTC().Format(time.RFC3339))
	} else {
		writeField(output, "Final:", "no")
	}
	writeField(output, "Detail:", explanation.Detail)
	writeField(output, "Missing:", formatMeterIDs(explanation.MissingMeterIds))
	writeField(output, "Faulty:", formatMeterIDs(explanation.FaultyHolderIds))
	writeField(output, "Mesh:", explanation.Mesh.GetMesh().GetName())
	writeField(output, "Replicas:", formatFogNodes(explanation.Mesh.GetMesh().GetReplicas()))
	writeField(output, "Serving:", formatFogNodes(explanation.Mesh.GetMembers()))
	writeField(output, "Remedy:", explanation.Remedy)
	if finding := explanation.Quarantine; finding != nil {
		writeField(output, "Finding:", finding.Detail+" "+formatMeterIDs(finding.MeterIds))
		writeField(output, "Remedy:", finding.Remedy)
	}
}

func writeField(output io.Writer, label, value string) {
	if value != "" {
		fmt.Fprintf(output, "%-9s %s\n", label, value)
	}
}

func formatMeterIDs(ids []string) string {
	if len(ids) > maxListedMeters {
		return fmt.Sprintf("%s and %d more (--json lists all)",
			strings.Join(ids[:maxListedMeters], ", "), len(ids)-maxListedMeters)
	}
	return strings.Join(ids, ", ")
}
