package node_test

import (
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// listReceivers makes node 2 send message to receiver, and lists the nodes that then get a selected message.
func (h *harness) listReceivers(
	receiver uint32, message *rpc.GroupMessage, isSelected func(*rpc.GroupMessage) bool,
) (receivers []uint32) {
	h.alterEnvelope = func(sender uint32, envelope replica.Envelope) {
		if slices.ContainsFunc(envelope.Message.Messages, isSelected) && !slices.Contains(receivers, envelope.Node) {
			receivers = append(receivers, envelope.Node)
		}
		if message != nil && sender == 2 && envelope.Node == receiver {
			envelope.Message.Messages, message = append(envelope.Message.Messages, message), nil
		}
	}
	h.runUntil(func() bool { return message == nil }, nil)
	h.advanceTime(time.Second)
	return receivers
}

func (h *harness) buildUplink(gateway *uint32) *rpc.GroupMessage {
	address, _ := meterAddress.MarshalBinary()
	header, body, _ := wire.Split(h.buildReport(0, interval))
	relay := &rpc.Relay{Address: address, Datagram: append(wire.AppendHeader(nil, header), body...), Gateway: gateway}
	return &rpc.GroupMessage{Neighborhood: neighborhood, Kind: &rpc.GroupMessage_Uplink{Uplink: relay}}
}

func TestFollowerForwardsAnUplinkOnlyFromItsGateway(t *testing.T) {
	for gateway, expected := range map[*uint32][]uint32{nil: {0}, new(uint32(2)): nil} {
		h := newHarness(t, meterCount, nil)
		actual := h.listReceivers(1, h.buildUplink(gateway), func(m *rpc.GroupMessage) bool {
			return m.GetUplink() != nil
		})
		if !slices.Equal(actual, expected) {
			t.Errorf("the uplink is forwarded to %v, expected %v", actual, expected)
		}
	}
}

// The leader would not verify a report that it believes to have received itself.
func TestFollowerCannotNameTheLeaderAsTheGateway(t *testing.T) {
	for gateway, expected := range map[uint32]uint32{0: 2, 1: 1, 9: 2} {
		h := newHarness(t, meterCount, &rpc.Radio{Nat: true})
		actual := h.listReceivers(0, h.buildUplink(&gateway), func(m *rpc.GroupMessage) bool {
			return m.GetDownlink() != nil
		})
		if !slices.Equal(actual, []uint32{expected}) {
			t.Errorf("gateway %d: the receipt goes to %v, expected node %d", gateway, actual, expected)
		}
	}
}

func TestFollowerLearnsOfANeighborhoodOnlyFromItsNewestCertifiedLeader(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.isCenterDown = true
	h.advanceTime(40 * time.Second)
	for index, test := range []struct {
		configVersion, signedFence, sentFence uint64
		isAccepted                            bool
	}{{2, 1, 5, false}, {2, 5, 5, true}, {2, 4, 4, false}, {1, 6, 6, false}, {3, 1, 1, true}} {
		certificate := &rpc.ReplicaCertificate{
			Neighborhood: neighborhood + 1, Node: 2, ConfigVersion: test.configVersion, Fence: test.signedFence,
		}
		certificate.Sign(h.deployment.ID, signingKey)
		certificate.Fence = test.sentFence
		sync, isAccepted := &rpc.Sync{Fence: test.sentFence, Certificate: certificate}, false
		h.alterEnvelope = func(sender uint32, envelope replica.Envelope) {
			for _, message := range envelope.Message.Messages {
				isAccepted = isAccepted || message.GetMemberKeysRequest() != nil
			}
			if sync != nil && sender == 2 && envelope.Node == 1 {
				message := &rpc.GroupMessage{Neighborhood: neighborhood + 1, Kind: &rpc.GroupMessage_Sync{Sync: sync}}
				envelope.Message.CenterUnreachable, envelope.Message.Messages = false, []*rpc.GroupMessage{message}
				sync = nil
			}
		}
		h.runUntil(func() bool { return sync == nil }, nil)
		if h.advanceTime(time.Second); isAccepted != test.isAccepted {
			t.Errorf("certificate %d is accepted: %t, expected %t", index, isAccepted, test.isAccepted)
		}
	}
}
