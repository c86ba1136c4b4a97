package admin

import (
	"fmt"

	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// maxListedChanges bounds the joins and removals in one row of ListProposals.
const maxListedChanges = 5

// ListProposals has a row for each roster of proposals, which have the same indexes as ids.
func (c *Client) ListProposals(ids []string, proposals []*enrollmentpb.RosterProposal) *Table {
	table := &Table{columns: []string{"proposal", "planned", "from", "neighborhood", "changes"}}
	for index, proposal := range proposals {
		for _, proposed := range proposal.Rosters {
			first, _ := proposal.GetPeriod(proposed)
			table.addRow(ids[index], c.makeIntervalCell(proposal.PlannedInterval), c.makeIntervalCell(first),
				proposed.NeighborhoodId, describeChanges(proposed))
		}
	}
	return table
}

func describeChanges(proposed *enrollmentpb.ProposedRoster) (texts []string) {
	for _, step := range proposed.ListChanges() {
		if step.LeavingId != "" {
			texts = append(texts, "-"+step.LeavingId)
		}
		if step.JoiningId != "" {
			texts = append(texts, "+"+step.JoiningId)
		}
	}
	switch {
	case len(texts) > maxListedChanges:
		return append(texts[:maxListedChanges], fmt.Sprintf("and %d more", len(texts)-maxListedChanges))
	case proposed.CancelsScheduled:
		return append(texts, "cancellation")
	case proposed.Rotate:
		return append(texts, "rotation")
	}
	return texts
}
