package consensus

import (
	"context"
	"errors"
	"fmt"
	"time"

	"fogsum.example/fogsum/internal/center/consensus/core"
	"fogsum.example/fogsum/internal/platform/transport"
)

// MaxCommandSize bounds a proposal, so that it fits in one gRPC message with
// the smaller entries that may precede it.
const MaxCommandSize = transport.MaxMessageSize - 4*core.MaxMessageBytes

const (
	maxQueuedProposals      = 32768
	maxPendingProposalBytes = 96 << 20
	// proposalOverheadBytes is charged for each proposal in addition to its command.
	proposalOverheadBytes = 512
	// requestTimeout ends the wait for a request that was lost without a trace.
	requestTimeout = 30 * time.Second
)

// The errors of Propose and ReadBarrier. The first three are documented in core.
var (
	ErrNoLeader       = core.ErrNoLeader
	ErrOverloaded     = core.ErrOverloaded
	ErrOutcomeUnknown = core.ErrOutcomeUnknown
	ErrTooLarge       = errors.New("the command is too large")
)

// IsUnavailable reports whether a request that failed with err may succeed
// later, or on another node.
func IsUnavailable(err error) bool {
	return errors.Is(err, ErrNoLeader) || errors.Is(err, ErrOverloaded) || errors.Is(err, ErrOutcomeUnknown) ||
		errors.Is(err, ErrStopped) || errors.Is(err, errStaleChange) || errors.Is(err, errNotRemainingVoter)
}

// request is a proposal or a read barrier. It is resolved at most once.
type request struct {
	command []byte
	// id and started are set by the event loop.
	id      uint64
	started time.Time
	// release may be nil.
	release func()
	done    chan struct{}
	result  any
	err     error
}

func newRequest(command []byte) *request {
	return &request{command: command, done: make(chan struct{})}
}

func (r *request) resolve(result any, err error) {
	if r.release != nil {
		r.release()
	}
	r.result, r.err = result, err
	close(r.done)
}

func (n *Node) awaitRequest(ctx context.Context, r *request) (any, error) {
	select {
	case <-r.done:
		return r.result, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-n.stopped:
		return nil, ErrStopped
	}
}

// Propose commits command, and returns the result of this node's Apply once its
// writes are readable. It works on any node. The caller must not modify command
// afterwards. After ErrOutcomeUnknown, ErrStopped or the end of ctx, the command
// may still be committed; after any other error it is not.
func (n *Node) Propose(ctx context.Context, command []byte) (result any, err error) {
	if len(command) > MaxCommandSize {
		return nil, fmt.Errorf("%w: %d bytes, and the limit is %d", ErrTooLarge, len(command), MaxCommandSize)
	}
	size := int64(len(command) + proposalOverheadBytes)
	if !n.proposalBytes.TryAcquire(size) {
		return nil, ErrOverloaded
	}
	r := newRequest(command)
	// The bytes stay charged after a caller has left, until the proposal is resolved.
	r.release = func() { n.proposalBytes.Release(size) }
	select {
	case n.proposals <- r:
	default:
		r.resolve(nil, ErrOverloaded)
	}
	return n.awaitRequest(ctx, r)
}

// ReadBarrier returns once Reader reflects every command that was committed
// before the call. Concurrent calls share one round trip to a quorum.
func (n *Node) ReadBarrier(ctx context.Context) error {
	r := n.nextBarrier.Load()
	for r == nil {
		r = newRequest(nil)
		if n.nextBarrier.CompareAndSwap(nil, r) {
			n.enqueueEvent(n.loop.startBarrier)
		} else {
			r = n.nextBarrier.Load()
		}
	}
	_, err := n.awaitRequest(ctx, r)
	return err
}
