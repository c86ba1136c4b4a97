package roster

import "slices"

// Operation is a change of one neighborhood's members. It states a result, so applying it again changes nothing.
type Operation struct {
	// Join lists the meters that are members afterwards. Each replaces a member that has its ID and another key.
	Join []Member
	// Leave lists the IDs that are no members afterwards, unless Join has them too.
	Leave []string
}

// Apply returns the slots after o, which takes effect at interval, and leaves slots unchanged. A removal sets or
// lowers Until, and a join appends a slot. interval must not be 0.
func (o Operation) Apply(slots []Member, interval uint32) []Member {
	isLeaving, isPresent := make(map[string]bool, len(o.Leave)), map[string]bool{}
	for _, id := range o.Leave {
		isLeaving[id] = true
	}
	joining, result := IndexByID(o.Join), slices.Clone(slots)
	for slot, member := range slots {
		switch joiner, isJoining := joining[member.ID]; {
		case member.Until != 0 && member.Until <= interval:
		case isJoining && joiner.Key == member.Key && member.Until == 0:
			isPresent[member.ID] = true
		case isJoining || isLeaving[member.ID]:
			result[slot].Until = interval
		}
	}
	return append(result, slices.DeleteFunc(enrollMembers(o.Join, interval), func(joiner Member) bool {
		return isPresent[joiner.ID]
	})...)
}

// ApplyToMembers is Apply for a membership: members and the result have no removed slots, and no meaningful From.
func (o Operation) ApplyToMembers(members []Member) []Member {
	return SelectRemaining(o.Apply(members, 1))
}

// IndexByID maps the ID of each of members to it.
func IndexByID(members []Member) map[string]Member {
	index := make(map[string]Member, len(members))
	for _, member := range members {
		index[member.ID] = member
	}
	return index
}
