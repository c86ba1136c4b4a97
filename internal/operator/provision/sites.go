package provision

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"fogsum.example/fogsum/internal/protocol/roster"
)

// splitSite parses [SITE=]ADDRESS. Site names ignore letter case, so that a typing variant makes no second site.
func splitSite(text string) (site, address string, err error) {
	site, address, hasSite := strings.Cut(text, "=")
	if !hasSite {
		return "", text, nil
	}
	if err := roster.ValidateID(site); err != nil {
		return "", "", fmt.Errorf("the site of %q: %w", text, err)
	}
	return strings.ToLower(site), address, nil
}

// CheckSites returns an error if nodes are in several sites, and the loss of one would leave no majority.
func CheckSites(nodes []CenterNode) error {
	if err := checkSitesNamed(nodes); err != nil {
		return err
	}
	nodeCounts := map[string]int{}
	for _, node := range nodes {
		nodeCounts[node.Site]++
	}
	for _, site := range slices.Sorted(maps.Keys(nodeCounts)) {
		if count := nodeCounts[site]; count < len(nodes) && 2*count >= len(nodes) {
			return fmt.Errorf("site %s has %d of the %d center nodes, so its loss would stop the center; "+
				"use three or more sites, each with fewer than half of the nodes", site, count, len(nodes))
		}
	}
	return nil
}

func checkSitesNamed(nodes []CenterNode) error {
	for _, node := range nodes {
		if (node.Site == "") != (nodes[0].Site == "") {
			return fmt.Errorf("only one of the center nodes %s and %s has a site; write SITE=ADDRESS for every "+
				"node, or for none (those of existing nodes are the `site` keys of %s)",
				nodes[0].RPCAddress, node.RPCAddress, centersName)
		}
	}
	return nil
}
