package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/internal/operator/enrollment"
)

// queueFlag is the directory of the waiting changes, or "" for the default.
type queueFlag struct{ path *string }

func addQueueFlag(command *cobra.Command) queueFlag {
	return queueFlag{command.Flags().String("queue", os.Getenv("FOGSUM_QUEUE"),
		"`directory` of the waiting changes (default: $FOGSUM_QUEUE, or queue beside the configuration file)")}
}

func (f queueFlag) getPath(call operatorCall) string {
	return cmp.Or(*f.path, filepath.Join(filepath.Dir(call.configPath), enrollment.QueueName))
}

func (f queueFlag) lockQueue(call operatorCall) (io.Closer, error) {
	lock, err := enrollment.LockQueue(f.getPath(call))
	if err != nil {
		return nil, fmt.Errorf("the queue of waiting changes (--queue): %w", err)
	}
	return lock, nil
}

// lockedQueue has the changes that the center lacks. Close releases the lock.
type lockedQueue struct {
	enrollment.Queue
	io.Closer
}

func (f queueFlag) fetchQueue(call operatorCall) (*lockedQueue, error) {
	lock, err := f.lockQueue(call)
	if err != nil {
		return nil, err
	}
	queue, err := enrollment.ReadQueue(f.getPath(call))
	if err == nil {
		queue, err = enrollment.RefreshQueue(call.Context(), call.client, queue)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &lockedQueue{queue, lock}, nil
}

func newRosterQueueCommand() *cobra.Command {
	command := &cobra.Command{Use: "queue", Short: "List the changes that are not applied yet", Args: cobra.NoArgs}
	flag := addQueueFlag(command)
	return addListing(command, func(call operatorCall) (listing, error) {
		queue, err := flag.fetchQueue(call)
		if err != nil {
			return nil, err
		}
		return call.client.ListWaitingChanges(queue.Queue), queue.Close()
	})
}

func newRosterWithdrawCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "withdraw NEIGHBORHOOD...",
		Short: "Remove the waiting changes of neighborhoods, and the other sides of their moves, from the queue",
		Args:  cobra.MinimumNArgs(1),
	}
	flag := addQueueFlag(command)
	return addOperatorFlags(command, func(call operatorCall) error {
		queue, err := flag.fetchQueue(call)
		if err != nil {
			return err
		}
		defer queue.Close()
		topology, err := call.client.FetchTopology(call.Context())
		if err != nil {
			return err
		}
		remaining, err := queue.Withdraw(topology.ResolveNames(call.arguments))
		if err != nil {
			return err
		}
		return call.confirmf(remaining.WriteFile(flag.getPath(call)), "Neighborhoods whose changes are withdrawn: %d. "+
			"Delete the proposals that have them. This does not undo a change that is signed.",
			len(queue.Queue)-len(remaining))
	})
}
