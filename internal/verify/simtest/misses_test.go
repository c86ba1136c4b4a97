package simtest

import (
	"flag"
	"slices"
	"strings"
	"testing"
)

var areMissesFatal = flag.Bool("misses", false, "fail, instead of skipping, on a target that is known to be missed")

// knownMisses lists the tests whose target for time, airtime or included meters the system does not meet.
// README.md has the figures. Remove an entry when its test passes with -misses.
var knownMisses = []string{
}

// failTarget ends a test that has missed its target. Call it after every check of a promise, which
// no entry of knownMisses excuses.
func failTarget(t *testing.T, format string, arguments ...any) {
	t.Helper()
	isKnown := slices.ContainsFunc(knownMisses, func(prefix string) bool { return strings.HasPrefix(t.Name(), prefix) })
	if isKnown && !*areMissesFatal {
		t.Skipf("known miss: "+format, arguments...)
	}
	t.Fatalf(format, arguments...)
}
