package enrollment

// A neighborhood keeps or gets reactive energy only while every meter that has been heard measures it. Any other
// meter would be in no total, so the next roster starts an epoch without it, and the plan says why.

import (
	"fmt"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const summaryNoReactive = "Neighborhoods that get their total without reactive energy, because they "

// planReactive withdraws the reactive energy of n, if n gets a roster and cannot have it.
func (b *batch) planReactive(n *neighborhood) error {
	operations := n.waiting.Operations
	if reopened := n.findReopenedRoster(); reopened != nil && reopened.HasReactive && operations.Reactive == nil {
		operations.Reactive = new(true)
	}
	if !n.isProposed() || !operations.AsksForReactive(n.latest) {
		return nil
	} else if len(n.listMembers()) == 0 {
		operations.Reactive = nil // The meters that leave must be able to read the closure.
		return nil
	}
	problem, err := b.findReactiveProblem(n)
	if problem.summary == "" || err != nil {
		return err
	}
	b.labelNotes = append(b.labelNotes,
		labelNote{summaryNoReactive + problem.summary, fmt.Sprintf("in %q, %s", n.id, problem.detail)})
	if operations.Reactive = nil; n.latest != nil && n.latest.HasReactive {
		operations.Reactive, operations.Rotate, n.waiting.BaseEpoch = new(false), true, uint32(n.latest.Epoch)
	}
	return nil
}

func (b *batch) findReactiveProblem(n *neighborhood) (problem labelNote, err error) {
	if id, _ := n.waiting.Operations.ApplySettings(n.latest); id != scheme.ElGamal {
		return labelNote{"need the scheme elgamal", fmt.Sprintf("the scheme is %s", id)}, nil
	} else if b.ClusterVersion == clusterversion.V4 {
		return labelNote{summaryVersion, b.ClusterVersion.Require(clusterversion.V5, "reactive energy").Error()}, nil
	}
	lacking, _, err := b.findUnsupported(n, n.listMembers(), wire.CapabilityReactive)
	if len(lacking) > 0 {
		problem = labelNote{"have meters that do not measure it", fmt.Sprintf("%q lacks the capability reactive "+
			"(such meters: %d). Update or swap them, and then run fogsum roster rotate --reactive",
			lacking[0].ID, len(lacking))}
	}
	return problem, err
}
