package gateway

// Disposition is what became of a datagram from the meter link.
type Disposition uint8

// The dispositions. Only Accepted and Relayed datagrams can change any state.
const (
	Accepted Disposition = iota
	// Relayed datagrams were authenticated, and passed to the leader.
	Relayed
	// Replayed datagrams repeat an earlier one.
	Replayed
	// Late datagrams arrived after the freeze or the outcome of their interval.
	Late
	// OutOfRange reports have an interval outside the meter's enrollment, in the
	// future, or expired.
	OutOfRange
	// Unavailable datagrams were valid, and could not be served yet.
	Unavailable
	Malformed
	Oversized
	UnknownMeter
	// Forged datagrams have a wrong tag.
	Forged
	// DispositionCount is the number of dispositions.
	DispositionCount
)

func (d Disposition) String() string {
	return [DispositionCount]string{
		"accepted", "relayed", "replayed", "late", "out_of_range", "unavailable", "malformed", "oversized",
		"unknown_meter", "forged",
	}[d]
}

// SelectDisposition returns Accepted for a datagram with new content, and otherwise Replayed.
func SelectDisposition(isNew bool) Disposition {
	if isNew {
		return Accepted
	}
	return Replayed
}
