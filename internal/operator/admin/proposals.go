package admin

import (
	"fmt"

	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// maxListedChanges bounds the joins and removals in one row of ListWaitingChanges.
const maxListedChanges = 5

// ListWaitingChanges has a row for each neighborhood of queue.
func (c *Client) ListWaitingChanges(queue []*enrollmentpb.WaitingChange) *Table {
	table := &Table{columns: []string{"neighborhood", "changes"}}
	for _, waiting := range queue {
		table.addRow(waiting.Operations.NeighborhoodId, describeOperations(waiting.Operations))
	}
	return table
}

func describeOperations(operations *enrollmentpb.ProposedRoster) (texts []string) {
	if operations.Rotate {
		texts = append(texts, "rotation")
	}
	if operations.GetReactive() {
		texts = append(texts, "reactive energy")
	} else if operations.Reactive != nil {
		texts = append(texts, "no reactive energy")
	}
	for _, id := range operations.LeavingIds {
		texts = append(texts, "-"+id)
	}
	for _, meter := range operations.Joining {
		texts = append(texts, "+"+meter.Id)
	}
	if change := operations.Labels; change != nil && change.Kind == uint32(partition.None) {
		texts = append(texts, "no subtotals")
	}
	for _, label := range operations.GetLabels().GetLabels() {
		for _, id := range label.MeterIds {
			texts = append(texts, id+"="+label.Name)
		}
	}
	if len(texts) > maxListedChanges {
		return append(texts[:maxListedChanges], fmt.Sprintf("and %d more", len(texts)-maxListedChanges))
	}
	return texts
}
