package rpc

import "slices"

// IsSettled reports whether interval has an outcome, is held after a restore, or
// precedes the first roster.
func (s *GroupState) IsSettled(interval uint32) bool {
	_, found := slices.BinarySearch(s.GetSettled(), interval)
	return found || interval < s.GetSettledBefore()
}

// IsFrozen reports whether interval is frozen and not settled.
func (s *GroupState) IsFrozen(interval uint32) bool {
	_, found := slices.BinarySearch(s.GetFrozen(), interval)
	return found
}

// IsDecided reports whether interval is frozen or settled.
func (s *GroupState) IsDecided(interval uint32) bool {
	return s.IsSettled(interval) || s.IsFrozen(interval)
}

// CountUnsettledBefore returns the number of consecutive unsettled intervals just before interval.
func (s *GroupState) CountUnsettledBefore(interval uint32) uint32 {
	first := s.GetSettledBefore()
	if index, _ := slices.BinarySearch(s.GetSettled(), interval); index > 0 {
		first = s.Settled[index-1] + 1
	}
	return interval - min(first, interval)
}
