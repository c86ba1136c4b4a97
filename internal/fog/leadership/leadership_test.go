package leadership

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/wakeup"
)

var testConfig = Config{RankDelay: time.Second, HoldTime: 10 * time.Second}

func TestClaimTimes(t *testing.T) {
	for _, c := range []struct {
		name        string
		observation Observation
		expected    time.Duration
	}{
		{"working leader", Observation{HasMajority: true, HasOverdueTotal: true, IsReadyPrimary: true}, wakeup.Never},
		{"failed leader", Observation{Leader: LeaderFailed, HasMajority: true}, 0},
		{"preferred replicas go first", Observation{Leader: LeaderNone, HasMajority: true, Rank: 2}, 2 * time.Second},
		{"isolated replica", Observation{Leader: LeaderFailed}, wakeup.Never},
		{"single survivor", Observation{Leader: LeaderFailed, HasOverdueTotal: true}, testConfig.HoldTime},
		{
			"primary is back", Observation{Leader: LeaderIdle, HasMajority: true, IsReadyPrimary: true},
			testConfig.HoldTime,
		},
	} {
		if actual := new(Elector).Observe(0, testConfig, c.observation); actual != c.expected {
			t.Errorf("%s: the claim is at %s, expected %s", c.name, actual, c.expected)
		}
	}
}

func TestEachQuickReplacementDoublesTheHoldTime(t *testing.T) {
	var e Elector
	e.HandleReplacement(false)
	e.HandleReplacement(false)
	observation := Observation{Leader: LeaderIdle, IsReadyPrimary: true}
	if actual := e.Observe(0, testConfig, observation); actual != 4*testConfig.HoldTime {
		t.Errorf("the claim is at %s, expected %s", actual, 4*testConfig.HoldTime)
	}
}
