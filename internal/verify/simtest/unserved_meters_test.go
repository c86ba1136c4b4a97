package simtest

import (
	"fmt"
	"testing"
)

// checkTotalThroughGateway lets the meters reach only the fog node at gatewayIndex, which loses lostEndpoints.
// It returns an error if the first total of that partition waits for its end.
func checkTotalThroughGateway(t *testing.T, plan Plan, gatewayIndex int, lostEndpoints endpointSet) error {
	t.Helper()
	plan.Timing, plan.MeterCounts, plan.IntervalCount, plan.HasScriptedOutage = longTiming, []int{10}, 10, true
	s := newTestSimulation(plan)
	s.HasScriptedFailure = true
	closeTime := s.getCloseTime(firstInterval + 1)
	s.scheduleAt(closeTime-s.Timing.Cutoff, func() {
		for index, f := range s.fogs {
			if index == gatewayIndex {
				f.disconnectFrom(lostEndpoints, s.getHealTime())
			} else {
				f.disconnectFrom(meterEndpoints, s.getHealTime())
			}
		}
	})
	requireAllPublished(t, s)
	settledAt := s.history.totals[totalID{0, firstInterval + 1}].settledAt
	if settledAt >= s.getHealTime() {
		return fmt.Errorf("published only after the partition, %s after the close", settledAt-closeTime)
	}
	t.Logf("published %s after the close", settledAt-closeTime)
	return nil
}

func TestReplicaWithTheMetersReplacesAMajorityWithoutThem(t *testing.T) {
	for name, gatewayIndex := range map[string]int{"primary": 0, "follower": 2} {
		runForSeeds(t, name, 3, func(t *testing.T, plan Plan) {
			if err := checkTotalThroughGateway(t, plan, gatewayIndex, fogEndpoints); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestReplicaBehindANATReplacesAMajorityWithoutMeters(t *testing.T) {
	for name, gatewayIndex := range map[string]int{"primary": 0, "follower": 2} {
		runForSeeds(t, name, 3, func(t *testing.T, plan Plan) {
			plan.Mesh.NATTimeout = longTiming.Cutoff * 2 / 3
			if err := checkTotalThroughGateway(t, plan, gatewayIndex, fogEndpoints); err != nil {
				t.Error(err)
			}
		})
	}
}

const primaryEndpoints endpointSet = 1

func TestFollowerWithoutTheLeaderServesItsMeters(t *testing.T) {
	for _, gatewayIndex := range []int{1, 2} {
		runWithAndWithoutNAT(t, fmt.Sprint("fog", gatewayIndex), func(t *testing.T, plan Plan) {
			if err := checkTotalThroughGateway(t, plan, gatewayIndex, primaryEndpoints); err != nil {
				t.Error(err)
			}
		})
	}
}
