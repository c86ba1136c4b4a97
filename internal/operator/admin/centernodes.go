package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// probeTimeout bounds the wait for one center node's own status. A new connection
// takes four round trips.
const probeTimeout = 2*time.Second + 4*transport.MaxRoundTrip

// centerProbe is one center node's answer, or the reason for its absence.
type centerProbe struct {
	status *rpc.GetStatusResponse
	err    error
}

// probeCenters asks each of addresses for its own status and first page of findings, in parallel. Once one is ready,
// it omits those whose handshake takes handshakeTimeout longer than twice that node's answer.
func (c *Client) probeCenters(
	ctx context.Context, addresses []string, findingLimit uint32, handshakeTimeout time.Duration,
) []centerProbe {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	handshakeCtx, cancelHandshakes := context.WithCancel(ctx)
	defer cancelHandshakes()
	probes, startTime := make([]centerProbe, len(addresses)), time.Now()
	var group sync.WaitGroup
	for index, address := range addresses {
		probe := &probes[index]
		var node rpcgrpc.AdminClient
		if node, probe.err = c.dialNode(address); probe.err != nil {
			continue
		}
		connection := c.connections[address]
		group.Go(func() {
			if probe.err = waitForHandshake(handshakeCtx, connection, probeTimeout); probe.err == nil {
				probe.status, probe.err = node.GetStatus(ctx,
					&rpc.GetStatusRequest{FindingLimit: findingLimit, FindingPage: &rpc.Page{}})
			}
			if probe.status.GetReady() {
				time.AfterFunc(time.Since(startTime)+handshakeTimeout, cancelHandshakes)
			}
		})
	}
	group.Wait()
	return probes
}

// FetchStatus returns the status of the most current center node that answers.
// It needs no quorum, so the caller must look at Ready.
func (c *Client) FetchStatus(ctx context.Context, findingLimit uint32) (*rpc.GetStatusResponse, error) {
	var best *rpc.GetStatusResponse
	var bestAddress, failures string
	probes := c.probeCenters(ctx, c.Centers, findingLimit, handshakeWait)
	for index, probe := range probes {
		switch candidate := probe.status; {
		case probe.err != nil:
			failures += fmt.Sprintf("\n  %s: %s", c.Centers[index], status.Convert(probe.err).Message())
		case best == nil, isMoreCurrent(candidate, best):
			if best, bestAddress = candidate, c.Centers[index]; probes[c.preferredIndex].err != nil {
				c.preferredIndex = index
			}
		}
	}
	if best == nil {
		return nil, fmt.Errorf("no center node answers%s", failures)
	}
	markStaleMembers(best, probes)
	mergeArchiveStatus(best, probes)
	return best, c.addFindingPages(ctx, bestAddress, findingLimit, best)
}

// addFindingPages appends the remaining findings of the node at address to its response.
func (c *Client) addFindingPages(
	ctx context.Context, address string, findingLimit uint32, response *rpc.GetStatusResponse,
) error {
	node := rpcgrpc.NewAdminClient(c.connections[address])
	for response.NextFindingPage != nil {
		pageCtx, cancel := context.WithTimeout(ctx, probeTimeout)
		page, err := node.GetStatus(pageCtx,
			&rpc.GetStatusRequest{FindingLimit: findingLimit, FindingPage: response.NextFindingPage})
		if cancel(); err != nil {
			return fmt.Errorf("read the findings after the first %d from %s: %w", len(response.Findings), address, err)
		}
		response.Findings, response.NextFindingPage = append(response.Findings, page.Findings...), page.NextFindingPage
	}
	return nil
}

func isMoreCurrent(a, b *rpc.GetStatusResponse) bool {
	if a.Ready != b.Ready {
		return a.Ready
	} else if a.Ready && a.RestoredUnixMs == b.RestoredUnixMs && a.OmitsMeterIds != b.OmitsMeterIds {
		return b.OmitsMeterIds
	}
	return cmp.Or(cmp.Compare(a.RestoredUnixMs, b.RestoredUnixMs), cmp.Compare(a.AppliedIndex, b.AppliedIndex)) > 0
}

const (
	centerStateReady    = "ready"
	centerStateNotReady = "not ready"
)

func listAddresses(members []*rpc.CenterNode) (addresses []string) {
	for _, member := range members {
		addresses = append(addresses, member.RpcAddress)
	}
	return addresses
}

// probeMembers returns the state and the software version of each of members.
func (c *Client) probeMembers(ctx context.Context, members []*rpc.CenterNode) (states, versions []string) {
	for index, probe := range c.probeCenters(ctx, listAddresses(members), 0, handshakeWait) {
		state := centerStateReady
		if probe.err != nil || probe.status.Node != members[index].Node {
			state = "unreachable"
		} else if members[index].Stale {
			state = "stale"
		} else if !probe.status.Ready || !members[index].Voter {
			state = centerStateNotReady
		}
		states, versions = append(states, state), append(versions, probe.status.GetVersion())
	}
	return states, versions
}

