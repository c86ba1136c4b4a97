package api

import (
	"context"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/segment/summary"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Store is one center node's copy of the ledger. Every method is safe for
// concurrent use, and only Barrier and RecordRead communicate with other nodes.
//
// Queries must not delay publication, so no method may hold a lock that the
// ledger's writer needs while it reads the disk.
type Store interface {
	// Barrier returns nil once this copy contains every write that was committed
	// before the call. The API calls it before it reports anything as absent.
	Barrier(ctx context.Context) error
	// RecordRead returns nil once the audit log has record, or an earlier one with its key in this hour.
	RecordRead(ctx context.Context, record *rpc.AuditRecord) error
	// IsClockSynchronized reports whether a majority of the nodes has confirmed this node's time.
	IsClockSynchronized() bool
	// YieldToPublication blocks while this node is in a burst of publication, for
	// less than 3 s. The API calls it before each step of a query.
	YieldToPublication(ctx context.Context)

	// ListNeighborhoods returns the neighborhoods in ascending order of Number.
	// The caller does not modify the slice, so a Store may return a cached one. A change needs a new slice.
	ListNeighborhoods() []Neighborhood
	// GetFeeders returns the names and ratings of the feeders.
	GetFeeders() site.Feeders
	// ListFeatures returns client.Info.Features.
	ListFeatures() []string
	// ScanOutcomes calls visit, in any order, for each stored outcome of
	// neighborhoods (ascending numbers) with from <= Interval < to. It may repeat one. visit neither
	// blocks nor retains its argument. A scan covers about 20,000 outcomes at
	// most: many neighborhoods for a few intervals, or the reverse.
	ScanOutcomes(neighborhoods []uint32, from, to uint32, visit func(*outcome.Outcome)) error
	// CheckHistory fails with ErrHistoryUnavailable if the node is known to lack outcomes with from <= Interval < to,
	// or with withLists their rosters. isDamaged means that a read of them may still fail in that way.
	CheckHistory(from, to uint32, withLists bool) (isDamaged bool, err error)
	// ListSummaries returns summaries that have an interval from <= t < to, in ascending order of interval. Two of
	// them have either the same intervals and no cell in common, or no interval in common.
	ListSummaries(from, to uint32) ([]summary.Part, error)
	// DescribePending returns the pending reason and the enrolled count of an
	// interval that had no outcome a moment ago.
	DescribePending(neighborhood, interval uint32) (reason outcome.Reason, enrolledCount uint32, err error)
	// ReadProvisional returns the provisional total of an interval, or nil.
	ReadProvisional(neighborhood, interval uint32) (*outcome.Outcome, error)
	// ListIncluded returns the meter IDs with which a published outcome was signed.
	ListIncluded(neighborhood, interval uint32) ([]string, error)
	// ListMissing returns the IDs of the enrolled meters that did not report for an
	// outcome or a provisional total, or nil if they are unknown.
	ListMissing(neighborhood, interval uint32) ([]string, error)

	// FindHeldRange returns the intervals for which an import after a restore can still change a site.
	FindHeldRange() (from, to uint32)

	// GetFeedHead returns the position of the last stored outcome.
	GetFeedHead() FeedHead
	// ReadFeed returns up to limit outcomes, whose sequence numbers are after+1,
	// after+2 and so on. Sequence numbers follow the commit order from 1, without
	// gaps, and are equal on all nodes. An outcome that the retention has deleted is Pending.
	ReadFeed(after uint64, limit int) ([]outcome.Outcome, error)
	// WaitForFeed returns nil once GetFeedHead().Sequence exceeds after, or the
	// error of ctx.
	WaitForFeed(ctx context.Context, after uint64) error

	// FindToken returns the token whose hash (see HashToken) is given, or nil.
	FindToken(hash []byte) *rpc.Token
	// ListFogNodes returns the fog nodes in ascending order.
	ListFogNodes() []*rpc.FogNodeStatus
	// CountOverdue returns the number of a neighborhood's intervals that are pending
	// past their deadline, and the oldest of them.
	CountOverdue(neighborhood uint32) (count, oldestInterval uint32)
	// CountProvisional is CountOverdue for the totals that are withheld provisionally.
	CountProvisional(neighborhood uint32) (count, oldestInterval uint32)
	// GetStatus returns the status, with up to findingLimit findings of each kind.
	GetStatus(findingLimit uint32) (*rpc.GetStatusResponse, error)
	// GetRemedy returns what an operator can do about reason, or "".
	GetRemedy(reason outcome.Reason) string
	// ListCollectors returns the collectors that have a recent measurement, by mesh.
	ListCollectors() []*rpc.CollectorStatus
	// FindMeter returns the state and history of a meter, or nil if it was never enrolled.
	FindMeter(ctx context.Context, meterID string) (*rpc.FindMeterResponse, error)
	// GetDeadline returns that of a neighborhood's mesh.
	GetDeadline(neighborhood uint32) time.Duration
	// ReadThresholds returns the current timing of a neighborhood's mesh, and the limits
	// of its rosters for at least the intervals from firstInterval on.
	ReadThresholds(neighborhood, firstInterval uint32) (deployment.Timing, []roster.DatedLimits, error)
}

// Neighborhood is an entry of the directory.
type Neighborhood struct {
	Number uint32
	ID     string
	Sites  site.History
	// FirstInterval is that of the first roster, or zero if there is no roster.
	FirstInterval uint32
	// ClosingInterval is the interval after the last, or zero if no closure is scheduled.
	ClosingInterval uint32
	// Closures lists the earlier closures, which a later epoch has ended, in ascending order.
	Closures []Closure
	// Replicas lists the neighborhood's fog nodes.
	Replicas []uint32
}

// Closure has the intervals From <= t < Until, in which a neighborhood has no rows.
type Closure struct{ From, Until uint32 }

// closesAt reports whether a closure begins with interval.
func (n *Neighborhood) closesAt(interval uint32) bool {
	return interval == n.ClosingInterval ||
		slices.ContainsFunc(n.Closures, func(closure Closure) bool { return closure.From == interval })
}

// FeedHead is the end of the feed of outcomes.
type FeedHead struct {
	// History is equal on all nodes, and changes when the center is restored from
	// a backup, because a restored ledger reuses sequence numbers.
	History uint64
	// Sequence is the number of stored outcomes.
	Sequence uint64
	// LatestInterval is the highest interval that has an outcome.
	LatestInterval uint32
	Retention      Retention
}
