package center

// The nodes that a restore has left out can elect a leader, and their disks cannot tell that from a cold start. So
// after each start or long outage of the center, the API waits for evidence that this center is the one in service.
// Totals do not wait. See journal/bugs/restore/old-majority-returns.md.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"fogsum.example/fogsum/internal/center/clock"
	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/ledger"
)

const (
	startGatePeriod = time.Second
	// startGatePollPeriod is that of a request which waits for the gate.
	startGatePollPeriod = 50 * time.Millisecond
)

var errUnconfirmed = errors.New("a restore may have superseded this center: since its last outage, neither an " +
	"archive nor most fog nodes have reached it; start either, or erase this node's disk if the center was restored")

// startEvidence is what a node that is current knows at one time.
type startEvidence struct {
	// fogCount is the number of fog nodes that have ever registered. contactCount of them have recently used this
	// center, and claimCount of the others have stated a later history.
	fogCount, contactCount, claimCount int
	hasArchiveReport                   bool
	// isExempt means that no fog node is expected yet. Without an archive, it also suffices that every address at
	// which the fog nodes look for a restored center has a node of this one.
	isExempt bool
}

// startGate is safe for concurrent use.
type startGate struct {
	mutex sync.Mutex
	// currentAt is the last time at which the node was current. An outage resets isConfirmed and isExempt.
	currentAt             time.Time
	isConfirmed, isExempt bool
	isOpen                bool
	// peerHistories is indexed by center node, and claimedHistories by fog node.
	peerHistories, claimedHistories sync.Map
}

// update returns whether the gate is open. A minority of the fog nodes can neither open it, nor close it once it is
// confirmed.
func (g *startGate) update(evidence startEvidence, now time.Time, outageTimeout time.Duration) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if now.Sub(g.currentAt) > outageTimeout {
		g.isConfirmed, g.isExempt = false, false
	}
	g.currentAt, g.isExempt = now, g.isExempt || evidence.isExempt
	g.isConfirmed = evidence.hasArchiveReport || 2*evidence.contactCount > evidence.fogCount ||
		g.isConfirmed && 2*evidence.claimCount <= evidence.fogCount
	g.isOpen = g.isConfirmed || g.isExempt && evidence.claimCount == 0
	return g.isOpen
}

// isKnownOpen returns the result of the last update, unless that precedes an outage.
func (g *startGate) isKnownOpen(now time.Time, outageTimeout time.Duration) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isOpen && now.Sub(g.currentAt) <= outageTimeout
}

// recordClaim follows the refusal of a fog node that has stated a later history.
func (g *startGate) recordClaim(fogNode uint32, history uint64) {
	if _, isRepeated := g.claimedHistories.Swap(fogNode, history); !isRepeated {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.isOpen = false // The next request causes an update.
	}
}

// peerHistory is the history that a center node has stated at a time.
type peerHistory struct {
	history uint64
	time    time.Time
}

func (n *node) getContactTimeout() time.Duration {
	return clock.GetContactTimeout(n.config.Deployment.Timing.Interval)
}

func (n *node) collectStartEvidence(members []consensus.Member) (evidence startEvidence) {
	state, timeout := n.getState(), n.getContactTimeout()
	for fogNode, record := range state.FogNodes() {
		if record.RegisteredUnixMs == 0 {
			continue
		}
		evidence.fogCount++
		if age, found := n.clock.GetContactAge(fogNode); found && age <= timeout {
			evidence.contactCount++
		} else if claimed, found := n.startGate.claimedHistories.Load(fogNode); found &&
			claimed.(uint64) > state.Metadata.History {
			evidence.claimCount++
		}
	}
	evidence.hasArchiveReport = n.archive.hasRecentReport()
	isAbsent := func(member consensus.Member) bool {
		stated, found := n.startGate.peerHistories.Load(member.Node)
		return member.Node != n.config.Node && (!found || time.Since(stated.(peerHistory).time) > timeout ||
			stated.(peerHistory).history != state.Metadata.History)
	}
	recovery := state.Metadata.Recovery
	evidence.isExempt = evidence.fogCount == 0 || recovery.GetIsDrill() ||
		state.GetRestorePhase(n.now()) != ledger.PhaseServing ||
		!recovery.GetHasArchive() && len(recovery.GetStandbyAddresses()) == 0 && !slices.ContainsFunc(members, isAbsent)
	return evidence
}

// updateStartGate returns whether the gate is open.
func (n *node) updateStartGate() bool {
	raftStatus := n.raft.Status()
	return n.isCurrent(raftStatus) &&
		n.startGate.update(n.collectStartEvidence(raftStatus.Members), time.Now(), n.getContactTimeout())
}

// gatedStore is the api.Store of a node.
type gatedStore struct{ *apiStore }

// Barrier returns errUnconfirmed if ctx is done before the gate opens.
func (s gatedStore) Barrier(ctx context.Context) error {
	if err := s.apiStore.Barrier(ctx); err != nil {
		return err
	}
	for !s.startGate.isKnownOpen(time.Now(), s.getContactTimeout()) && !s.updateStartGate() {
		select {
		case <-ctx.Done():
			return cmp.Or(s.checkCurrent(), errUnconfirmed)
		case <-time.After(startGatePollPeriod):
		}
	}
	return nil
}
