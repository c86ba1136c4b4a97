package admin

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

const (
	day = 24 * time.Hour
	// retentionYear is a leap year, so that a retention in years is never short of the calendar's.
	retentionYear = 366 * day
)

// ParseIntervalCount converts a length such as 10y, 90d or 6h into intervals, rounded up. The text zeroName gives 0.
func (c *Client) ParseIntervalCount(text, zeroName string) (uint32, error) {
	if text = strings.ToLower(strings.TrimSpace(text)); text == zeroName {
		return 0, nil
	}
	length, err := parseLength(text)
	interval := c.Deployment.Timing.Interval
	if err != nil || length <= 0 || length/interval >= math.MaxUint32 {
		return 0, fmt.Errorf("the length is %q, expected %s or one such as 10y, 90d or 6h", text, zeroName)
	}
	return uint32((length-1)/interval + 1), nil
}

// parseLength is time.ParseDuration with the units d, w and y, of which it returns 0 for too many.
func parseLength(text string) (time.Duration, error) {
	for suffix, unit := range map[string]time.Duration{"d": day, "w": 7 * day, "y": retentionYear} {
		if number, hasUnit := strings.CutSuffix(text, suffix); hasUnit {
			count, err := strconv.ParseUint(number, 10, 32)
			if count > uint64(math.MaxInt64/2/unit) {
				count = 0
			}
			return time.Duration(count) * unit, err
		}
	}
	return time.ParseDuration(text)
}

func (c *Client) formatIntervalCount(count uint32, zeroName string) string {
	switch length := time.Duration(count) * c.Deployment.Timing.Interval; {
	case count == 0:
		return zeroName
	case length%retentionYear == 0:
		return fmt.Sprintf("%dy", length/retentionYear)
	case length%day == 0:
		return fmt.Sprintf("%dd", length/day)
	default:
		return length.String()
	}
}

// DescribeHistory returns the retention, what is sealed and deleted, and the storage of each center node.
func (c *Client) DescribeHistory(ctx context.Context) (*Description, error) {
	status, err := c.FetchStatus(ctx, 0)
	if err != nil {
		return nil, err
	} else if status.History == nil {
		return nil, errors.New("the center node that has answered runs a release without segments")
	}
	history, policy := status.History, status.History.Policy
	nodes := &Table{columns: []string{"node", "segments", "missing", "segment_bytes", "free_bytes", "disk_bytes"}}
	for _, node := range history.Nodes {
		nodes.addRow(newCenterIdentity(node.Node).String(), node.SegmentCount, node.MissingSegmentCount,
			node.SegmentBytes, node.FreeBytes, node.TotalBytes)
	}
	return &Description{[]field{
		{"keep_totals", c.formatIntervalCount(policy.GetOutcomeRetention(), "forever")},
		{"keep_lists", c.formatIntervalCount(policy.GetMeterListRetention(), "forever")},
		{"segment_size", c.formatIntervalCount(policy.GetSegmentLength(), "default")},
		{"sealed_until", c.makeIntervalCell(history.SealedBefore)},
		{"sealed_count", history.SealedOutcomeCount},
		{"totals_from", c.makeIntervalCell(history.OutcomesDeletedBefore)},
		{"lists_from", c.makeIntervalCell(history.MeterListsDeletedBefore)},
		{"nodes", nodes},
	}}, nil
}

// PolicyChange replaces the policy Previous.
type PolicyChange struct{ Previous, Next *rpc.HistoryPolicy }

// copyPolicy also converts the absent policy of a new center.
func copyPolicy(status *rpc.GetStatusResponse) *rpc.HistoryPolicy {
	policy := &rpc.HistoryPolicy{}
	proto.Merge(policy, status.GetHistory().GetPolicy())
	return policy
}

// ApplyHistoryPolicy fails if the policy is neither that which change replaces, nor already its result.
func (c *Client) ApplyHistoryPolicy(ctx context.Context, change *PolicyChange) error {
	return c.callCenter(ctx, func(node rpcgrpc.AdminClient) error {
		ctx, cancel := context.WithTimeout(ctx, c.timeout/2)
		defer cancel()
		revision, err := node.GetRevision(ctx, &rpc.GetRevisionRequest{}) // It is also the status's read barrier.
		if err != nil {
			return err
		}
		status, err := node.GetStatus(ctx, &rpc.GetStatusRequest{})
		if err != nil {
			return err
		} else if current := copyPolicy(status); !proto.Equal(current, change.Previous) &&
			!proto.Equal(current, change.Next) {
			return errors.New("another command has changed the history's policy meanwhile, so this one has changed " +
				"nothing; read fogsum history status, and repeat it")
		}
		_, err = rpcgrpc.ApplyParts(ctx, node,
			&rpc.ApplyRequest{HistoryPolicy: change.Next, ExpectedChangeCount: &revision.ChangeCount})
		return err
	})
}

