package consensus

import (
	"errors"
	"fmt"

	"fogsum.example/fogsum/internal/center/consensus/core"
)

// ErrUnappliedLog means that an earlier release stopped with a command that this one cannot apply.
var ErrUnappliedLog = errors.New("nothing was changed: run all center nodes once more with the previous release " +
	"and without fog nodes, stop them with SIGTERM, and repeat the upgrade. If the other nodes already serve, " +
	"start this one with an empty data directory instead")

// Upgrader is a StateMachine whose commands have had other formats in earlier releases.
type Upgrader interface {
	// IsOutdated reports whether command has such a format.
	IsOutdated(command []byte) bool
	// CheckOutdated returns an error if the loaded state machine cannot apply an outdated command.
	CheckOutdated(command []byte) error
}

// upgradeLog checks the outdated commands that state has not applied, and deletes the applied
// log if that has any. A peer that lacks those then gets a snapshot, and never has to apply them.
func (n *Node) upgradeLog(upgrader Upgrader, state *core.State) error {
	applied, hasAppliedOutdated := core.Position{Term: state.Applied.Term, Index: state.Applied.Index}, false
	for _, entry := range state.Entries {
		switch command := core.GetCommand(entry); {
		case !upgrader.IsOutdated(command):
		case entry.GetIndex() <= applied.Index:
			hasAppliedOutdated = true
		default:
			if err := upgrader.CheckOutdated(command); err != nil {
				return fmt.Errorf("log entry %d is not applied, %w; %w", entry.GetIndex(), err, ErrUnappliedLog)
			}
		}
	}
	appliedCount := applied.Index - state.Compacted.Index
	// Core.New reports an applied index outside the log.
	if !hasAppliedOutdated || appliedCount > uint64(len(state.Entries)) {
		return nil
	}
	state.Compacted, state.Entries = applied, state.Entries[appliedCount:]
	return n.writer.commitWrites([]core.Write{{HardState: state.HardState, Compact: applied}})
}
