package roster

import (
	"errors"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
)

func swapMeter(t testing.TB, r *Roster) *Roster {
	t.Helper()
	next, err := r.Amend(Amendment{Interval: 200, Add: buildMembers("new", 1), Remove: []string{"m3"}})
	requireNoError(t, err)
	requireNoError(t, next.Sign(testDeployment, authority))
	return next
}

func TestSwapKeepsTheEpoch(t *testing.T) {
	previous := buildRoster(t, buildSpec(40), 0)
	next := swapMeter(t, previous)
	requireNoError(t, errors.Join(previous.Verify(testDeployment), next.Verify(testDeployment)))
	if next.ComputeContext(testDeployment.ID) != previous.ComputeContext(testDeployment.ID) {
		t.Error("the amendment changed the epoch's context")
	}
	for interval, isSwapped := range map[uint32]bool{100: false, 199: false, 200: true} {
		enrolled := next.Enrolled(interval)
		if enrolled.Count() != 40 || enrolled.Contains(40) != isSwapped || next.IsEnrolled(3, interval) == isSwapped {
			t.Errorf("interval %d: enrolled set is %x", interval, enrolled)
		}
	}
}

func TestChangeLimitIsCumulative(t *testing.T) {
	r := swapMeter(t, buildRoster(t, buildSpec(79), 0))
	r, err := r.Amend(Amendment{Interval: 300, Remove: []string{"m4"}})
	requireNoError(t, err)
	for _, amendment := range []Amendment{
		{Interval: 300, Remove: []string{"m5"}},
		{Interval: 300, Add: buildMembers("extra", 1)},
		{Interval: 300, Add: make([]Member, 70000)},
	} {
		if _, err := r.Amend(amendment); !errors.Is(err, ErrChangeLimit) {
			t.Errorf("a fourth change among 79 meters: error %v, expected ErrChangeLimit", err)
		}
	}
	_, err = r.Amend(Amendment{ExpiryInterval: 2000})
	requireNoError(t, err)
}

func TestAmendRejectsInvalidAmendments(t *testing.T) {
	r := swapMeter(t, buildRoster(t, buildSpec(100), 0))
	for expectedText, amendment := range map[string]Amendment{
		"not a member":              {Interval: 300, Remove: []string{"unknown"}},
		"already removed":           {Interval: 300, Remove: []string{"m3"}},
		"interval is 0":             {Remove: []string{"m4"}},
		"before it starts":          {Interval: 150, Remove: []string{"new0"}},
		"duplicate meter ID":        {Interval: 300, Add: buildMembers("m", 1)},
		"before the epoch's first":  {Interval: 99, Add: buildMembers("early", 1)},
		"before the current expiry": {ExpiryInterval: 999},
	} {
		_, err := r.Amend(amendment)
		expectError(t, err, expectedText)
	}
}

func TestCheckSuccessor(t *testing.T) {
	previous := buildRoster(t, buildSpec(100), 0)
	requireNoError(t, CheckSuccessor(nil, previous, 100))
	expectError(t, CheckSuccessor(nil, previous, 101), "takes effect at interval 100")
	for expectedText, modify := range map[string]func(*Roster){
		"": func(r *Roster) {
			r.Epoch, r.FirstInterval, r.Scheme = 2, 200, scheme.Paillier
		},
		"neighborhood number is 8":     func(r *Roster) { r.Neighborhood = 8 },
		`has the ID "n7"`:              func(r *Roster) { r.NeighborhoodID = "renamed" },
		"version 1 is not above":       func(r *Roster) { r.Version = 1 },
		"epoch 0 is below":             func(r *Roster) { r.Epoch = 0 },
		"takes effect at interval 100": func(r *Roster) { r.Epoch = 2 },
		"takes effect at interval 197": func(r *Roster) { r.Epoch, r.FirstInterval = 2, 197 },
		"takes effect at interval 198": func(r *Roster) { r.Members[3].Until = 198 },
		"takes effect at interval 199": func(r *Roster) { r.Members[100].From = 199 },
		"scheme changed":               func(r *Roster) { r.Scheme = scheme.Paillier },
		"limits changed":               func(r *Roster) { r.Limits.MinIncluded++ },
		"committee changed":            func(r *Roster) { r.CommitteeHash[0]++ },
		"center keys changed":          func(r *Roster) { r.Center.Agreement[0]++ },
		"certificate 0 was revoked":    func(r *Roster) { r.Certificate.Serial-- },
		"member count 99":              func(r *Roster) { r.MemberCount = 99 },
		"slot 5":                       func(r *Roster) { r.Members[5].Key[0]++ },
	} {
		next := swapMeter(t, previous)
		modify(next)
		if err := CheckSuccessor(previous, next, 200); expectedText == "" {
			requireNoError(t, err)
		} else {
			expectError(t, err, expectedText)
		}
	}
}
