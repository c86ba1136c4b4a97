package ledger

import (
	"bytes"
	"sync"

	"fogsum.example/fogsum/internal/center/keyvalue"
)

// EnrolledCounts counts the meters of an interval in any stored epoch. An interval that a restore holds stays
// pending after State has dropped its roster. It is safe for concurrent use.
type EnrolledCounts struct {
	// runs maps the number of a neighborhood to the enrolledRun that was read last.
	runs sync.Map
}

// enrolledRun is the enrolled count of the intervals from <= t < to.
type enrolledRun struct {
	// signature is that of the latest roster. Every change to any epoch replaces it.
	signature       []byte
	from, to, count uint32
}

// CountEnrolled returns the number of meters that group has in interval.
func (c *EnrolledCounts) CountEnrolled(reader keyvalue.Reader, group *Group, interval uint32) (uint32, error) {
	if r := group.FindRoster(interval); r != nil {
		return uint32(r.Enrolled(interval).Count()), nil
	}
	latest := group.GetLatestRoster()
	if latest == nil || interval < group.FirstInterval {
		return 0, nil
	}
	value, _ := c.runs.Load(group.Number)
	run, _ := value.(enrolledRun)
	if bytes.Equal(run.signature, latest.Signature) && run.from <= interval && interval < run.to {
		return run.count, nil
	}
	r, from, to, err := readRosterInForce(reader, group.Number, interval)
	if r == nil {
		return 0, err
	}
	run = enrolledRun{bytes.Clone(latest.Signature), from, to, uint32(r.Enrolled(interval).Count())}
	for _, member := range r.Members {
		for _, boundary := range []uint32{member.From, member.Until} {
			if boundary <= interval {
				run.from = max(run.from, boundary)
			} else {
				run.to = min(run.to, boundary)
			}
		}
	}
	c.runs.Store(group.Number, run)
	return run.count, nil
}
