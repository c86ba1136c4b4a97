package enrollmentpb

import "fogsum.example/fogsum/internal/protocol/roster"

// IsScheduled reports whether r starts beyond any notice from its signing, as a routine renewal does.
func IsScheduled(r *roster.Roster) bool {
	return r.IntervalLength > 0 && r.FirstInterval > r.IssuedInterval+uint32(MaxNotice/r.IntervalLength)+1
}
