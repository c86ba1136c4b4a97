package enrollment

import (
	"fmt"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// PlanClosure proposes to close the named neighborhoods. Their meters move to the
// neighborhood destinationName, or are retired if that is "".
func PlanClosure(fleet *Fleet, names []string, destinationName string, options Options) (*Plan, error) {
	p, err := newPlanner(fleet, options)
	if err != nil {
		return nil, err
	}
	var destination *neighborhood
	if destinationName != "" {
		if destination, err = p.findEnrolled(destinationName); err != nil {
			return nil, err
		}
		destination.isRequested = true
	}
	for _, name := range names {
		n, err := p.findEnrolled(name)
		switch {
		case err != nil:
			return nil, err
		case n.isRequested:
			return nil, fmt.Errorf("neighborhood %q is named twice", n.id)
		case n.latest.IsClosing() && len(n.joining) == 0:
			return nil, fmt.Errorf("neighborhood %q is already closed", name)
		}
		n.isRequested = true
		if err := p.loadMembers([]*neighborhood{n}, rpc.RosterSelection_ROSTER_SELECTION_LATEST,
			func(*neighborhood, roster.Schedule) {}); err != nil {
			return nil, err
		}
		for _, member := range n.listMembers() {
			if p.recordRemoval(n, member.ID); destination != nil {
				p.recordJoin(destination, member)
				destination.recordLabels(member.ID, labelInput{source: n, formerID: member.ID})
			}
		}
	}
	return p.buildPlan()
}
