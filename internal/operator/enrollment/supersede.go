package enrollment

import "fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"

// PlanSupersede is PlanRenewal for a center that lacks signed files. The authority starts an epoch in each
// neighborhood of the proposal whose last signed roster the center does not hold. Those are the neighborhoods with
// waiting operations or a due renewal, the named ones and, with Options.SupersedesAll, all. In a named one it also
// brings a scheduled change forward.
func PlanSupersede(fleet *Fleet, names []string, dueInterval uint32, options Options) (*Plan, error) {
	p, err := newPlanner(fleet, options)
	if err != nil {
		return nil, err
	}
	p.kind = enrollmentpb.RosterProposal_KIND_SUPERSEDE
	p.scheduleRenewals(options.UrgentIDs, dueInterval)
	p.nameNeighborhoods(names)
	for _, n := range p.neighborhoods {
		n.bringsForward, n.isNamed = n.isNamed, n.isNamed || options.SupersedesAll
	}
	return p.buildPlan()
}

// PlanReset proposes that the authority replace the rosters of the named neighborhoods, or of all if
// names is empty, by a new epoch with the members in its archive. It checks nothing against the
// center's rosters, which a stolen key may have signed, and proposes no waiting operation.
func PlanReset(fleet *Fleet, names []string, options Options) (*Plan, error) {
	p, err := newPlanner(fleet, options)
	if err != nil {
		return nil, err
	}
	p.kind = enrollmentpb.RosterProposal_KIND_RESET
	p.nameNeighborhoods(names)
	for id, n := range p.neighborhoods {
		if n.isNamed = n.isNamed || len(names) == 0; !n.isNamed {
			delete(p.neighborhoods, id)
		}
	}
	plan, err := p.buildPlan()
	if err == nil {
		plan.Queue = fleet.Queue
	}
	return plan, err
}

// nameNeighborhoods accepts a name that the center lacks, because the authority may have signed a move with it.
func (p *planner) nameNeighborhoods(names []string) {
	for _, name := range names {
		n := p.neighborhoods[p.resolveName(name)]
		if n == nil {
			n = p.addNeighborhood(name, p.nextNumber)
		}
		n.isNamed = true
	}
}
