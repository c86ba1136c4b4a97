package views

import (
	"flag"
	"fmt"
	"strings"
	"testing"
)

var checkLargeModels = flag.Bool("large", false, "also check the models that take minutes and gigabytes")

func checkModels(t *testing.T, models []Model) {
	for _, model := range models {
		name := fmt.Sprintf("replicas=%d,intervals=%d,view_changes=%d,restarts=%d,minority_views=%t",
			model.ReplicaCount, model.IntervalCount, model.ViewChangeCount, model.RestartCount,
			model.AllowMinorityViews)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := model.Check()
			if result.Violated != "" {
				t.Errorf("%s is violated:\n%s", result.Violated, strings.Join(result.Trace, "\n"))
			}
			t.Logf("%d states", result.StateCount)
		})
	}
}

func TestSmallModels(t *testing.T) {
	t.Parallel()
	checkModels(t, []Model{
		{ReplicaCount: 3, IntervalCount: 1, ViewChangeCount: 1, RestartCount: 2},
		{ReplicaCount: 3, IntervalCount: 1, ViewChangeCount: 2, RestartCount: 0},
		{ReplicaCount: 2, IntervalCount: 1, ViewChangeCount: 2, RestartCount: 2, AllowMinorityViews: true},
	})
}

func TestLargeModels(t *testing.T) {
	if !*checkLargeModels {
		t.Skip("requires -large")
	}
	t.Parallel()
	checkModels(t, []Model{
		{ReplicaCount: 3, IntervalCount: 1, ViewChangeCount: 2, RestartCount: 3},
		{ReplicaCount: 3, IntervalCount: 1, ViewChangeCount: 1, RestartCount: Unbounded, AllowMinorityViews: true},
		{ReplicaCount: 3, IntervalCount: 1, ViewChangeCount: 2, RestartCount: 1, AllowMinorityViews: true},
		{ReplicaCount: 2, IntervalCount: 1, ViewChangeCount: 3, RestartCount: Unbounded, AllowMinorityViews: true},
		{ReplicaCount: 3, IntervalCount: 2, ViewChangeCount: 1, RestartCount: 1},
		{ReplicaCount: 5, IntervalCount: 1, ViewChangeCount: 1, RestartCount: 3},
	})
}

func TestEachWeakeningViolatesAProperty(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		weakening                                   Weakening
		replicaCount, viewChangeCount, restartCount int
		expected                                    Property
	}{
		{AckAtMajority, 3, 1, 1, DurableAcks},
		{ConfirmInOlderView, 3, 1, 0, DurableAcks},
		{FreezeInOlderView, 3, 1, 0, DurableAcks},
		{OmitFrozenIntervals, 3, 1, 0, DurableAcks},
		{TrustOneRestartedDisk, 3, 1, 1, DurableAcks},
		{TrustRestartedMajority, 3, 1, 2, DurableAcks},
		{AckBeyondHorizon, 3, 1, 1, DurableAcks},
		{AckBeforeActivation, 3, 2, 1, DurableAcks},
		{ConfirmBeforeFsync, 3, 1, 2, DurableAcks},
		{WriteMarkerBeforeMerge, 2, 2, 3, DurableAcks},
		{UnsealAfterTimeout, 3, 0, 0, DurableAcks},
		{CountDisksOutsideView, 3, 2, 2, DurableAcks},
		{DeleteOlderMarkers, 2, 2, 2, JustifiedLoss},
		{NeverResolveDoubts, 3, 2, 1, Liveness},
	} {
		t.Run(string(test.weakening), func(t *testing.T) {
			if test.weakening == CountDisksOutsideView && !*checkLargeModels {
				t.Skip("requires -large")
			}
			t.Parallel()
			model := Model{
				ReplicaCount: test.replicaCount, IntervalCount: 1,
				ViewChangeCount: test.viewChangeCount, RestartCount: test.restartCount, Weakening: test.weakening,
			}
			result := model.Check()
			if result.Violated != test.expected {
				t.Errorf("violated property is %q, expected %q", result.Violated, test.expected)
			}
			t.Logf("%d states, counterexample:\n%s", result.StateCount, strings.Join(result.Trace, "\n"))
		})
	}
}
