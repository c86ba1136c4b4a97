package export

// rowSet has one bit for each neighborhood and interval.
type rowSet map[rowSetKey]uint64

type rowSetKey struct {
	neighborhood string
	wordIndex    uint32
}

func (s rowSet) add(neighborhood string, interval uint32) (isNew bool) {
	isNew = !s.contains(neighborhood, interval)
	s[rowSetKey{neighborhood, interval / 64}] |= 1 << (interval % 64)
	return isNew
}

func (s rowSet) contains(neighborhood string, interval uint32) bool {
	return s[rowSetKey{neighborhood, interval / 64}]&(1<<(interval%64)) != 0
}
