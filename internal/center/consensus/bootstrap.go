package consensus

import (
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"fogsum.example/fogsum/internal/center/consensus/core"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// ErrNotEmpty means that Bootstrap or Restore refused to overwrite a node's state.
var ErrNotEmpty = errors.New("the data directory already holds center state")

// Bootstrap makes config.Peers the members of a new, empty cluster. Run it once
// on each founding node, or on only one of them, before the first Open.
func Bootstrap(config Config) error {
	// Founders that disagree on the members get different cluster IDs.
	hash := fnv.New64a()
	_, _ = fmt.Fprint(hash, slices.Sorted(maps.Keys(config.Peers))) // A hash never fails.
	checkpoint := core.NewInitialCheckpoint(hash.Sum64()|1, 1, config.Peers)
	return initializeDatabase(config, func(d *database) error {
		return (&stagedTables{database: d}).install(checkpoint, &raftpb.HardState{})
	})
}

// initializeDatabase runs initialize on a database that belongs to no cluster.
func initializeDatabase(config Config, initialize func(*database) error) (err error) {
	if _, found := config.Peers[config.Node]; !found {
		return fmt.Errorf("peers does not include this node, %d", config.Node)
	}
	d, err := openDatabase(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.close()) }()
	var applied rpc.RaftCheckpoint
	if err := d.readRecord(appliedKey, &applied); err != nil {
		return err
	}
	if applied.Membership != nil {
		return fmt.Errorf("%s: %w", config.Directory, ErrNotEmpty)
	}
	return initialize(d)
}
