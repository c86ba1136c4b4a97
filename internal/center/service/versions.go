package service

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// maxListedNodeCount bounds the nodes that a refused finalization names.
const maxListedNodeCount = 20

// CenterSupport is a center member's answer to the question of which cluster version it supports.
type CenterSupport struct {
	Node uint32
	// Latest is zero if the member has not answered.
	Latest clusterversion.Version
}

// RaiseVersion raises the cluster version to clusterversion.Latest, unless a node may lack support for it.
// members has a fresh answer of every center member, learners included.
//
// The ledger cannot repeat these checks, because the entry alone stops a center node of the earlier release.
// A node that is rolled back after them therefore stops or is refused, until it is upgraded again.
func (s *Service) RaiseVersion(ctx context.Context, propose ProposeFunc, members []CenterSupport) error {
	state := s.ledger.GetState()
	if state.HasVersion(clusterversion.Latest) {
		return nil
	}
	var obstacles []string
	for _, member := range members {
		if member.Latest == 0 {
			obstacles = append(obstacles, fmt.Sprintf("center-%d does not answer", member.Node))
		} else if member.Latest < clusterversion.Latest {
			obstacles = append(obstacles, fmt.Sprintf("center-%d supports only version %d", member.Node, member.Latest))
		}
	}
	for node, record := range state.FogNodes() {
		// A node that has never registered has no program yet, and checkFogSupport refuses an outdated one.
		if _, latest := clusterversion.ParseProgram(record.Version); record.Version != "" &&
			latest < clusterversion.Latest {
			obstacles = append(obstacles, fmt.Sprintf("fog-%d supports only version %d", node, latest))
		}
	}
	if count := len(obstacles); count > maxListedNodeCount {
		obstacles = append(obstacles[:maxListedNodeCount], fmt.Sprintf("and %d more", count-maxListedNodeCount))
	}
	if len(obstacles) > 0 {
		return ledger.Rejectf("the cluster stays at version %d; upgrade, start or remove these nodes first:\n  %s",
			state.GetVersion(), strings.Join(obstacles, "\n  "))
	}
	_, err := propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_Finalize{Finalize: &ledgerpb.Finalize{}}})
	return err
}

// checkFogSupport refuses a fog node whose program lacks the cluster version. It checks the stored registration
// too, because that may have been proposed just before the finalization.
func checkFogSupport(state *ledger.State, node uint32, request *rpc.ExchangeRequest) error {
	description := request.Version
	if record := state.GetFogNode(node); record == nil ||
		request.Incarnation != 0 && request.Incarnation != record.Incarnation {
		return nil // The ledger refuses it for that reason.
	} else if request.Incarnation != 0 {
		description = record.Version
	}
	if _, latest := clusterversion.ParseProgram(description); latest < state.GetVersion() {
		return ledger.Rejectf("fog node %d supports only cluster version %d, and the cluster is at version %d: "+
			"upgrade this node", node, latest, state.GetVersion())
	}
	return nil
}

// listSlotCapabilities returns rpc.EpochConfig.Capabilities for r.
func listSlotCapabilities(stated ledger.MeterCapabilities, r *roster.Roster) []uint32 {
	if len(stated) == 0 {
		return nil
	}
	list := make([]uint32, len(r.Members))
	for slot := range list {
		list[slot] = uint32(stated.Get(r.Members[slot].Key))
	}
	return list
}

// buildCapabilityConfig returns the result of rpc.GetCapabilities.
func buildCapabilityConfig(reader keyvalue.Reader, group *ledger.Group) (*rpc.NeighborhoodConfig, error) {
	stated, err := ledger.ReadCapabilities(reader, group.Number)
	if err != nil {
		return nil, err
	}
	config := &rpc.NeighborhoodConfig{Version: group.ConfigVersion}
	for _, summary := range group.Rosters {
		r, err := summary.Read(reader)
		if err != nil {
			return nil, err
		}
		config.Epochs = append(config.Epochs, &rpc.EpochConfig{Capabilities: listSlotCapabilities(stated, r)})
	}
	return config, nil
}

// ListCapabilities groups the meters by what they have stated. An empty neighborhoodID selects all.
func (s *Service) ListCapabilities(reader keyvalue.Reader, neighborhoodID string) ([]*rpc.CapabilityClass, error) {
	classes, isFound := map[wire.Capabilities]*rpc.CapabilityClass{}, neighborhoodID == ""
	for number, group := range s.ledger.GetState().Groups() {
		latest := group.GetLatestRoster()
		if latest == nil || neighborhoodID != "" && group.Id != neighborhoodID {
			continue
		}
		isFound = true
		stated, err := ledger.ReadCapabilities(reader, number)
		if err != nil {
			return nil, err
		}
		r, err := latest.Read(reader)
		if err != nil {
			return nil, err
		}
		for _, member := range r.Members {
			if member.Until != 0 {
				continue
			}
			capabilities := stated.Get(member.Key)
			if classes[capabilities] == nil {
				classes[capabilities] = &rpc.CapabilityClass{Capabilities: uint32(capabilities)}
			}
			class := classes[capabilities]
			if class.MeterCount++; neighborhoodID != "" {
				class.MeterIds = append(class.MeterIds, member.ID)
			}
		}
	}
	if !isFound {
		return nil, ledger.Rejectf("neighborhood %q does not exist, or has no roster", neighborhoodID)
	}
	return slices.SortedFunc(maps.Values(classes), func(a, b *rpc.CapabilityClass) int {
		return cmp.Compare(a.Capabilities, b.Capabilities)
	}), nil
}
