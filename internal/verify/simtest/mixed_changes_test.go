package simtest

import (
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/trust"
)

// changeMixer draws roster changes and faults. It skips a change that the limits of a roster forbid.
type changeMixer struct {
	*simulation
	schedules []roster.Schedule
	signer    trust.Signer
}

func (x *changeMixer) commitRosters(rosters ...*roster.Roster) {
	request := &rpc.ApplyRequest{}
	for _, r := range rosters {
		requireNoError(r.Sign(x.deployment, x.signer))
		x.history.signedRosters[string(r.Signature)] = r
		x.schedules[r.Neighborhood] = x.schedules[r.Neighborhood].Put(r)
		request.Rosters = append(request.Rosters, requireValue(r.MarshalBinary()))
	}
	x.commitRequest(request)
}

func (x *changeMixer) getEarliestChange() uint32 { return x.getOpenInterval() + roster.MinLead + 1 }

// renewEpoch schedules an epoch far enough ahead that later moves can precede it.
func (x *changeMixer) renewEpoch() {
	schedule := drawElement(x.random, x.schedules...)
	latest := schedule.GetLatest()
	first := max(x.getEarliestChange()+drawElement[uint32](x.random, 0, 0, 12), latest.FirstInterval+1)
	members := x.listNextMembers(latest, nil)
	keyed := slices.DeleteFunc(slices.Clone(members), func(m roster.Member) bool { return !m.HasEpochKey() })
	if len(keyed) >= roster.CountRequiredKeys(len(members)) {
		x.counts["renewals"]++
		x.commitRosters(x.startEpoch(latest, latest.Scheme, roster.Amendment{Interval: schedule.FindLastChange(first)}))
	}
}

func (x *changeMixer) moveMeter() {
	index, interval := x.random.IntN(2), x.getEarliestChange()
	source, destination := x.schedules[index], x.schedules[1-index]
	mover := drawElement(x.random, x.listNextMembers(source.GetLatest(), nil)...)
	removals, removalErr := source.Amend(roster.Amendment{Interval: interval, Remove: []string{mover.ID}})
	joins, joinErr := destination.Amend(roster.Amendment{Interval: interval, Add: []roster.Member{mover}})
	if removalErr != nil || joinErr != nil {
		return
	}
	x.counts["moves"]++
	if drawChance(x.random, 50) {
		x.darkenMeter(x.history.metersByID[mover.ID])
	}
	x.commitRosters(append(removals, joins...)...)
}

func (x *changeMixer) replaceCertificate() {
	x.signer = x.createSigner(x.signer.Certificate.Serial + 1)
}

func (x *changeMixer) cutBackhaul() {
	end := x.getDeadlineAfter(1 + x.random.Uint32N(8))
	for _, f := range x.fogs[:drawElement(x.random, 1, len(x.fogs))] {
		f.disconnectFrom(centerEndpoints, end)
	}
}

func (x *changeMixer) darkenMeter(m *meterNode) {
	x.applyFault(MeterDark, &m.process, drawDuration(x.random, maxDarkIntervals*x.Timing.Interval))
}

func (x *changeMixer) darkenAnyMeter() { x.darkenMeter(drawElement(x.random, x.meters...)) }

func (x *changeMixer) rebootAnyMeter() {
	x.applyFault(MeterReboot, &drawElement(x.random, x.meters...).process, time.Second)
}

const maxDarkIntervals = 16

func TestMixedRosterChangesAndOutagesLoseNoTotalAndNoMeter(t *testing.T) {
	const stepCount = 20
	runForSeeds(t, "mixed", 4, func(t *testing.T, plan Plan) {
		plan.MeterCounts, plan.CenterCount, plan.SkipsReceiptChecks = []int{41, 41}, 1, true
		if plan.Seed%2 == 1 {
			plan.Mesh.NATTimeout = plan.Timing.Cutoff * 2 / 3
		}
		runEpochScript(t, plan, func(s *simulation) {
			x := &changeMixer{simulation: s, signer: s.createSigner(1)}
			for _, n := range s.operator.neighborhoods {
				x.schedules = append(x.schedules, roster.Schedule{n.roster})
			}
			for range stepCount {
				drawElement(s.random, x.renewEpoch, x.renewEpoch, x.moveMeter, x.moveMeter, x.replaceCertificate,
					x.cutBackhaul, x.darkenAnyMeter, x.rebootAnyMeter)()
				s.advanceIntervals(1 + s.random.Uint32N(3))
			}
			s.advanceIntervals(maxDarkIntervals + 6)
			s.requireCompleteTotals(s.getOpenInterval() - 2)
			for _, m := range s.meters {
				if count := m.machine.PendingCount(); count > 1 {
					s.failf(Liveness, "%s has %d pending readings, expected at most the last", m.name, count)
				}
			}
			t.Logf("%d moves and %d renewals", s.counts["moves"], s.counts["renewals"])
		})
	})
}
