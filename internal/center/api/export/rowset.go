package export

import (
	"fmt"
	"strconv"
	"strings"
)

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

func (s rowSet) containsAll(other rowSet) bool {
	for key, word := range other {
		if word&^s[key] != 0 {
			return false
		}
	}
	return true
}

func (s rowSet) addAll(other rowSet) {
	for key, word := range other {
		s[key] |= word
	}
}

// MarshalText returns the key's form in a day's index.
func (k rowSetKey) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%d/%s", k.wordIndex, k.neighborhood), nil
}

// UnmarshalText is the inverse of MarshalText.
func (k *rowSetKey) UnmarshalText(text []byte) error {
	number, neighborhood, _ := strings.Cut(string(text), "/")
	wordIndex, err := strconv.ParseUint(number, 10, 32)
	*k = rowSetKey{neighborhood, uint32(wordIndex)}
	return err
}
