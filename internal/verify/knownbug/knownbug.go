// Package knownbug marks a test as expected to fail. docs/known-issues.md lists each such bug.
package knownbug

import (
	"regexp"
	"testing"
)

// Expect runs check, which returns an error while the bug called name shows. The test fails if check returns
// nil, or an error that does not match the regular expression errorPattern.
func Expect(t testing.TB, name, errorPattern string, check func() error) {
	t.Helper()
	switch err := check(); {
	case err == nil:
		t.Errorf("known bug %s did not show: make this an ordinary test, and remove it from docs/known-issues.md", name)
	case !regexp.MustCompile(errorPattern).MatchString(err.Error()):
		t.Errorf("known bug %s: error %q does not match %q", name, err, errorPattern)
	default:
		t.Logf("known bug %s: %v", name, err)
	}
}
