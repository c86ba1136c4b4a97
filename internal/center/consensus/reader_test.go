package consensus

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/go-cmp/cmp"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/keyvalue/keyvaluetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// runRandomOperations returns the results of a fixed sequence of operations.
func runRandomOperations(tx Transaction) (results []string) {
	random := rand.New(rand.NewPCG(1, 2))
	drawKey := func() []byte {
		prefixes := []byte{
			keyvalue.MinKeyPrefix - 1, keyvalue.MinKeyPrefix, 0x80, keyvalue.MaxKeyPrefix, keyvalue.MaxKeyPrefix + 1,
		}
		if random.IntN(10) == 0 {
			return nil
		}
		return []byte{prefixes[random.IntN(len(prefixes))], byte(random.IntN(4))}
	}
	for i := range 500 {
		value, found, err := tx.Get(drawKey())
		results = append(results,
			fmt.Sprint(string(value), found, err, tx.Set(drawKey(), make([]byte, i%3)), tx.Delete(drawKey())))
		err = tx.Scan(drawKey(), drawKey(), func(key, value []byte) bool {
			results = append(results, fmt.Sprintf("%x %x %v", key, value, tx.Set(drawKey(), []byte{byte(i)})))
			return random.IntN(5) > 0
		})
		results = append(results, fmt.Sprint(err))
	}
	return results
}

func TestMemoryStoreMatchesPebble(t *testing.T) {
	d, err := openDatabase(newCluster(t, 1).nodes[0].config)
	requireNoError(t, err)
	requireNoError(t, errors.Join(d.updateState(&rpc.RaftCheckpoint{}, pebble.NoSync, func(tx Transaction) error {
		difference := cmp.Diff(runRandomOperations(tx), runRandomOperations(keyvaluetest.NewMemoryStore()))
		if difference != "" {
			t.Error(difference)
		}
		return nil
	}), d.close()))
}
