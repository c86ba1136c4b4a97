package enrollment

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
)

const (
	// rotationPeriod is the usual length of an epoch. A roster is valid for
	// roster.MaxEpochLength, which leaves 15 days to repeat a failed rotation.
	rotationPeriod = 30 * 24 * time.Hour
	// renewalReserve is how far ahead a routine epoch starts, unless the current one expires first. The
	// rosters then last 55 days from each signing: a month, three weeks of absence, and the next one's notice.
	renewalReserve = 10 * 24 * time.Hour
	// maxRotationDelay is how much longer an epoch may last to get back on schedule. With
	// it, a first epoch reaches every phase that lies beyond the reserve.
	maxRotationDelay = renewalReserve
	// RenewalHorizon is how far ahead a rotation must be proposed to keep that reserve.
	RenewalHorizon = rotationPeriod + renewalReserve
)

// PlanRotation proposes a new epoch for each neighborhood in ids. If ids is empty it
// does so for all, except those in which too few meters have uploaded an epoch key.
func PlanRotation(fleet *Fleet, ids []string, options Options) (*Plan, error) {
	p := newPlanner(fleet, options)
	for _, id := range ids {
		n, err := p.findEnrolled(id)
		if err != nil {
			return nil, err
		}
		if n.isRotated = true; len(n.members) == 0 {
			return nil, fmt.Errorf("neighborhood %q has no meters at %s", id, p.formatInterval(p.EffectiveInterval))
		}
	}
	p.postponesRotations = len(ids) == 0
	for _, n := range p.neighborhoods {
		if len(ids) == 0 && n.previous != nil {
			if n.nextChange != 0 {
				p.delayRotation(n, n.schedule.FindLastChange(options.EffectiveInterval))
			}
			// The latest roster selects the center's signing key, so a scheduled closure is signed again.
			n.isRotated = len(n.members) > 0 ||
				n.delayIntervalCount > 0 && n.previous.Center.Serial < p.Deployment.GetCenterKeys().Serial
		}
	}
	return p.buildPlan()
}

// PlanRenewal proposes the routine rotations that are scheduled before dueInterval,
// and an immediate one for each neighborhood in urgentIDs. It postpones those for
// which too few meters have uploaded an epoch key.
func PlanRenewal(fleet *Fleet, urgentIDs []string, dueInterval uint32, options Options) (*Plan, error) {
	p := newPlanner(fleet, options)
	p.postponesRotations, p.isRenewal = true, true
	timing := fleet.Deployment.Timing
	reserveEnd := options.PlannedInterval + uint32(renewalReserve/timing.Interval)
	for id, n := range p.neighborhoods {
		if n.previous == nil || n.previous.IsClosing() {
			continue
		}
		first := n.schedule.FindLastChange(options.EffectiveInterval)
		isUrgent := slices.Contains(urgentIDs, id) || n.previous.Format == roster.LegacyFormat
		if !isUrgent {
			first = scheduleRotation(timing, &n.previous.Header,
				max(first, n.previous.FirstInterval+1, min(reserveEnd, n.previous.ExpiryInterval)))
		}
		n.isRotated = isUrgent || first <= max(dueInterval, options.EffectiveInterval)
		p.delayRotation(n, first)
	}
	return p.buildPlan()
}

// scheduleRotation returns the first interval, from earliest on, of the epoch after
// current. Each neighborhood has a fixed phase within the rotation period. Multiples
// of the golden ratio spread any range of consecutive numbers evenly, and so also
// the neighborhoods of one mesh, which share its airtime for key setup.
func scheduleRotation(timing deployment.Timing, current *roster.Header, earliest uint32) uint32 {
	period := uint32(max(rotationPeriod/timing.Interval, 1))
	_, fraction := math.Modf(float64(current.Neighborhood) * math.Phi)
	scheduled := earliest + (uint32(fraction*float64(period))+period-earliest%period)%period
	usualEnd := max(earliest, min(current.FirstInterval+period, current.ExpiryInterval))
	latest := max(usualEnd, min(usualEnd+uint32(maxRotationDelay/timing.Interval), current.ExpiryInterval))
	if scheduled <= latest {
		return scheduled
	}
	// The phase is out of reach. Folding it into the remaining range keeps the neighborhoods apart.
	return usualEnd + (scheduled-usualEnd)%(latest-usualEnd+1)
}

// selectProposed returns the neighborhoods that get a roster, in order of their
// numbers, with the epoch keys of their members.
func (p *planner) selectProposed(plan *Plan) ([]*neighborhood, error) {
	var selected []*neighborhood
	var numbers []uint32
	for _, n := range p.neighborhoods {
		if n.isChanged || n.isRotated {
			selected = append(selected, n)
			if n.previous != nil {
				numbers = append(numbers, n.Number)
			}
		}
	}
	slices.SortFunc(selected, func(a, b *neighborhood) int { return cmp.Compare(a.Number, b.Number) })
	if len(numbers) > 0 {
		var err error
		if p.epochKeys, err = p.FetchEpochKeys(numbers); err != nil {
			return nil, err
		}
	}
	var ready []*neighborhood
	for _, n := range selected {
		switch err := p.checkEpochKeys(n); {
		case err == nil:
			if ready = append(ready, n); n.delayIntervalCount > 0 && !p.isRenewal {
				plan.Warnings = append(plan.Warnings, fmt.Sprintf("neighborhood %q rotates only with its last "+
					"scheduled change, at %s; to rotate it earlier, name it and pass --cancel-scheduled",
					n.Id, p.formatInterval(p.EffectiveInterval+n.delayIntervalCount)))
			}
		case p.postponesRotations:
			plan.Warnings = append(plan.Warnings, "rotation is postponed: "+err.Error())
		default:
			return nil, err
		}
	}
	return ready, nil
}

// checkEpochKeys requires fresh keys for a rotation, unless it replaces a scheduled epoch and
// so gets that one's. The authority would also let it share those of the epoch before it.
func (p *planner) checkEpochKeys(n *neighborhood) error {
	if !n.isRotated || p.CancelsScheduled || n.previous.Format == roster.CurrentFormat &&
		n.previous.FirstInterval >= p.EffectiveInterval+n.delayIntervalCount {
		return nil
	}
	keyCount := 0
	for _, member := range n.members {
		if _, ok := p.epochKeys[member.Key]; ok {
			keyCount++
		}
	}
	if keyCount >= roster.CountRequiredKeys(len(n.members)) {
		return nil
	}
	return fmt.Errorf("neighborhood %q: %w (%d of %d); wait for the others, or retire them",
		n.Id, roster.ErrTooFewKeys, keyCount, len(n.members))
}
