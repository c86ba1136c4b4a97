package node_test

import (
	"fmt"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// alterEnvelopeTo applies alter to the next envelope from node 2 to receiver.
func (h *harness) alterEnvelopeTo(receiver uint32, alter func(*rpc.Envelope)) {
	h.alterEnvelope = func(sender uint32, envelope replica.Envelope) {
		if sender == 2 && envelope.Node == receiver {
			alter(envelope.Message)
			h.alterEnvelope = nil
		}
	}
	h.runUntil(func() bool { return h.alterEnvelope == nil }, nil)
}

// alterFollowerEnvelope applies alter to the next envelope from node 2 to the leader.
func (h *harness) alterFollowerEnvelope(alter func(*rpc.Envelope)) { h.alterEnvelopeTo(0, alter) }

// buildSyncAndAppend repeats the Sync, upon which a follower applies the SettledBefore of an accepted message at once.
func buildSyncAndAppend(fence uint64, message *rpc.Append) []*rpc.GroupMessage {
	sync := &rpc.GroupMessage{Neighborhood: neighborhood, Kind: &rpc.GroupMessage_Sync{Sync: &rpc.Sync{Fence: fence}}}
	return []*rpc.GroupMessage{sync, {Neighborhood: neighborhood, Kind: &rpc.GroupMessage_Append{Append: message}},
		sync}
}

// injectAppend makes node 2 send message to the leader, after a Sync under fence.
func (h *harness) injectAppend(fence uint64, message *rpc.Append) {
	h.alterFollowerEnvelope(func(envelope *rpc.Envelope) { envelope.Messages = buildSyncAndAppend(fence, message) })
}

// mergeFollowerRecords stores records on node 2, and makes the leader sync with it.
func (h *harness) mergeFollowerRecords(records ...store.Record) {
	for _, record := range records {
		if _, err := h.stores[2].Group(neighborhood).Put(record); err != nil {
			h.Fatal(err)
		}
	}
	h.alterFollowerEnvelope(func(envelope *rpc.Envelope) { envelope.ResetCount++ })
}

func TestFenceInOneHeartbeatDoesNotStopTheLeader(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.alterFollowerEnvelope(func(envelope *rpc.Envelope) { envelope.Meshes = []*rpc.LeaderStatus{{Fence: 2}} })
	h.respond = h.answerDatagram
	h.requireTimelyFreeze(meterCount, nil)
}

func TestLeaderTakesNoAppendUnderItsOwnFence(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.HandleDatagram(meterAddress, h.buildReport(0, interval))
	if h.injectAppend(1, &rpc.Append{SettledBefore: interval + 100}); h.stores[0].ReportSize() == 0 {
		t.Error("the leader has deleted an unsettled report")
	}
}

// checkInventedFence sends the leader a Sync and an Append under a fence that the center has not issued.
func (h *harness) checkInventedFence() error {
	h.HandleDatagram(meterAddress, h.buildReport(0, interval))
	h.injectAppend(2, &rpc.Append{SettledBefore: interval + 100})
	if count := h.stores[0].Group(neighborhood).CountReportTables(); count != 1 {
		return fmt.Errorf("the leader has %d tables of reports, expected 1", count)
	}
	return nil
}

func TestLeaderTakesNoAppendUnderAFenceThatWasNeverIssued(t *testing.T) {
	h := newHarness(t, meterCount, &rpc.Radio{Nat: true})
	if err := h.checkInventedFence(); err != nil {
		t.Error(err)
	}
	h.advanceTime(10 * time.Second)
	h.acks = nil
	h.HandleDatagram(meterAddress, h.buildReport(1, interval))
	h.advanceTime(time.Second)
	h.requireAcks(wire.StatusReceipt)
}

func TestLeaderWithoutTheCenterTakesNoAppendUnderAnInventedFence(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.isCenterDown = true
	h.advanceTime(40 * time.Second)
	if err := h.checkInventedFence(); err != nil {
		t.Error(err)
	}
}

func TestReplicaWithoutTheCenterFollowsOnlyACertifiedLeader(t *testing.T) {
	type certificate = rpc.ReplicaCertificate
	for name, test := range map[string]struct {
		signed     *certificate
		sentFence  uint64
		isAccepted bool
	}{
		"valid":              {&certificate{Neighborhood: neighborhood, Node: 2, Fence: 2}, 2, true},
		"altered fence":      {&certificate{Neighborhood: neighborhood, Node: 2}, 2, false},
		"follower":           {&certificate{Neighborhood: neighborhood, Node: 2}, 0, false},
		"other node":         {&certificate{Neighborhood: neighborhood, Node: 1, Fence: 2}, 2, false},
		"other neighborhood": {&certificate{Neighborhood: neighborhood + 1, Node: 2, Fence: 2}, 2, false},
	} {
		h := newHarness(t, meterCount, nil)
		h.isCenterDown = true
		h.advanceTime(40 * time.Second)
		h.HandleDatagram(meterAddress, h.buildReport(0, interval))
		test.signed.Sign(h.deployment.ID, signingKey)
		test.signed.Fence = test.sentFence
		h.alterFollowerEnvelope(func(envelope *rpc.Envelope) {
			envelope.Messages = buildSyncAndAppend(2, &rpc.Append{SettledBefore: interval + 1})
			envelope.Messages[0].GetSync().Certificate = test.signed
		})
		if isAccepted := h.stores[0].ReportSize() == 0; isAccepted != test.isAccepted {
			t.Errorf("%s: the Append is accepted: %t, expected %t", name, isAccepted, test.isAccepted)
		}
	}
}

func TestFollowerWithoutTheCenterRelaysToTheCertifiedLeader(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.isCenterDown = true
	certificate := &rpc.ReplicaCertificate{Neighborhood: neighborhood, Node: 2, Fence: 2}
	certificate.Sign(h.deployment.ID, signingKey)
	h.alterEnvelopeTo(1, func(envelope *rpc.Envelope) {
		envelope.Messages = buildSyncAndAppend(2, &rpc.Append{})
		envelope.Messages[0].GetSync().Certificate = certificate
	})
	receivers := map[uint32]bool{}
	h.alterEnvelope = func(_ uint32, envelope replica.Envelope) {
		for _, message := range envelope.Message.Messages {
			receivers[envelope.Node] = receivers[envelope.Node] || message.GetUplink() != nil
		}
	}
	h.nodes[1].HandleDatagram(meterAddress, h.buildReport(0, interval))
	if h.runSteps(); !receivers[2] {
		t.Errorf("the receivers of the report are %v, expected node 2", receivers)
	}
}

func TestUnknownNodeBecomesAPeerOnlyWithANewerCertificate(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	isPeerAfter := func(sender, certifiedNode uint32, configVersion uint64) bool {
		certificate := &rpc.ReplicaCertificate{
			Neighborhood: neighborhood, Node: certifiedNode, ConfigVersion: configVersion,
		}
		certificate.Sign(h.deployment.ID, signingKey)
		h.HandleEnvelope(sender, &rpc.Envelope{Incarnation: 1, Certificates: []*rpc.ReplicaCertificate{certificate}})
		return h.HasPeer(sender)
	}
	if isPeerAfter(9, 9, h.config.Version) || isPeerAfter(9, 8, h.config.Version+1) {
		t.Error("an obsolete certificate, or that of another node, is accepted")
	}
	if !isPeerAfter(9, 9, h.config.Version+1) {
		t.Error("a valid certificate is refused")
	}
}

func TestFollowerTakesNoAppendFromAnotherFollower(t *testing.T) {
	for _, fence := range []uint64{1, 2} {
		h := newHarness(t, meterCount, nil)
		h.HandleDatagram(meterAddress, h.buildReport(0, interval))
		h.advanceTime(time.Second)
		h.alterEnvelopeTo(1, func(envelope *rpc.Envelope) {
			envelope.Messages = buildSyncAndAppend(fence, &rpc.Append{SettledBefore: interval + 100})
		})
		if h.stores[1].ReportSize() == 0 {
			t.Errorf("fence %d: the follower has deleted an unsettled report", fence)
		}
	}
}

func TestOffsetsReplaceATableOfTheWrongSize(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	key := h.stores[0].Group(neighborhood).ListTableKeys()[0]
	for _, state := range h.stores {
		state.Group(neighborhood).DeleteTables(func(other store.TableKey) bool { return other == key })
	}
	h.mergeFollowerRecords(store.Record{TableKey: key, Value: []byte{1}})
	for slot := range meterCount {
		h.HandleDatagram(meterAddress, h.buildOffsets(slot))
	}
	h.respond = h.answerDatagram
	h.requireTimelyFreeze(meterCount, nil)
}

func TestLeaderMergesNoRecordOutsideItsRosters(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	key, value := store.TableKey{Kind: store.KindReport, Epoch: 1, Interval: interval}, make([]byte, h.sizes.Report)
	h.mergeFollowerRecords(
		store.Record{TableKey: store.TableKey{Kind: key.Kind, Epoch: 999, Interval: interval}, Value: value},
		store.Record{TableKey: store.TableKey{Kind: key.Kind, Epoch: 1, Interval: interval + 3}, Value: value},
		store.Record{TableKey: store.TableKey{Kind: key.Kind, Epoch: 1, Interval: interval + 1}, Value: []byte{1}},
		store.Record{TableKey: key, Slot: meterCount, Value: value},
	)
	if size := h.stores[0].ReportSize(); size > 0 {
		t.Errorf("the reports take %d bytes, expected 0", size)
	}
}

func TestLeaderMergesARejectedRecordOnceItHasItsRoster(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	key := store.TableKey{Kind: store.KindReport, Epoch: 2, Interval: interval + 1}
	h.mergeFollowerRecords(store.Record{TableKey: key, Value: make([]byte, h.sizes.Report)})
	h.addEpoch(interval + 1)
	h.advanceTime(time.Minute)
	if h.stores[0].Group(neighborhood).Table(key).Count() != 1 {
		t.Error("the leader lacks the follower's report")
	}
}

func TestFollowerDeletesSettledReportsAfterItsNextResponseFromTheCenter(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.HandleDatagram(meterAddress, h.buildReport(0, interval))
	h.advanceTime(time.Second)
	h.state = &rpc.GroupState{Revision: h.state.Revision + 1, SettledBefore: interval + 1}
	h.runUntil(func() bool { return h.stores[0].ReportSize() == 0 }, nil)
	if h.advanceTime(time.Second); h.stores[1].ReportSize() == 0 {
		t.Error("the follower has deleted the report before it can have the outcome's copy")
	}
	if h.advanceTime(time.Minute); h.stores[1].ReportSize() != 0 {
		t.Error("the follower keeps the settled report")
	}
}
