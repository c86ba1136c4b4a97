// Package gate is an explicit-state model of Raft with the center's restart gate
// (internal/center/consensus/core/gate.go). It checks that no term has two
// leaders and that every leader holds all earlier committed entries, while up to
// (n-1)/2 of n voters at a time restart with a rolled-back or empty disk.
//
// Abstractions:
//   - Each leader appends one entry, so a log is a set of terms.
//   - A request and its reply are one step. Replies accumulate, and acting on
//     them is a later step, so a reply can outlive the disk that made it.
//   - At any time, a node may receive any past leader's append, or learn any term
//     that has existed. That covers delayed messages and the leveling round.
//   - A pre-vote for term T+1 succeeds if a majority has ever held term T.
//   - Two rounds with equal sessions are one round during which nobody restarts
//     before replying.
//   - One voter is added or removed, and a later entry confirms the voters. As in
//     the library, a change takes effect on a node when that node applies it.
//   - A round guesses its membership and its absent voter at its start, and cannot
//     complete if a reply contradicts the guess.
//
// Longer sequences of changes, snapshots and liveness are left to the randomized
// tests of the real code in package memnode.
package gate

import "math/bits"

const (
	maxNodeCount = 6
	termLimit    = 8
)

// Weakening is a set of rules to omit.
type Weakening uint

// Each weakening has a counterexample.
const (
	// NoGate is the plain library.
	NoGate Weakening = 1 << iota
	// NoFence takes the floor from peers without raising their terms.
	NoFence
	// NoPreVoteTerm grants a pre-vote without persisting the candidate's term.
	NoPreVoteTerm
	// VoteInFenceTerm lets a restarted node vote in its fence term.
	VoteInFenceTerm
	// NoFloor fences, but then votes for any log that is as good as its own.
	NoFloor
	// CountGatedPeers counts gated peers toward a majority of replies.
	CountGatedPeers
	// NoSessions accepts a round of all voters although one restarted during it.
	NoSessions
	// OmitOfOddCount completes a round without one of an odd number of voters.
	OmitOfOddCount
	// NoConfirmation omits a voter of a membership under which nothing has committed.
	NoConfirmation
	// NoPendingCheck omits a voter although a log holds a later membership change.
	NoPendingCheck
)

// Model is one bounded configuration.
type Model struct {
	NodeCount int
	// MaxTerm is below termLimit.
	MaxTerm     uint8
	MaxRestarts uint8
	// MaxCampaigns bounds the number of candidacies.
	MaxCampaigns uint8
	Weakening    Weakening
	Change       Change
}

// bitSet holds node numbers or terms.
type bitSet uint8

func (s bitSet) contains(i int) bool { return s&(1<<i) != 0 }
func (s bitSet) countBits() int      { return bits.OnesCount8(uint8(s)) }

// findLastTerm returns the term of a log's last entry, or zero.
func (s bitSet) findLastTerm() uint8 { return uint8(bits.Len8(uint8(s >> 1))) }

type role uint8

const (
	follower role = iota
	candidate
	leader
)

type phase uint8

const (
	open phase = iota
	catchUp
	fence
	observe
)

type node struct {
	term uint8
	// peakTerm is a history variable: the highest term that the node ever held.
	peakTerm uint8
	voted    bool
	log      bitSet
	// applied counts the membership changes that the node has applied.
	applied stage
	role    role
	// replies are a candidate's votes, a leader's acknowledgments, or the peers
	// that have answered the gate's current round.
	replies bitSet

	phase phase
	// rolledBack is true from a restart that lost data until the gate opens.
	rolledBack       bool
	fenceTerm, floor uint8
	// highestReply is the round's highest term, or in a fenced round, last log term.
	highestReply uint8
	// pollsAll means that the round needs every voter, and accepts gated ones.
	pollsAll bool
	// omitsVoter means that replies includes one absent voter or, without pollsAll, that the node counts itself.
	omitsVoter bool
	// roundStage is the membership with which the round completes.
	roundStage stage
}

type state struct {
	nodes [maxNodeCount]node
	// leaderLogs and committed are history variables, indexed by term. A log
	// that holds a committed entry also holds the entries committed with it.
	leaderLogs [termLimit]bitSet
	committed  bitSet
	// changes are the terms whose entry is a membership change.
	changes                     bitSet
	hasTwoLeaders               bool
	restartCount, campaignCount uint8
}

// The properties that Check verifies.
const (
	ElectionSafety     = "at most one leader in each term"
	LeaderCompleteness = "a leader holds every entry committed in an earlier term"
)

func (s *state) findViolation() string {
	if s.hasTwoLeaders {
		return ElectionSafety
	}
	for term, log := range s.leaderLogs {
		if log != 0 && s.committed&(1<<term-1)&^log != 0 {
			return LeaderCompleteness
		}
	}
	return ""
}

func (n *node) raiseTerm(term uint8) {
	if term <= n.term {
		return
	}
	n.term, n.peakTerm, n.voted = term, max(n.peakTerm, term), false
	if n.role != follower {
		n.role, n.replies = follower, 0
	}
}

func (n *node) resetRound() {
	n.replies, n.highestReply, n.pollsAll, n.omitsVoter, n.roundStage = 0, 0, false, false, initial
}
