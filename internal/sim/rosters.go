package sim

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/trust"
	"fogsum.example/fogsum/internal/sim/scenario"
)

const maxApplySize = 8 << 20

// getCurrentInterval returns the authority's time, from which meters time the erasure of an epoch.
func (o *operator) getCurrentInterval() uint32 {
	return o.config.Deployment.Timing.IntervalAt(time.Now().Add(o.run.getClockOffset()))
}

func (o *operator) signEpoch(spec roster.Spec) (*roster.Roster, error) {
	spec.ExpiryInterval = spec.FirstInterval + uint32(roster.MaxEpochLength/o.config.Deployment.Timing.Interval)
	spec.IssuedInterval = o.getCurrentInterval()
	r, err := roster.New(spec, rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("roster of %s: %w", spec.NeighborhoodID, err)
	}
	return r, o.signRoster(r)
}

func (o *operator) signRoster(r *roster.Roster) error {
	_, signer := trust.SelfCertify(o.run.plan.AuthorityKey)
	return r.Sign(o.config.Deployment, signer)
}

func (o *operator) applyRosters(ctx context.Context, rosters []*roster.Roster) error {
	request := &rpc.ApplyRequest{}
	for index, r := range rosters {
		o.rosters[int(r.Neighborhood)] = r
		if o.run.saved != nil && r.Version == 1 {
			continue // the restored center has it
		}
		encoded, err := r.MarshalBinary()
		if err != nil {
			return err
		}
		request.Rosters = append(request.Rosters, encoded)
		if proto.Size(request) >= maxApplySize || index == len(rosters)-1 {
			if err := o.applyChange(ctx, request); err != nil {
				return fmt.Errorf("apply rosters: %w", err)
			}
			request = &rpc.ApplyRequest{}
		}
	}
	return nil
}

// changeRosters carries out a swap_meters or rotate_epoch action. Meters learn
// of it over the network, as in production.
func (o *operator) changeRosters(ctx context.Context, faultIndex int) error {
	o.changeMutex.Lock()
	defer o.changeMutex.Unlock()
	fault := &o.run.Scenario.Faults[faultIndex]
	nextMembers := map[int][]roster.Member{}
	for _, number := range o.run.Scenario.ListTargetNeighborhoods(fault) {
		if previous := o.rosters[number]; previous != nil && fault.Action != scenario.SwapMeters {
			if err := o.run.waitUntil(ctx, func() (err error) {
				nextMembers[number], err = o.fetchNextMembers(ctx, previous)
				return err
			}); err != nil {
				return err
			}
		}
	}
	routes, earliestChange, err := o.fetchRoutes(ctx)
	if err != nil {
		return err
	}
	// An interval may close before the center has the rosters.
	interval := max(earliestChange, o.run.plan.FirstInterval) + 1
	var rosters []*roster.Roster
	for _, number := range o.run.Scenario.ListTargetNeighborhoods(fault) {
		previous := o.rosters[number]
		if previous == nil {
			continue // another host's
		}
		var next *roster.Roster
		if fault.Action == scenario.SwapMeters {
			next, err = o.signSwap(previous, faultIndex, max(interval, previous.FirstInterval+1))
		} else {
			next, err = o.signRotation(previous, nextMembers[number], fault.Scheme,
				max(interval, previous.FirstInterval+1))
		}
		if err != nil {
			return fmt.Errorf("%s: %w", previous.NeighborhoodID, err)
		}
		rosters = append(rosters, next)
	}
	if err := o.applyRosters(ctx, rosters); err != nil {
		return err
	}
	for _, r := range rosters {
		o.run.fleet.Enroll(r, routes[r.Neighborhood])
	}
	o.run.printProgress("%s takes effect with interval %d", fault.Action, interval-o.run.plan.FirstInterval)
	return nil
}

func (o *operator) signSwap(previous *roster.Roster, faultIndex int, interval uint32) (*roster.Roster, error) {
	number := int(previous.Neighborhood)
	leavingIDs := o.run.fleet.ListTargetIDs(faultIndex, number)
	joiningIDs := make([]string, len(leavingIDs))
	for index := range joiningIDs {
		joiningIDs[index] = fmt.Sprintf("%s-v%d-m%d", previous.NeighborhoodID, previous.Version+1, index)
	}
	joining, err := o.run.fleet.AddMeters(number, joiningIDs)
	if err != nil {
		return nil, err
	}
	amendment := roster.Amendment{
		Interval: interval, IssuedInterval: o.getCurrentInterval(), Add: joining, Remove: leavingIDs,
	}
	amendment.Labels = scenario.InheritLabels(previous, amendment)
	next, err := previous.Amend(amendment)
	if err != nil {
		return nil, err
	}
	return next, o.signRoster(next)
}

// fetchNextMembers returns the remaining members of r with the epoch keys that they have uploaded.
func (o *operator) fetchNextMembers(ctx context.Context, r *roster.Roster) ([]roster.Member, error) {
	epochKeys, err := o.client.FetchEpochKeys(ctx, []uint32{r.Neighborhood})
	members := r.ListRemainingMembers()
	if err == nil && len(epochKeys) < roster.CountRequiredKeys(len(members)) {
		err = fmt.Errorf("%s: %w", r.NeighborhoodID, roster.ErrTooFewKeys)
	}
	for index := range members {
		members[index].EpochKey = epochKeys[members[index].Key].Key
	}
	return members, err
}

func (o *operator) signRotation(
	previous *roster.Roster, members []roster.Member, schemeName string, interval uint32,
) (*roster.Roster, error) {
	schemeID, err := scheme.ParseID(cmp.Or(schemeName, previous.Scheme.String()))
	if err != nil {
		return nil, err
	}
	return o.signEpoch(roster.Spec{
		Neighborhood: previous.Neighborhood, NeighborhoodID: previous.NeighborhoodID,
		Epoch: previous.Epoch + 1, Version: previous.Version + 1, Scheme: schemeID, FirstInterval: interval,
		Members: members, Labels: previous.GetLabels(), HasReactive: previous.HasReactive && schemeID == scheme.ElGamal,
	})
}
