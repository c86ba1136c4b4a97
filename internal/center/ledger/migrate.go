package ledger

// The files migrate*.go open the data of the releases before cluster version 4. No live rule depends on them.
//
// Such an upgrade stops every node, and each drops the log entries that it has applied. What remains is
// the end of the log, which a crash or the loss of the quorum left unapplied. Its commands may have been
// confirmed, and another node may have applied them under the earlier release. So each is replayed with exactly
// that effect, counters included, before migrate_records.go converts the records. No caller awaits its result.
//
// Each format's file has the commands that differ from the next format's, and calls the live rules for the rest.
// TestNodesUpgradedAtAnyLogIndexAgreeWithTheRelease fails if a change of those affects a replay.
// See journal/ledger-migration.md.

import (
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// migration is an update of records in a format before clusterversion.Oldest. It can call the live rules, and they
// cannot call it.
type migration struct{ *update }

// replayHooks extend the two steps that every command shares. Only a replay sets them.
type replayHooks struct {
	// prepareGroup modifies a group that is about to replace previous, which may be nil.
	prepareGroup func(group, previous *Group)
	// prepareMesh does so for a mesh, and reports whether its routes change.
	prepareMesh func(previous, mesh *ledgerpb.Mesh) bool
}

// IsOutdated implements consensus.Upgrader.
func (*Ledger) IsOutdated(entry []byte) bool {
	return len(entry) > 0 && entry[0] > 0 && clusterversion.Version(entry[0]) < clusterversion.Oldest
}

// replayEntry is applyEntry for records of a format before clusterversion.Oldest.
func (u migration) replayEntry(entry []byte) error {
	format := u.Metadata.FormatVersion
	command, err := decodeCommand(entry, max(format, 1))
	if err == nil {
		err = u.setTime(command)
	}
	if err != nil {
		return err
	}
	u.Metadata.DeploymentId = u.signer.Deployment.ID // These commands carry neither an ID nor a timing.
	switch format {
	case 1:
		u.hooks.prepareGroup = (*Group).normalizeFormat1
		return u.replayFormat1(command, entry[1:])
	case 2:
		u.hooks.prepareMesh = u.updateFormat2Link
		return u.replayFormat2(command)
	}
	u.activateRestore()
	return u.replayFormat3(command)
}
