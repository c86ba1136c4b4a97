package rostersync

// Rendezvous nodes are fog nodes outside a route, which a meter asks for the route when no replica answers.
// Their list is not signed, because their reply is.

import (
	"bytes"
	"fmt"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// MaxRendezvousCount is the largest number of nodes in SectionRendezvous.
const MaxRendezvousCount = 3

// ParseRendezvousNodes decodes SectionRendezvous, and checks that key agreement with every node is possible.
func ParseRendezvousNodes(section []byte) (nodes []roster.Endpoint, _ error) {
	for input := bytes.NewReader(section); input.Len() > 0; {
		node, err := roster.ReadEndpoint(input)
		if err == nil {
			err = roster.ValidateKey(node.Key)
		}
		switch {
		case err != nil:
			return nil, fmt.Errorf("rendezvous node %d: %w", len(nodes), err)
		case !node.Address.IsValid():
			return nil, fmt.Errorf("rendezvous node %d has no IP address", len(nodes))
		case len(nodes) == MaxRendezvousCount:
			return nil, fmt.Errorf("section has over %d rendezvous nodes", MaxRendezvousCount)
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}

// IsRendezvousReply reports whether the reply body has SectionRendezvous.
func IsRendezvousReply(body []byte) bool {
	return len(body) > 0 && Section(body[0]) == SectionRendezvous
}

// AppendRouteProbe appends the request body to a rendezvous node. Its reply is a route notice.
func AppendRouteProbe(dst []byte, meter keys.Public) []byte {
	return chunkAddress{section: SectionRoute}.append(append(dst, meter[:]...))
}

// IsRouteProbe reports whether body is that of AppendRouteProbe.
func IsRouteProbe(body []byte) bool {
	return len(body) == RequestSize && parseChunkAddress(body[keys.Size:]) == chunkAddress{section: SectionRoute}
}