// describeCenterStates returns the state of each of members.
func (c *Client) describeCenterStates(ctx context.Context, members []*rpc.CenterNode) []string {
	states, _ := c.probeMembers(ctx, members)
	return states
}

// findUnreadyCenter describes a member that is not ready, among those for which
// isRequired holds, or returns "".
func (c *Client) findUnreadyCenter(ctx context.Context, isRequired func(*rpc.CenterNode) bool) string {
	members, failure := c.fetchCenterMembers(ctx)
	return cmp.Or(failure, describeUnreadyMember(members, c.describeCenterStates(ctx, members), isRequired))
}

// fetchCenterMembers returns the members of a center with a quorum, or describes the failure.
func (c *Client) fetchCenterMembers(ctx context.Context) (members []*rpc.CenterNode, failure string) {
	clusterStatus, err := c.FetchStatus(ctx, 0)
	if err != nil {
		return nil, err.Error()
	}
	if !clusterStatus.Ready {
		return nil, DescribeMissingQuorum(clusterStatus)
	}
	return clusterStatus.CenterNodes, ""
}

func describeUnreadyMember(members []*rpc.CenterNode, states []string, isRequired func(*rpc.CenterNode) bool) string {
	for index, state := range states {
		if member := members[index]; state != centerStateReady && isRequired(member) {
			return fmt.Sprintf("%s is %s", newCenterIdentity(member.Node), state)
		}
	}
	return ""
}

// changeMembership is callUnary, and sets expectedIndex, a field of request, before each attempt.
func changeMembership[Request, Response any](
	ctx context.Context, c *Client, method unaryMethod[Request, Response], request *Request, expectedIndex *uint64,
) error {
	_, err := callUnary(ctx, c, func(
		node rpcgrpc.AdminClient, ctx context.Context, request *Request, options ...grpc.CallOption,
	) (*Response, error) {
		revision, err := node.GetRevision(ctx, &rpc.GetRevisionRequest{})
		if err != nil {
			return nil, err
		}
		*expectedIndex = revision.MembershipIndex
		return method(node, ctx, request, options...)
	}, request)
	return err
}

// AddCenterNode creates a center node at address, and adds it to the cluster.
// It gets a vote once it has started and caught up.
func (c *Client) AddCenterNode(
	ctx context.Context, directory *provision.Directory, address string, output io.Writer,
) error {
	// The directory stays unchanged unless the center has a quorum, and its next number is unused.
	if _, err := c.ListTokens(ctx); err != nil {
		return err
	}
	members, failure := c.fetchCenterMembers(ctx)
	if failure != "" {
		return errors.New(failure)
	}
	if err := cmp.Or(checkDirectoryHasMembers(directory, members), checkAddressUnused(members, address)); err != nil {
		return err
	}
	node, err := directory.AddCenter(address)
	if err != nil {
		return err
	}
	request := &rpc.AddCenterNodeRequest{Node: node.Node, RpcAddress: node.RPCAddress}
	err = changeMembership(ctx, c, rpcgrpc.AdminClient.AddCenterNode, request, &request.ExpectedMembershipIndex)
	if err != nil {
		return err
	}
	identity := newCenterIdentity(node.Node)
	fmt.Fprintf(output, "Registered %s. Its files are in %s. Start it without a bootstrap.\n",
		identity, directory.GetIdentityPath(identity))
	warnOfSites(directory, output)
	return nil
}

// checkDirectoryHasMembers fails for a copy of the deployment directory that predates one of members.
func checkDirectoryHasMembers(directory *provision.Directory, members []*rpc.CenterNode) error {
	for _, member := range members {
		if !slices.ContainsFunc(directory.Centers, func(c provision.CenterNode) bool { return c.Node == member.Node }) {
			return newOutdatedDirectoryError(directory, newCenterIdentity(member.Node))
		}
	}
	return nil
}

// checkAddressUnused fails for the address of a voter. That of a learner repeats the command that has added it.
func checkAddressUnused(members []*rpc.CenterNode, address string) error {
	added, err := provision.NewCenterNode(0, address)
	for _, member := range members {
		if err == nil && member.Voter && member.RpcAddress == added.RPCAddress {
			return fmt.Errorf("%s already votes at %s, so no node was added; pass the address of the new machine",
				newCenterIdentity(member.Node), member.RpcAddress)
		}
	}
	return err
}

func newOutdatedDirectoryError(directory *provision.Directory, missing fmt.Stringer) error {
	return fmt.Errorf("the center has %s, which %s lacks; use the latest copy of the deployment directory",
		missing, directory.Path)
}

// warnOfSites does not refuse, because a center of three sites can grow or shrink only through such a layout.
func warnOfSites(directory *provision.Directory, output io.Writer) {
	if err := provision.CheckSites(directory.Centers); err != nil {
		WriteWarnings(output, []string{err.Error()})
	}
}

