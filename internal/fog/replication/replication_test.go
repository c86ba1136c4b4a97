package replication_test

import (
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/replication"
	"fogsum.example/fogsum/internal/fog/store"
)

const incarnation = 1

var reportKey = store.TableKey{Kind: store.KindReport, Epoch: 1, Interval: 100}

type replica struct {
	*replication.Group
	log *replication.Log
	// peers is indexed by node, and has nil for the replica itself.
	peers [3]*peer.Peer
}

// cluster is three replicas whose envelopes and fsyncs happen only when a test says so.
type cluster struct {
	*testing.T
	replicas [3]*replica
}

// newCluster returns a cluster that node 0 leads under fence 1.
func newCluster(t *testing.T) *cluster {
	c := &cluster{T: t}
	for node := range uint32(3) {
		r := &replica{log: replication.NewLog(node, store.NewState())}
		r.Group, c.replicas[node] = r.log.NewGroup(7), r
		for other := range uint32(3) {
			if other != node {
				r.peers[other] = peer.New(other, 0, time.Second)
			}
		}
	}
	c.exchange(0, 1, 2)
	c.lead(0, 1)
	c.exchange(0, 1, 2)
	return c
}

func (c *cluster) lead(node uint32, fence uint64) {
	r := c.replicas[node]
	r.Lead(fence, slices.DeleteFunc(slices.Clone(r.peers[:]), func(p *peer.Peer) bool { return p == nil }))
}

// send makes the next envelope from sender to receiver, and returns the function that delivers it.
func (c *cluster) send(sender, receiver uint32) (deliver func()) {
	from, to := c.replicas[sender], c.replicas[receiver]
	from.SyncFollowers(0)
	from.log.Flush()
	envelope := from.peers[receiver].TakeEnvelope(0, incarnation, time.Second)
	if envelope.DurableBatch = from.log.GetDurableBatch(receiver); !from.peers[receiver].HasMessages() {
		envelope.Batch = from.log.GetBatch()
	}
	return func() {
		messages, _ := to.peers[sender].Receive(0, incarnation, envelope)
		for _, message := range messages {
			schemetest.Must(0, to.HandleMessage(0, to.peers[sender], message))
		}
		to.log.MarkStored(sender, incarnation, envelope.Batch)
	}
}

// exchange delivers envelopes among nodes until any sync has finished.
func (c *cluster) exchange(nodes ...uint32) {
	for range 8 {
		for _, sender := range nodes {
			for _, receiver := range nodes {
				if sender != receiver {
					c.send(sender, receiver)()
				}
			}
		}
	}
}

func (c *cluster) syncDisks(nodes ...uint32) {
	for _, node := range nodes {
		log := c.replicas[node].log
		if log.ScheduleWrite(0); log.TakeWrite(0, false) != nil {
			log.HandleSynced()
		}
	}
}

// putReport returns the batch of the report.
func (c *cluster) putReport(node uint32, slot int) uint64 {
	schemetest.Must(c.replicas[node].Put(store.Record{TableKey: reportKey, Slot: slot, Value: make([]byte, 848)}))
	return c.replicas[node].log.GetBatch() + 1
}

func (c *cluster) requireDurable(batch uint64, expected bool) {
	c.Helper()
	if actual := c.replicas[0].IsDurable(batch); actual != expected {
		c.Fatalf("IsDurable is %t, expected %t", actual, expected)
	}
}

func (c *cluster) requireReportCount(node uint32, expected int) {
	c.Helper()
	if actual := c.replicas[node].Records.Table(reportKey).Count(); actual != expected {
		c.Fatalf("node %d has %d reports, expected %d", node, actual, expected)
	}
}

func TestAnyTwoDisksMakeAReportDurable(t *testing.T) {
	for first := range uint32(3) {
		c := newCluster(t)
		batch := c.putReport(0, 5)
		c.exchange(0, 1, 2)
		c.syncDisks(first)
		c.exchange(0, 1, 2)
		c.requireDurable(batch, false)
		c.syncDisks((first + 1) % 3)
		c.exchange(0, 1, 2)
		c.requireDurable(batch, true)
	}
}

func TestLostEnvelopeIsNotConfirmedByALaterOne(t *testing.T) {
	c := newCluster(t)
	batch := c.putReport(0, 5)
	c.send(0, 1)
	c.syncDisks(0)
	c.send(0, 1)()
	c.send(1, 0)()
	c.requireReportCount(1, 0)
	c.requireDurable(batch, false)

	c.exchange(0, 1)
	c.syncDisks(1)
	c.exchange(0, 1)
	c.requireReportCount(1, 1)
	c.requireDurable(batch, true)
}

func TestReplacedLeaderCannotMakeAReportDurable(t *testing.T) {
	c := newCluster(t)
	c.lead(1, 2)
	if c.exchange(1, 2); !c.replicas[1].HasMergedMajority() {
		t.Fatal("the new leader has not merged a majority")
	}
	batch := c.putReport(0, 5)
	for range 2 {
		c.exchange(0, 2)
		c.syncDisks(0, 2)
	}
	c.requireDurable(batch, false)
}

func TestNewLeaderMergesMoreThanOneMessageHolds(t *testing.T) {
	const reportCount = 3000
	c := newCluster(t)
	for slot := range reportCount {
		c.putReport(0, slot)
	}
	c.exchange(0, 2)
	c.lead(1, 2)
	c.send(1, 2)()
	if c.send(2, 1)(); c.replicas[1].HasMergedMajority() || c.replicas[1].GetMergeTime() == 0 {
		t.Fatal("a truncated reply counts as a merge")
	}
	c.exchange(1, 2)
	c.requireReportCount(1, reportCount)
}

func TestFollowersLearnOfSettledReports(t *testing.T) {
	c := newCluster(t)
	c.putReport(0, 5)
	c.exchange(0, 1)
	c.requireReportCount(1, 1)
	c.replicas[0].SetSettledBefore(reportKey.Interval + 1)
	c.exchange(0, 1)
	c.requireReportCount(1, 1)
	c.replicas[1].SetSettledBefore(c.replicas[1].GetAnnouncedBefore())
	c.requireReportCount(1, 0)
}

func TestSyncEndsAlthoughTheLeaderDeletesWhatItReceives(t *testing.T) {
	const reportCount = 4000
	c := newCluster(t)
	for slot := range reportCount {
		c.putReport(0, slot)
	}
	c.exchange(0, 2)
	c.lead(1, 2)
	for range 8 {
		c.send(1, 2)()
		c.send(2, 1)()
		c.replicas[1].Records.DeleteTables(func(store.TableKey) bool { return true })
	}
	if !c.replicas[1].HasMergedMajority() {
		t.Fatal("the sync of 4 chunks of settled reports has not ended after 8 round trips")
	}
}

func TestLeaderAwaitsASlowReplyButNoRefusedOne(t *testing.T) {
	c := newCluster(t)
	c.replicas[1].peers[0].Disconnect()
	c.lead(1, 2)
	if c.send(1, 2)(); c.replicas[1].GetMergeTime() < 10*time.Minute {
		t.Errorf("the merge time is %s before the reply, expected at least 10m", c.replicas[1].GetMergeTime())
	}
	c.send(2, 1)()
	c.replicas[2].RaiseFence(9)
	c.lead(1, 3)
	if c.exchange(1, 2); c.replicas[1].GetMergeTime() != 4*time.Second || c.replicas[1].HasMergedMajority() {
		t.Errorf("the merge time is %s after a refusal, expected 4s and no merge", c.replicas[1].GetMergeTime())
	}
}
