// Package leadership has explicit-state models of one mesh: fenced leadership, receipts, counts,
// the freeze and acks in one interval, and the takeovers in a partition. README.md states what they cover.
package leadership

import "math/bits"

const (
	maxReplicaCount = 5
	maxTermCount    = 4
)

// Model holds the bounds of a check.
type Model struct {
	// TermCount is the number of times that the center names a leader, at most 4.
	ReplicaCount, TermCount int
	// DiskLossCount of the restarts also erase the disk, or roll it back.
	RestartCount, DiskLossCount int
	AllowsRestore               bool
	// Weakening is empty for the rules as they are implemented.
	Weakening Weakening
}

// Weakening removes one rule of the protocol.
type Weakening string

// The weakenings.
const (
	KeepFenceForNewLeader  Weakening = "keep_fence_for_new_leader"
	FreezeUnderOldFence    Weakening = "freeze_under_old_fence"
	SyncUnderOldFence      Weakening = "sync_under_old_fence"
	AppendFromOldLeader    Weakening = "append_from_old_leader"
	KeepLeadingAfterSync   Weakening = "keep_leading_after_sync"
	ForgetFenceInRestart   Weakening = "forget_fence_in_restart"
	KeepFenceInRestore     Weakening = "keep_fence_in_restore"
	SealBeforeMerge        Weakening = "seal_before_merge"
	MergeOnlyMajority      Weakening = "merge_only_majority"
	FinalizeCount          Weakening = "finalize_count"
	ExpireByServerClock    Weakening = "expire_by_server_clock"
	AckProvisional         Weakening = "ack_provisional"
	ReceiptBeforeFsync     Weakening = "receipt_before_fsync"
	ReceiptFromMinority    Weakening = "receipt_from_minority"
	AckWithReceipt         Weakening = "ack_with_receipt"
	AckOwnProposal         Weakening = "ack_own_proposal"
	AckHeldAsWithheld      Weakening = "ack_held_as_withheld"
	AcceptSecondFreeze     Weakening = "accept_second_freeze"
	RestoreWithoutHold     Weakening = "restore_without_hold"
	FreezeOnlyWithMajority Weakening = "freeze_only_with_majority"
)

// Property is a statement of README.md.
type Property string

// The properties.
const (
	Finality         Property = "finality"
	TrueAcks         Property = "true_acks"
	DurableReceipts  Property = "durable_receipts"
	IncludedReceipts Property = "included_receipts"
	NoLostTotal      Property = "no_lost_total"
	Progress         Property = "progress"
)

// decision is what a proposal, the center or an ack says of the modelled report.
type decision uint8

const (
	undecided decision = iota
	included
	excluded
	// withheld is an expired interval.
	withheld
	// held is an interval under restore_hold.
	held
)

// bitSet is a set of replicas or of decisions.
type bitSet uint8

func (s bitSet) contains(element int) bool { return s&(1<<element) != 0 }

func (s bitSet) countElements() int { return bits.OnesCount8(uint8(s)) }

// replica is a fog node. All of it but isOnDisk is lost in a restart.
type replica struct {
	isInMemory, isOnDisk bool
	// fence is the highest that the replica has seen.
	fence uint8
	// followedTerm is 1 plus the index of the term whose Sync it last accepted or that it
	// leads, or 0.
	followedTerm uint8
}

// term is one leadership, with the messages to and from its leader.
type term struct {
	leader, fence uint8
	// isActive is false once the leader has restarted or resigned.
	isActive bool
	// replied have answered its Sync, and repliedWithReport sent the report.
	replied, repliedWithReport bitSet
	// merged are those whose replies have arrived. stored have accepted its Append since
	// their last restart, and confirmed have reported an fsync. Each may have the leader.
	merged, stored, confirmed bitSet

	// proposal stays in transit to the center, also after the leader has stopped.
	proposal decision
	// omitsReceipt means that committing proposal violates a property of receipts.
	omitsReceipt bool
}

type state struct {
	replicas [maxReplicaCount]replica
	terms    [maxTermCount]term

	// The center. The leaders of terms below firstValidTerm have stale incarnations.
	fence, firstValidTerm uint8
	decision              decision
	isProvisional         bool

	// isEvicted is true once the meter no longer keeps its report.
	isEvicted bool

	// History, which only the properties and the bounds read.
	isClosed, isReceipted, isRestored      bool
	committed, acked, damaged              bitSet
	hasOmittedReceipt                      bool
	termCount, restartCount, diskLossCount uint8
}

func (m Model) isMajority(replicas bitSet) bool { return 2*replicas.countElements() > m.ReplicaCount }

func (m Model) listAllReplicas() bitSet { return 1<<m.ReplicaCount - 1 }