// ReplaceCenterNode is AddCenterNode for the successor of node.
func (c *Client) ReplaceCenterNode(
	ctx context.Context, directory *provision.Directory, node uint32, address string, output io.Writer,
) error {
	replacement, err := provision.NewCenterNode(0, address)
	if err != nil {
		return err
	}
	for _, old := range directory.Centers {
		if old.Node == node && old.RPCAddress == replacement.RPCAddress {
			return fmt.Errorf("%s already has the address %s; start its files on the new machine with an empty "+
				"data directory", newCenterIdentity(node), old.RPCAddress)
		} else if old.Node == node {
			if replacement.Site == "" && old.Site != "" {
				address = old.Site + "=" + address
			}
			return c.AddCenterNode(ctx, directory, address, output)
		}
	}
	return fmt.Errorf("%s has no node %s", directory.Path, newCenterIdentity(node))
}

// checkCenterRemoval fails if the remaining voters that answer are no majority. Otherwise
// it returns the condition for which the removal of node must wait, or "".
func checkCenterRemoval(members []*rpc.CenterNode, states []string, node uint32) (unmetCondition string, err error) {
	if !slices.ContainsFunc(members, func(member *rpc.CenterNode) bool { return member.Node == node && member.Voter }) {
		return "", nil
	}
	voterCount, countByState := 0, map[string]int{}
	for index, member := range members {
		if member.Voter && member.Node != node {
			voterCount++
			countByState[states[index]]++
		}
	}
	isLearner := func(member *rpc.CenterNode) bool { return !member.Voter }
	if condition := describeUnreadyMember(members, states, isLearner); condition != "" {
		return condition, nil
	}
	readyCount := countByState[centerStateReady]
	if connectedCount := readyCount + countByState[centerStateNotReady]; connectedCount <= voterCount/2 {
		return "", fmt.Errorf("without node %d, %d of %d voters are connected, which is not a majority",
			node, connectedCount, voterCount)
	}
	if readyCount <= voterCount/2 {
		return fmt.Sprintf("without node %d, %d of %d voters are ready", node, readyCount, voterCount), nil
	}
	return "", nil
}

// findUninformedFogNodes returns the fog nodes without a request to the center after sinceUnixMs, whose
// response would have listed its members: those that run, and those that are down.
func findUninformedFogNodes(nodes []*rpc.FogNodeStatus, sinceUnixMs int64) (running, down []uint32) {
	for _, status := range nodes {
		switch {
		case status.Incarnation == 0 || status.LastContactUnixMs > sinceUnixMs:
		case status.Silent:
			down = append(down, status.Node.Node)
		default:
			running = append(running, status.Node.Node)
		}
	}
	return running, down
}

// waitForFogNodes returns once every running fog node has been told the center's members.
func (c *Client) waitForFogNodes(ctx context.Context, output io.Writer) error {
	start, err := c.FetchStatus(ctx, 0)
	if err != nil {
		return err
	}
	return c.waitUntil(ctx, func() (string, error) {
		nodes, err := c.fetchFogNodes(ctx)
		running, down := findUninformedFogNodes(nodes, start.NowUnixMs)
		if len(running) > 0 {
			return fmt.Sprintf("%s has yet to learn the center's nodes", newFogIdentity(running[0])), nil
		}
		if len(down) > 0 {
			WriteWarnings(output, []string{"these fog nodes are down, and need their new config.yaml if every " +
				"center node that they know is gone when they return: " + formatFogNodes(down)})
		}
		return "", err
	})
}

// DrainCenterNode removes node from the cluster. A voter is removed once every new member
// votes, the fog nodes know them, and a majority of the remaining voters is ready.
func (c *Client) DrainCenterNode(
	ctx context.Context, directory *provision.Directory, node uint32, output io.Writer,
) error {
	checkRemoval := func() (string, error) {
		members, failure := c.fetchCenterMembers(ctx)
		if failure != "" {
			return failure, nil
		}
		unmetCondition, err := checkCenterRemoval(members, c.describeCenterStates(ctx, members), node)
		if unmetCondition != "" || err != nil {
			return unmetCondition, err
		}
		// A node that no longer answers supplies no segment, so its removal need not wait.
		status, err := c.fetchStorageStatus(ctx)
		if err != nil || findStorage(status, node) == nil {
			return "", err
		}
		return describeCopying(status, findStorage(status, node)), nil
	}
	err := c.waitUntil(ctx, checkRemoval)
	if err == nil {
		err = c.waitForFogNodes(ctx, output)
	}
	if err == nil {
		err = c.waitUntil(ctx, checkRemoval) // A voter may have failed meanwhile.
	}
	if err != nil {
		return err
	}
	request := &rpc.RemoveCenterNodeRequest{Node: node}
	err = changeMembership(ctx, c, rpcgrpc.AdminClient.RemoveCenterNode, request, &request.ExpectedMembershipIndex)
	if err != nil {
		return err
	}
	if err := directory.RemoveCenter(node); err != nil {
		return err
	}
	if count := len(directory.Centers); count < 3 {
		WriteWarnings(output, []string{fmt.Sprintf("the center's node count is now %d, so the loss of one node stops "+
			"all totals; run fogsum node add --center", count)})
	}
	warnOfSites(directory, output)
	return nil
}
