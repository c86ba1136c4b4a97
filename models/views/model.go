package views

import "fmt"

// Weakening removes one rule from the protocol, or one clause from its fault
// assumption. The empty Weakening is the protocol as implemented.
type Weakening string

// Each weakening violates a property.
const (
	AckAtMajority          Weakening = "ack_at_majority"
	ConfirmInOlderView     Weakening = "confirm_in_older_view"
	FreezeInOlderView      Weakening = "freeze_in_older_view"
	OmitFrozenIntervals    Weakening = "omit_frozen_intervals"
	TrustOneRestartedDisk  Weakening = "trust_one_restarted_disk"
	TrustRestartedMajority Weakening = "trust_restarted_majority"
	AckBeyondHorizon       Weakening = "ack_beyond_horizon"
	AckBeforeActivation    Weakening = "ack_before_activation"
	ConfirmBeforeFsync     Weakening = "confirm_before_fsync"
	WriteMarkerBeforeMerge Weakening = "write_marker_before_merge"
	UnsealAfterTimeout     Weakening = "unseal_after_timeout"
	DeleteOlderMarkers     Weakening = "delete_older_markers"
	NeverResolveDoubts     Weakening = "never_resolve_doubts"
	// CountDisksOutsideView assumes only that some undamaged disk holds an acked
	// report, whether or not it belongs to a member of the view that acked.
	CountDisksOutsideView Weakening = "count_disks_outside_view"
)

// Unbounded is the RestartCount that allows any number of restarts.
const Unbounded = -1

// Model bounds the executions that Check explores.
type Model struct {
	ReplicaCount  int
	IntervalCount int
	// ViewChangeCount is the number of views after the initial, active one.
	ViewChangeCount int
	// RestartCount is the total number of restarts, with a kept, old or empty
	// disk, or Unbounded.
	RestartCount int
	// AllowMinorityViews lets any set of replicas form a view. Consecutive views
	// may then be disjoint, as they can be when fog nodes are replaced.
	AllowMinorityViews bool
	Weakening          Weakening
}

func (m *Model) getAllIntervals() intervalSet { return 1<<m.IntervalCount - 1 }

func (m *Model) isMajority(count int) bool { return 2*count > m.ReplicaCount }

// centerActor is the actor of the steps that no replica takes.
const centerActor = -1

// step labels a transition.
type step struct {
	action      string
	actor, view int
	// isOptional marks faults and choices, which liveness must not depend on.
	isOptional bool
}

func (s step) String() string {
	if s.actor == centerActor {
		return fmt.Sprintf("view %d, center: %s", s.view, s.action)
	}
	return fmt.Sprintf("view %d, replica %d: %s", s.view, s.actor, s.action)
}

type transition struct {
	step step
	next state
}

// expansion collects the transitions from one state.
type expansion struct {
	*Model
	from        *state
	transitions []transition
}

// addStep adds a weakly fair transition, and returns its target for the caller
// to modify before the next call.
func (e *expansion) addStep(action string, actor, view int) *state {
	e.transitions = append(e.transitions, transition{step{action: action, actor: actor, view: view}, *e.from})
	return &e.transitions[len(e.transitions)-1].next
}

// addOptionalStep is addStep without the fairness assumption.
func (e *expansion) addOptionalStep(action string, actor, view int) *state {
	next := e.addStep(action, actor, view)
	e.transitions[len(e.transitions)-1].step.isOptional = true
	return next
}

func (m *Model) appendTransitions(transitions []transition, from *state) []transition {
	e := expansion{Model: m, from: from, transitions: transitions}
	for index := range m.ReplicaCount {
		e.addLeaderSteps(index)
		e.addMemberSteps(index)
	}
	e.addCenterSteps()
	for index := range m.ReplicaCount {
		e.addRestarts(index)
	}
	return e.transitions
}

// listInitialStates returns an active view 0 of each permitted size.
func (m *Model) listInitialStates() (states []state) {
	var initial state
	initial.center.activated = 1
	initial.views[0].isUnionComplete = true
	for index := range m.ReplicaCount {
		marked := disk{markers: 1}
		initial.replicas[index] = replica{disk: marked, memberOf: 1, liveIn: 1, replied: 1, merged: 1}
		initial.replicas[index].views[0].image = marked
		initial.replicas[0].leaderOf = 1
		if m.AllowMinorityViews || m.isMajority(index+1) {
			states = append(states, initial)
		}
	}
	return states
}
