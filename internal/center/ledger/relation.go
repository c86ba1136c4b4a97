package ledger

import (
	"cmp"
	"math"

	"github.com/RaduBerinde/btreemap"
)

// relation is a copy-on-write set of pairs, indexed by the first element.
type relation struct {
	pairs *btreemap.BTreeMap[uint64, struct{}]
}

func newRelation() relation { return relation{btreemap.New[uint64, struct{}](treeDegree, cmp.Compare)} }

func encodePair(key, value uint32) uint64 { return uint64(key)<<32 | uint64(value) }

func (r relation) clone() relation { return relation{r.pairs.Clone()} }

func (r relation) addPair(key, value uint32) {
	r.pairs.ReplaceOrInsert(encodePair(key, value), struct{}{})
}

func (r relation) deletePair(key, value uint32) { r.pairs.Delete(encodePair(key, value)) }

// listRelated returns getRecord of each value paired with key, in ascending order.
func listRelated[T any](r relation, key uint32, getRecord func(uint32) T) (records []T) {
	for pair := range r.pairs.Ascend(btreemap.GE(encodePair(key, 0)), btreemap.LE(encodePair(key, math.MaxUint32))) {
		records = append(records, getRecord(uint32(pair)))
	}
	return records
}
