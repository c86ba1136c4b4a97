package simtest

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

// These multi-hop cases of TestRadio miss its target by far. Move a case that passes to defaultCases.
func TestKnownFailingRadioCases(t *testing.T) {
	for name, errorPattern := range map[string]string{
		"multihop-dark-after-report": "totals fail|is published after",
		"multihop-hidden-addresses":  "totals fail|is published after|is not published",
		"multihop-overload":          "the goodput is",
		"nat-multihop-overload":      "is published after",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.Expect(t, name, errorPattern, findRadioCase(name).checkSeeds)
		})
	}
}

// Every reading that was available by the cutoff is live here, also if its meter then goes dark.
func TestStormDuringACollectionOmitsNoAvailableReading(t *testing.T) {
	for _, name := range []string{"multihop-waves", "relays-mixed-waves", "relays-fleet"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := findRadioCase(name)
			c.ignoresDarkMeters = false
			knownbug.Expect(t, "storm-omits-available-readings", "totals fail", c.checkSeeds)
		})
	}
}

func findRadioCase(name string) radioCase {
	cases := slices.Concat(radioCases, recoveryCases)
	return cases[slices.IndexFunc(cases, func(c radioCase) bool { return c.name == name })]
}

// checkSeeds applies the rule of TestRadio to 20 seeds, and returns as soon as they cannot meet it.
func (c radioCase) checkSeeds() error {
	const seedCount = 20
	failedCount := 0
	for index := range uint64(seedCount) {
		m, _ := c.measureSeed(*firstSeed + index)
		if len(m.failures) > 0 {
			return errors.New(m.failures[0])
		}
		failedCount += len(m.current) - c.countPassed(m.current)
		if limit := seedCount * len(m.current) * (100 - c.getRequiredPercent()) / 100; failedCount > limit {
			return fmt.Errorf("after %d seeds %d totals fail, expected at most %d in %d seeds",
				index+1, failedCount, limit, seedCount)
		}
	}
	return nil
}