// PlanHistoryPolicy returns the change that gives the policy the result of modify, and a sentence
// for each retention that this shortens.
func (c *Client) PlanHistoryPolicy(
	ctx context.Context, modify func(*rpc.HistoryPolicy) error,
) (change *PolicyChange, warnings []string, err error) {
	version, err := c.GetClusterVersion(ctx)
	if err == nil {
		err = version.Require(clusterversion.V5, "a retention")
	}
	if err != nil {
		return nil, nil, err
	}
	status, err := c.FetchStatus(ctx, 0)
	if err != nil {
		return nil, nil, err
	} else if !status.Ready {
		return nil, nil, errors.New(DescribeMissingQuorum(status))
	}
	current, policy := copyPolicy(status), copyPolicy(status)
	if err := modify(policy); err != nil {
		return nil, nil, err
	}
	warnIfShorter := func(subject string, next, previous uint32) {
		if next != 0 && (previous == 0 || next < previous) {
			now := c.Deployment.Timing.IntervalAt(time.UnixMilli(status.NowUnixMs))
			warnings = append(warnings, fmt.Sprintf("%s older than %s will be deleted for good, now those before %s.",
				subject, c.formatIntervalCount(next, ""), c.formatInterval(now-min(now, next))))
		}
	}
	warnIfShorter("Totals", policy.OutcomeRetention, current.GetOutcomeRetention())
	warnIfShorter("Meter lists", policy.MeterListRetention, current.GetMeterListRetention())
	return &PolicyChange{current, policy}, warnings, nil
}

func findStorage(status *rpc.GetStatusResponse, node uint32) *rpc.StorageStatus {
	nodes := status.GetHistory().GetNodes()
	if index := slices.IndexFunc(nodes, func(s *rpc.StorageStatus) bool { return s.Node == node }); index >= 0 {
		return nodes[index]
	}
	return nil
}

// fetchStorageStatus is FetchStatus with each member's own report of its segments.
func (c *Client) fetchStorageStatus(ctx context.Context) (*rpc.GetStatusResponse, error) {
	status, err := c.FetchStatus(ctx, 0)
	if status.GetHistory().GetSealedOutcomeCount() > 0 {
		mergeOwnStorage(status, c.probeCenters(ctx, listAddresses(status.CenterNodes), 0, handshakeWait))
	}
	return status, err
}

// mergeOwnStorage replaces the reports in status, because a node's copy of a peer's report may predate the loss of
// that peer's disk. probes has an element for each member.
func mergeOwnStorage(status *rpc.GetStatusResponse, probes []centerProbe) {
	var reports []*rpc.StorageStatus
	for index, member := range status.CenterNodes {
		own, cached := probes[index].status, findStorage(status, member.Node)
		hasAnswered := own != nil && own.Node == member.Node
		member.Connected = member.Connected || hasAnswered
		if report := findStorage(own, member.Node); hasAnswered && report != nil {
			reports = append(reports, report)
		} else if cached != nil {
			cached.IsCurrent, reports = false, append(reports, cached)
		}
	}
	status.History.Nodes = reports
}

// describeCopying names a connected member that has yet to copy segments which another node has, or returns "".
// A node votes before it has them, so only this shows that another's disk may be erased. leaving may be nil.
func describeCopying(status *rpc.GetStatusResponse, leaving *rpc.StorageStatus) string {
	if status.History.GetSealedOutcomeCount() == 0 {
		return ""
	}
	// A failed attempt to fetch a segment does not show that it is lost, because its only holder may have been down.
	lostCount := uint32(math.MaxUint32)
	for _, storage := range status.History.Nodes {
		if storage.IsCurrent || leaving != nil && leaving.Node == storage.Node {
			lostCount = min(lostCount, storage.MissingSegmentCount)
		}
	}
	for _, member := range status.CenterNodes {
		storage, name := findStorage(status, member.Node), newCenterIdentity(member.Node)
		switch missingCount := storage.GetMissingSegmentCount(); {
		case !member.Connected || leaving != nil && leaving.Node == member.Node:
		case !storage.GetIsCurrent():
			return fmt.Sprintf("%s has yet to check its segments", name)
		case missingCount > min(storage.UnavailableSegmentCount, lostCount):
			return fmt.Sprintf("%s has yet to copy %d of the history's %d segments", name, missingCount,
				storage.SegmentCount)
		}
	}
	return ""
}
