package service

// The ledger learns of a failed fog node only from that node's peers, so it cannot
// know that all replicas of a mesh have stopped. The time of the last request can.

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/clock"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/repair"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// RecordRequest records the arrival of a request, and reports whether it counts as a contact: only if it shows that
// its sender can serve a mesh. A node that the center refuses, or whose disk hangs, retries forever. Its outcome
// copier also goes on polling, whatever the state of the rest of the node.
func (s *Service) RecordRequest(node uint32, request *rpc.ExchangeRequest) (isContact bool) {
	state := s.ledger.GetState()
	if !request.MayConfirmRosters() || request.HasStalledDisk || request.History > state.Metadata.History ||
		IsOtherBootstrap(state, request.BootstrapId) || checkFogSupport(state, node, request) != nil {
		s.config.Clock.RecordAssignmentVersion(node, request)
		return false
	}
	s.config.Clock.RecordFogRequest(node, request)
	return true
}

// IsOtherBootstrap reports whether a fog node that states bootstrapID has used another center than that of state.
func IsOtherBootstrap(state *ledger.State, bootstrapID *uint64) bool {
	return bootstrapID != nil && *bootstrapID != state.Metadata.BootstrapId
}

// isSilent reports whether no center node has had a contact with a fog node within the timeout.
func (s *Service) isSilent(node uint32) bool {
	if s.config.Clock == nil {
		return false
	}
	// Without a request, age is the time since this center node started.
	age, _ := s.config.Clock.GetContactAge(node)
	return age > clock.GetContactTimeout(s.config.Deployment.Timing.Interval)
}

// getLastContact returns the time of a fog node's last request, or 0 if it is unknown.
func (s *Service) getLastContact(node uint32) (unixMs int64) {
	if s.config.Clock != nil {
		if age, found := s.config.Clock.GetContactAge(node); found {
			return s.config.Clock.Now().Add(-age).UnixMilli()
		}
	}
	return 0
}

// listLiveMembers returns the current members of a mesh that are not silent, or none if
// its leader is.
func (s *Service) listLiveMembers(state *ledger.State, mesh uint32) []uint32 {
	members := state.ListCurrentMembers(state.GetMesh(mesh))
	if len(members) == 0 || s.isSilent(members[0]) {
		return nil
	}
	return slices.DeleteFunc(members, s.isSilent)
}

// hasInformedMajority reports whether caller and the replicas with a current assignment are a majority of mesh.
func (s *Service) hasInformedMajority(state *ledger.State, mesh, caller uint32) bool {
	replicas, count := state.GetMesh(mesh).GetDefinition().GetReplicas(), 0
	for _, node := range replicas {
		if node == caller || s.config.Clock != nil &&
			s.config.Clock.GetAssignmentVersion(node) >= state.GetFogNode(node).GetAssignmentVersion() {
			count++
		}
	}
	return 2*count > len(replicas)
}

func (b *statusBuilder) checkFogContact() {
	for node := range b.state.FogNodes() {
		if !b.isSilent(node) {
			continue
		}
		detail := "No center node knows of a request from it."
		if unixMs := b.getLastContact(node); unixMs != 0 {
			detail = "Its last request reached the center at " + formatTime(time.UnixMilli(unixMs)) + "."
		}
		detail += " Requests do not count while its release is refused or its disk hangs."
		b.appendFinding(&rpc.Finding{
			Kind: "fog_node_down", Subject: pki.Identity{Role: pki.RoleFog, Node: node}.String(), Detail: detail,
		})
	}
}

// GetRepairs returns Config.Repairs.
func (s *Service) GetRepairs() *repair.Controller { return s.config.Repairs }
