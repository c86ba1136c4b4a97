package enrollment

import "fmt"

// PlanClosure proposes to close the named neighborhoods. Their meters move to the
// neighborhood destinationName, or are retired if that is "".
func PlanClosure(fleet *Fleet, names []string, destinationName string, options Options) (plan *Plan, err error) {
	p, destination := newPlanner(fleet, options), &neighborhood{}
	if destinationName != "" {
		if destination, err = p.findEnrolled(destinationName); err != nil {
			return nil, err
		}
	}
	for _, name := range names {
		n, err := p.findEnrolled(name)
		switch {
		case err != nil:
			return nil, err
		case n == destination || n.isChanged:
			return nil, fmt.Errorf("neighborhood %q is named twice", n.Id)
		case len(n.members) == 0 && n.nextChange == 0:
			return nil, fmt.Errorf("neighborhood %q is already closed", name)
		case len(n.members) == 0 && destinationName != "":
			return nil, fmt.Errorf("neighborhood %q has no meters to merge before %s",
				name, p.formatInterval(n.nextChange))
		}
		destination.members, destination.isChanged = append(destination.members, n.members...), true
		n.members, n.isChanged = nil, true
	}
	return p.buildPlan()
}
