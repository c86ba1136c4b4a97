package enrollment

// PlanReset proposes that the authority replace the rosters of the named neighborhoods, or of all if
// names is empty, by a new epoch with the members in its archive. It checks nothing against the
// center's rosters, which a stolen key may have signed, and passes on the keys of their members.
func PlanReset(fleet *Fleet, names []string, options Options) (*Plan, error) {
	p := newPlanner(fleet, options)
	for _, name := range names {
		n, err := p.findEnrolled(name)
		if err != nil {
			return nil, err
		}
		n.isRotated = true
	}
	plan := p.newPlan()
	if options.CancelsScheduled {
		plan.Warnings = p.cancelScheduled()
	}
	var selected []*neighborhood
	var numbers []uint32
	for _, status := range fleet.Topology.Neighborhoods {
		if status.RosterVersion > 0 {
			plan.Proposal.CenterNeighborhoods = append(plan.Proposal.CenterNeighborhoods, status.Neighborhood.Number)
		}
		if n := p.neighborhoods[status.Neighborhood.Id]; n.isRotated || len(names) == 0 && n.previous != nil {
			selected, numbers = append(selected, n), append(numbers, n.Number)
		}
	}
	var err error
	if p.epochKeys, err = p.FetchEpochKeys(numbers); err != nil {
		return nil, err
	}
	for _, n := range selected {
		// The authority skips a closing neighborhood that is proposed without members.
		if n.members = n.previous.ListRemainingMembers(); options.CancelsScheduled && n.previous.IsClosing() {
			n.members = p.listBaseMembers(n)
		}
		proposed := p.proposeRoster(n)
		proposed.IsReset = true
		plan.Proposal.Rosters = append(plan.Proposal.Rosters, proposed)
	}
	return plan, nil
}
