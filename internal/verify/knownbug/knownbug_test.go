package knownbug

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyTheExpectedErrorPasses(t *testing.T) {
	for _, c := range []struct {
		err               error
		isFailureExpected bool
	}{
		{errors.New("total 7 is pending"), false},
		{errors.New("connection refused"), true},
		{nil, true},
	} {
		recorder := &failureRecorder{TB: t}
		Expect(recorder, "example", `total \d+ is pending`, func() error { return c.err })
		if recorder.hasFailed != c.isFailureExpected {
			t.Errorf("error %v: failed = %t, expected %t", c.err, recorder.hasFailed, c.isFailureExpected)
		}
	}
}
