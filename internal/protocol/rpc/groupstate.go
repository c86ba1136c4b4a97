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
