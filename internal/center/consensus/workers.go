package consensus

import (
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"fogsum.example/fogsum/internal/center/consensus/core"
)

// GetBusyTimes returns the time that the log writer and the applier have worked. Each is one goroutine.
func (n *Node) GetBusyTimes() (writeTime, applyTime time.Duration) {
	return time.Duration(n.writes.busyTime.Load()), time.Duration(n.applies.busyTime.Load())
}

// reportStateSize keeps the core informed, which retains more of the log where a snapshot is costly.
func (n *Node) reportStateSize(ctx context.Context) error {
	const period = 10 * time.Second
	for ticks := time.Tick(period); ; {
		select {
		case <-ctx.Done():
			return ErrStopped
		case <-ticks:
		}
		size, err := n.database.estimateStateSize()
		if err != nil {
			return err
		}
		n.enqueueEvent(func() { n.loop.core.SetStateSize(size) })
	}
}

// runLogWriter commits all writes that queue up during one fsync with the next.
func (n *Node) runLogWriter(ctx context.Context) error {
	return n.writes.consume(ctx, func(writes []core.Write) error {
		for len(writes) > 0 {
			if writes[0].Snapshot != nil {
				if err := n.installSnapshot(writes[0]); err != nil {
					return err
				}
			}
			count := 1
			for count < len(writes) && writes[count].Snapshot == nil {
				count++
			}
			if err := n.writer.commitWrites(writes[:count]); err != nil {
				return fmt.Errorf("write the log: %w", err)
			}
			n.enqueueEvent(func() {
				for range count {
					n.loop.core.CompleteWrite()
				}
			})
			writes = writes[count:]
		}
		return nil
	})
}

// installSnapshot blocks the log writer while the applier, after its earlier
// batches, replaces the log and the state machine.
func (n *Node) installSnapshot(write core.Write) error {
	checkpoint, installed := write.Snapshot.Checkpoint, make(chan struct{})
	n.applies.push(func() error {
		if err := n.awaitCommits(); err != nil {
			return err
		}
		if err := write.Snapshot.Data.(*stagedTables).install(checkpoint, write.HardState); err != nil {
			return fmt.Errorf("install snapshot %d: %w", checkpoint.Index, err)
		}
		if err := n.machine.Reload(n.Reader()); err != nil {
			return fmt.Errorf("load snapshot %d: %w", checkpoint.Index, err)
		}
		n.machine.PrepareCommit(checkpoint.Index)()
		n.logger.Info("installed a snapshot", "index", checkpoint.Index)
		close(installed)
		return nil
	})
	select {
	case <-installed:
		n.writer.compactedIndex, n.writer.lastIndex = checkpoint.Index, checkpoint.Index
		return nil
	case <-n.stopped:
		return ErrStopped
	}
}

func runJobs(ctx context.Context, jobs *queue[func() error]) error {
	return jobs.consume(ctx, func(queued []func() error) error {
		for index, job := range queued {
			if err := job(); err != nil {
				return err
			}
			queued[index] = nil // It holds a batch.
		}
		return nil
	})
}

func (n *Node) runApplier(ctx context.Context) error { return runJobs(ctx, n.applies) }

func (n *Node) runCommitter(ctx context.Context) error { return runJobs(ctx, n.commits) }

// awaitCommits blocks the applier until the writes of its earlier batches are readable.
func (n *Node) awaitCommits() error {
	done := make(chan struct{})
	n.commits.push(func() error {
		close(done)
		return nil
	})
	select {
	case <-done:
		return nil
	case <-n.stopped:
		return ErrStopped
	}
}

// applyBatch applies batch in one transaction, and leaves its commit to the committer. requests[i] is the local
// proposal of batch.Commands[i], or nil.
func (n *Node) applyBatch(batch core.Batch, requests []*request) error {
	var results []any
	commit, err := n.database.prepareUpdate(batch.Checkpoint, n.awaitCommits, func(tx Transaction) (err error) {
		results, err = ApplyCommands(n.machine, tx, batch.Commands)
		return err
	})
	if err != nil {
		return err
	}
	publish := n.machine.PrepareCommit(batch.Checkpoint.Index)
	n.commits.push(func() error {
		if err := commit(pebble.NoSync); err != nil {
			return err
		}
		publish()
		n.enqueueEvent(n.loop.core.CompleteBatch)
		for i, r := range requests {
			if r != nil {
				r.resolve(results[i], batch.Commands[i].Err)
			}
		}
		return nil
	})
	return nil
}

// ApplyCommands passes commands, other than membership changes, to machine, and
// returns one result for each.
func ApplyCommands(machine StateMachine, tx Transaction, commands []core.Command) (results []any, err error) {
	results = make([]any, len(commands))
	for i, command := range commands {
		if command.Data == nil {
			continue
		}
		if results[i], err = machine.Apply(tx, command.Index, command.Data); err != nil {
			return nil, fmt.Errorf("apply log entry %d: %w", command.Index, err)
		}
	}
	return results, nil
}
