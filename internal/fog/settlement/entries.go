package settlement

import (
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// AcceptEntry takes a report, a share response or a poll that the sender of head has carried for another meter. It
// shows no address.
func (s *Settler) AcceptEntry(head served.Uplink, e wire.Entry, shares *Shares) gateway.Disposition {
	header, body, err := wire.Split(e.Datagram)
	if err != nil {
		return gateway.Malformed
	}
	var apply func(m served.Meter) gateway.Disposition
	switch header.Type {
	case wire.TypeReport:
		var report wire.Report
		report, err = wire.ParseReport(body)
		apply = func(m served.Meter) gateway.Disposition {
			if len(report.Payload) != m.Epoch.Sizes.Report {
				return gateway.Malformed
			}
			return s.AcceptReport(m, head.From, report, false)
		}
	case wire.TypeShareResponse:
		var response wire.ShareResponse
		response, err = wire.ParseShareResponse(body)
		apply = func(m served.Meter) gateway.Disposition { return shares.HandleResponse(m, response) }
	case wire.TypePoll:
		var intervals []uint32
		intervals, err = wire.ParseRelayedPoll(body)
		apply = func(m served.Meter) gateway.Disposition {
			for _, interval := range intervals {
				s.acks.RepeatFinalAck(m, interval)
			}
			return gateway.Accepted
		}
	default:
	}
	if err != nil || apply == nil {
		return gateway.Malformed
	}
	n := s.assignment.FindNeighborhood(header.Neighborhood)
	sender, found := n.FindSender(header, body)
	if !found || n.Mesh != s.mesh.Mesh {
		return gateway.UnknownMeter
	}
	m := s.mesh.GetMeter(sender)
	formerSince := s.mesh.Timer.Now - deployment.RouteDelayIntervals*s.mesh.Timing.Interval
	if !s.mesh.Keys.VerifyRelayed(n.Config, m.Epoch, m.Slot, e.Datagram, formerSince) {
		return gateway.Forged
	}
	disposition := apply(m)
	isNewShare := header.Type == wire.TypeShareResponse && disposition == gateway.Accepted
	head.GetState().RecordEntry(m.GetState(), e, isNewShare)
	return disposition
}
