package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// queueOpener opens the queue of outstanding proposals, given the center's rosters.
type queueOpener func(operatorCall, []*roster.Roster) (*enrollment.Queue, error)

func addQueueFlag(command *cobra.Command) queueOpener {
	path := command.Flags().String("queue", os.Getenv("FOGSUM_QUEUE"),
		"`directory` of the outstanding proposals (default: $FOGSUM_QUEUE, or queue beside the configuration file)")
	return func(call operatorCall, rosters []*roster.Roster) (*enrollment.Queue, error) {
		defaultPath := filepath.Join(filepath.Dir(call.configPath), "queue")
		queue, err := enrollment.OpenQueue(cmp.Or(*path, defaultPath), rosters)
		if err != nil {
			return nil, fmt.Errorf("the queue of outstanding proposals (--queue): %w", err)
		}
		return queue, nil
	}
}

func (open queueOpener) fetchQueue(call operatorCall) (*enrollment.Queue, error) {
	rosters, err := call.client.FetchSchedules(call.Context(), nil)
	if err != nil {
		return nil, err
	}
	return open(call, rosters)
}

func newRosterQueueCommand() *cobra.Command {
	command := &cobra.Command{Use: "queue", Short: "List the proposals that are not applied yet", Args: cobra.NoArgs}
	opener := addQueueFlag(command)
	return addListing(command, func(call operatorCall) (listing, error) {
		queue, err := opener.fetchQueue(call)
		if err != nil {
			return nil, err
		}
		return call.client.ListProposals(queue.IDs, queue.Proposals), queue.Close()
	})
}

func newRosterWithdrawCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "withdraw PROPOSAL_ID", Short: "Remove from the queue a proposal that will not be signed",
		Args: cobra.ExactArgs(1),
	}
	opener := addQueueFlag(command)
	return addOperatorFlags(command, func(call operatorCall) error {
		queue, err := opener.fetchQueue(call)
		if err != nil {
			return err
		}
		defer queue.Close()
		return call.confirmf(queue.WithdrawProposal(call.arguments[0]),
			"Withdrew the proposal. Delete its file, and tell the authority if it has a copy.")
	})
}
