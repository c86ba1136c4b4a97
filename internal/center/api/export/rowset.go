package export

// rowSet has one bit for each neighborhood and interval.
type rowSet map[rowSetKey]uint64

type rowSetKey struct {
	neighborhood string
	wordIndex    uint32
}

func (s rowSet) add(neighborhood string, interval uint32) (isNew bool) {
	key, bit := rowSetKey{neighborhood, interval / 64}, uint64(1)<<(interval%64)
	isNew = s[key]&bit == 0
	s[key] |= bit
	return isNew
}
