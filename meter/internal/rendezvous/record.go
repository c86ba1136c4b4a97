package rendezvous

// The stored list has no replica of the stored route, so the meter knows as many distinct nodes as it can.

import (
	"bytes"
	"encoding/binary"
	"slices"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/state"
)

// listVersion precedes the section in a record. A new route may have the listed nodes as replicas, and a new epoch
// renews a list whose nodes may have been removed. The zero value marks a list that followRoute has filled up.
type listVersion struct {
	Neighborhood, RouteVersion uint32
	Epoch                      uint16
}

func getListVersion(n *membership.Neighborhood) listVersion {
	return listVersion{n.Route.Neighborhood, n.Route.Version, n.GetLatestEpoch().Header.Epoch}
}

func (v listVersion) encode() []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(nil, v.RouteVersion), v.Epoch)
}

const encodedVersionSize = 6

func (c *Client) getRecord(n *membership.Neighborhood) []byte {
	return c.rosters.Store.Get(state.KindRendezvous, n.GetID())
}

// listStoredNodes takes a damaged record for an absent one, because the list is only a hint.
func (c *Client) listStoredNodes(n *membership.Neighborhood) []roster.Endpoint {
	record := c.getRecord(n)
	nodes, _ := rostersync.ParseRendezvousNodes(record[min(len(record), encodedVersionSize):])
	return nodes
}

func hasNode(endpoints []roster.Endpoint, node uint32) bool {
	return slices.ContainsFunc(endpoints, func(endpoint roster.Endpoint) bool { return endpoint.Node == node })
}

// storeNodes stores the first distinct candidates that are no replicas of n, unless the record already has them.
func (c *Client) storeNodes(n *membership.Neighborhood, version listVersion, candidates []roster.Endpoint) error {
	var nodes []roster.Endpoint
	record := version.encode()
	for _, candidate := range candidates {
		isKnown := hasNode(n.Route.Replicas, candidate.Node) || hasNode(nodes, candidate.Node)
		if !isKnown && len(nodes) < rostersync.MaxRendezvousCount && candidate.Address.IsValid() {
			nodes, record = append(nodes, candidate), candidate.Append(record)
		}
	}
	if bytes.Equal(record, c.getRecord(n)) {
		return nil
	}
	return c.rosters.Store.Commit(state.KindRendezvous.MakeRecord(n.GetID(), record))
}

// followRoute replaces the listed nodes that have joined the route of n by those that have left it. The center prefers
// rendezvous nodes as substitutes, and the meter would otherwise know only those until its next download.
func (c *Client) followRoute(n *membership.Neighborhood) error {
	previous := c.route
	c.route = n.Route.Route
	if previous == nil || previous == c.route || previous.Neighborhood != c.route.Neighborhood {
		return nil
	}
	nodes := c.listStoredNodes(n)
	isReplica := func(listed roster.Endpoint) bool { return hasNode(c.route.Replicas, listed.Node) }
	if !slices.ContainsFunc(nodes, isReplica) {
		return nil
	}
	return c.storeNodes(n, listVersion{}, append(nodes, previous.Replicas...))
}
