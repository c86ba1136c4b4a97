package leadership

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/wakeup"
)

var (
	testConfig = Config{RankDelay: time.Second, HoldTime: 10 * time.Second, DetectionTime: 30 * time.Second}

	inMinority      = Fitness{IsAvailable: true}
	inMajority      = Fitness{IsAvailable: true, HasMajority: true}
	minorityLeader  = Fitness{IsAvailable: true, IsPreferred: true}
	majorityLeader  = Fitness{IsAvailable: true, HasMajority: true, IsPreferred: true}
	failedLeader    = Fitness{HasMajority: true, IsPreferred: true}
	primaryFailback = Observation{Self: majorityLeader, Leader: inMajority}
)

func addMissingMeters(f Fitness, count int) Fitness {
	f.MissingCount += count
	return f
}

func TestClaimTimes(t *testing.T) {
	holdTime := testConfig.HoldTime
	for name, c := range map[string]struct {
		observation Observation
		expected    time.Duration
	}{
		"working leader":              {Observation{Self: inMajority, Leader: majorityLeader}, wakeup.Never},
		"leader without the center":   {Observation{Self: inMajority, Leader: failedLeader}, 0},
		"lost leader":                 {Observation{Self: inMajority, Leader: minorityLeader, IsLeaderLost: true}, 0},
		"preferred replicas go first": {Observation{Self: inMajority, Rank: 2}, 2 * time.Second},
		"isolated replica":            {Observation{Self: inMinority, Leader: majorityLeader}, wakeup.Never},
		"two minorities":              {Observation{Self: inMinority, Leader: minorityLeader}, wakeup.Never},
		"single survivor":             {Observation{Self: inMinority, Leader: failedLeader, IsLeaderSilent: true}, 0},
		"first replica to start":      {Observation{Self: inMinority}, holdTime},
		"primary is back":             {primaryFailback, holdTime},
		"primary is back alone":       {Observation{Self: minorityLeader, Leader: inMajority}, wakeup.Never},
		"leader loses its majority first": {
			Observation{Self: inMajority, Leader: minorityLeader}, holdTime + testConfig.DetectionTime,
		},
		"majority without meters leads": {
			Observation{Self: inMinority, Leader: addMissingMeters(majorityLeader, 1)}, holdTime,
		},
		"majority without meters follows": {
			Observation{Self: addMissingMeters(inMajority, 1), Leader: minorityLeader, IsLeaderLost: true},
			wakeup.Never,
		},
	} {
		if actual := new(Elector).Observe(0, testConfig, c.observation); actual != c.expected {
			t.Errorf("%s: the claim is at %s, expected %s", name, actual, c.expected)
		}
	}
}

func TestEachQuickReplacementDoublesTheHoldTime(t *testing.T) {
	var e Elector
	e.HandleReplacement(false)
	e.HandleReplacement(false)
	if actual := e.Observe(0, testConfig, primaryFailback); actual != 4*testConfig.HoldTime {
		t.Errorf("the claim is at %s, expected %s", actual, 4*testConfig.HoldTime)
	}
}

// Two replicas without a majority that each take the other for silent must not replace each other without a pause.
func TestSilentLeaderIsReplacedLaterAfterEachQuickReplacement(t *testing.T) {
	observation := Observation{Self: inMinority, Leader: failedLeader, IsLeaderSilent: true, Rank: 1}
	var e Elector
	checkClaim := func(holdTimeCount int) {
		t.Helper()
		const now = time.Hour
		e.HandleNewLeader()
		expected := now + testConfig.RankDelay + time.Duration(holdTimeCount)*testConfig.HoldTime
		if actual := e.Observe(now, testConfig, observation); actual != expected {
			t.Errorf("after %d replacements the claim is at %s, expected %s", e.replacedCount, actual, expected)
		}
	}
	for _, holdTimeCount := range []int{0, 1, 3, 7, 15, 31, 63, 63} {
		checkClaim(holdTimeCount)
		e.HandleReplacement(false)
	}
	e.HandleReplacement(true)
	checkClaim(0)
}
