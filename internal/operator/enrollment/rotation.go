package enrollment

import (
	"fmt"
	"math"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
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

// PlanRotation proposes a new epoch for each of the named neighborhoods. If names is empty it does so for all, and
// those in which too few meters have uploaded an epoch key wait for a later proposal.
func PlanRotation(fleet *Fleet, names []string, options Options) (*Plan, error) {
	p, err := newPlanner(fleet, options)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		n, err := p.findEnrolled(name)
		if err != nil {
			return nil, err
		}
		if n.isRequested = true; n.latest.IsClosing() {
			return nil, fmt.Errorf("neighborhood %q is closed from %s", name, p.formatInterval(n.latest.FirstInterval))
		}
	}
	for _, n := range p.neighborhoods {
		if n.isRequested || len(names) == 0 && p.canRotate(n.latest) {
			n.waiting.Operations.Rotate, n.waiting.BaseEpoch = true, uint32(n.latest.Epoch)
			n.waiting.CenterSerial = uint32(p.Deployment.GetCenterKeys().Serial)
			p.applySettings(n)
		}
	}
	return p.buildPlan()
}

// canRotate also holds for a closure that is not in force and has the center's previous keys, because the latest
// roster selects the signing key.
func (p *planner) canRotate(latest *roster.Roster) bool {
	if latest == nil || !latest.IsClosing() {
		return latest != nil
	}
	return latest.FirstInterval >= p.EffectiveInterval && latest.Center.Serial < p.Deployment.GetCenterKeys().Serial
}

// PlanRenewal proposes the waiting operations, the routine rotations that are scheduled before dueInterval,
// and an immediate one for each neighborhood in urgentIDs. It postpones those for
// which too few meters have uploaded an epoch key.
func PlanRenewal(fleet *Fleet, urgentIDs []string, dueInterval uint32, options Options) (*Plan, error) {
	p, err := newPlanner(fleet, options)
	if err != nil {
		return nil, err
	}
	p.scheduleRenewals(urgentIDs, dueInterval)
	return p.buildPlan()
}

func (p *planner) scheduleRenewals(urgentIDs []string, dueInterval uint32) {
	timing := p.Deployment.Timing
	reserveEnd := p.PlannedInterval + uint32(renewalReserve/timing.Interval)
	isUrgent := map[string]bool{}
	for _, id := range urgentIDs {
		isUrgent[id] = true
	}
	for id, n := range p.neighborhoods {
		if n.latest == nil || n.latest.IsClosing() {
			continue
		}
		first := p.EffectiveInterval
		if !isUrgent[id] && n.latest.Format != roster.LegacyFormat {
			first = scheduleRotation(timing, &n.latest.Header,
				max(first, n.latest.FirstInterval+1, min(reserveEnd, n.latest.ExpiryInterval)))
		}
		if first <= max(dueInterval, p.EffectiveInterval) {
			n.renewalInterval = first
		}
	}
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

// checkEpochKeys requires fresh keys for a rotation, a change of labels or a renewal, unless it replaces a scheduled
// epoch and so gets that one's. The authority would also let it share those of the epoch before it. A renewal that
// only accompanies other operations is left out instead.
func (b *batch) checkEpochKeys(proposed *enrollmentpb.ProposedRoster, n *neighborhood) error {
	first, isRotation := proposed.RenewalInterval, proposed.Rotate || proposed.Labels != nil &&
		proposed.ApplyLabels(n.latest).DescribeChange(n.latest.GetLabels(), n.listMembers()) != ""
	if isRotation {
		first = b.EffectiveInterval
	}
	if first == 0 || n.latest.HasAttestedKeys() && n.latest.FirstInterval >= first {
		return nil
	}
	operation, _ := proposed.ParseOperation()
	members, keyCount := operation.ApplyToMembers(n.latest.ListRemainingMembers()), 0
	for _, member := range members {
		// A joining meter spends its key on an amendment, if one precedes the epoch.
		_, isJoining := n.joining[member.ID]
		if _, isUploaded := b.epochKeys[member.Key]; isJoining && isRotation || !isJoining && isUploaded {
			keyCount++
		}
	}
	if keyCount >= roster.CountRequiredKeys(len(members)) {
		return nil
	}
	if !isRotation && (n.isNamed || len(operation.Join)+len(operation.Leave) > 0) {
		proposed.RenewalInterval = 0
		return nil
	}
	return fmt.Errorf("%w (%d of %d); wait for the others, or retire them", roster.ErrTooFewKeys, keyCount,
		len(members))
}
