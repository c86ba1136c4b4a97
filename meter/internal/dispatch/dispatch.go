// Package dispatch authenticates each datagram from the fog, and passes its parts to the components that own them.
// It has no state of its own.
package dispatch

import (
	"net/netip"

	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/holder"
	"fogsum.example/fogsum/meter/internal/intake"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/rendezvous"
	"fogsum.example/fogsum/meter/internal/step"
)

// Dispatcher uses the components of an intake, the holder and the rendezvous client.
type Dispatcher struct {
	*intake.Components
	intake     *intake.Intake
	holder     *holder.Holder
	rendezvous *rendezvous.Client
}

// New returns the dispatcher of these components.
func New(readings *intake.Intake, shareHolder *holder.Holder, client *rendezvous.Client) *Dispatcher {
	return &Dispatcher{Components: &readings.Components, intake: readings, holder: shareHolder, rendezvous: client}
}

// Receive handles a routed datagram. isAccepted is false if it is malformed or forged.
func (d *Dispatcher) Receive(now step.Time, datagram []byte, out *step.Output) (isAccepted bool, _ error) {
	header, body, err := wire.Split(datagram)
	n := d.Directory.FindNeighborhood(header.Neighborhood)
	if err != nil || n == nil {
		return false, nil
	}
	if replica, isAuthentic := d.Link.Authenticate(n, datagram); isAuthentic {
		return true, d.handleMessage(now, n, source{replica: replica}, header, body, out)
	}
	isAccepted = d.Rosters.GetSyncer(n).HandleRouteNotice(header, body)
	return isAccepted, d.Store.Err()
}

// ReceiveLinkLocal is Receive for a neighbor's datagram.
func (d *Dispatcher) ReceiveLinkLocal(
	now step.Time, neighbor netip.AddrPort, datagram []byte, out *step.Output,
) (isAccepted bool, _ error) {
	own, isAccepted := d.Transmitter.ReceiveLinkLocal(now, neighbor, datagram, out)
	return isAccepted, d.receiveForwarded(now, own, out)
}

// receiveForwarded handles the acks and share requests that relays have carried. They still need the fog's tag.
func (d *Dispatcher) receiveForwarded(now step.Time, datagrams [][]byte, out *step.Output) error {
	for _, datagram := range datagrams {
		header, body, err := wire.Split(datagram)
		n := d.Directory.FindNeighborhood(header.Neighborhood)
		if err != nil || n == nil || header.Type != wire.TypeAck && header.Type != wire.TypeShareRequest {
			continue
		}
		if replica, isAuthentic := d.Link.Authenticate(n, datagram); isAuthentic {
			from := source{replica: replica, isForwarded: true}
			if err := d.handleMessage(now, n, from, header, body, out); err != nil {
				return err
			}
		}
	}
	return nil
}

// source is where a datagram from the fog has come from.
type source struct {
	// replica is the route index of the sender.
	replica int
	// isForwarded means that relays have carried it, so that it says nothing of the address which the fog has stored.
	isForwarded bool
}

func (d *Dispatcher) handleMessage(
	now step.Time, n *membership.Neighborhood, from source, header wire.Header, body []byte, out *step.Output,
) error {
	e, replica := n.FindEpochByNumber(header.Epoch), from.replica
	isOwnSlot := e != nil && e.Slot == int(header.Slot)
	switch header.Type {
	case wire.TypeAck:
		if ack, err := wire.ParseAck(body); err == nil && isOwnSlot {
			return d.handleAck(now, e, from, ack, out)
		}
	case wire.TypeShareRequest:
		if request, err := wire.ParseShareRequest(body); err == nil {
			return d.handleShareRequest(now, n,
				&holder.Request{ShareRequest: request, EpochNumber: header.Epoch, Replica: replica}, out)
		}
	case wire.TypeReportRequest:
		if request, err := wire.ParseReportRequest(body); err == nil {
			return d.handleReportRequest(now, n, replica, header, &wire.Fetch{ReportRequest: request}, out)
		}
	case wire.TypeFetch:
		if fetch, err := wire.ParseFetch(body); err == nil {
			if err := d.handleReportRequest(now, n, replica, header, &fetch, out); err != nil {
				return err
			}
			return d.receiveForwarded(now, d.Transmitter.Distribute(now, fetch.Entries, out), out)
		}
	case wire.TypeSyncReply:
		if d.rendezvous.ObserveReply(header); rostersync.IsTimeReply(body) {
			return d.Anchors.HandleReply(now, n, replica, body, out)
		} else if rostersync.IsRendezvousReply(body) {
			return d.rendezvous.HandleReply(now, n, body)
		}
		return d.Rosters.GetSyncer(n).HandleReply(now, replica, header, body, out)
	case wire.TypeDiagnosisRequest:
		if request, err := wire.ParseDiagnosisRequest(body); err == nil && isOwnSlot {
			d.holder.AnswerDiagnosis(e, replica, request, out)
		}
	default: // a meter's own datagram, reflected
	}
	return nil
}

func (d *Dispatcher) handleShareRequest(
	now step.Time, n *membership.Neighborhood, request *holder.Request, out *step.Output,
) error {
	if request.NeedsSync(n) {
		d.Rosters.GetSyncer(n).DeferShareRequest(request)
		return nil
	}
	return d.holder.AnswerRequest(now, n, request, out)
}
