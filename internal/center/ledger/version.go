package ledger

// The first byte of a log entry is the cluster version that its proposer knew, and Metadata.FormatVersion
// is the highest such byte so far. Invariants:
//   - Only Finalize, or the first entry of an empty ledger, has a version above the ledger's.
//   - Under an earlier cluster version, an entry has exactly the effect that it has in the release of
//     that version. That release ignores the fields that it does not know, so this one must too.
//   - A node stops at an entry or snapshot of a version that it does not support.

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// emptyFormat is Metadata.FormatVersion before the first log entry.
const emptyFormat = 0

// GetVersion returns the cluster version.
func (s *State) GetVersion() clusterversion.Version {
	if s.Metadata.FormatVersion == emptyFormat {
		return clusterversion.Latest
	}
	return max(clusterversion.Version(s.Metadata.FormatVersion), clusterversion.Oldest)
}

// HasVersion reports whether the cluster version is at least required.
func (s *State) HasVersion(required clusterversion.Version) bool {
	return s.Metadata.FormatVersion >= uint32(required)
}

// RequireVersion returns a Rejection that names feature, unless the cluster version is at least required.
// A proposer calls it before it proposes a command or field of that version.
func (s *State) RequireVersion(required clusterversion.Version, feature string) error {
	if err := s.GetVersion().Require(required, feature); err != nil {
		return &Rejection{Message: err.Error(), requiredVersion: required}
	}
	return nil
}

// EncodeCommand returns the log entry of command, with the proposer's deployment and time now.
func (l *Ledger) EncodeCommand(command *ledgerpb.Command, now time.Time) []byte {
	d, version := l.signer.Deployment, l.GetState().GetVersion()
	command.NowUnixMs, command.DeploymentId, command.Timing = now.UnixMilli(), d.ID, encodeTiming(d.Timing)
	if command.GetFinalize() != nil {
		version = clusterversion.Latest
	}
	return appendMessage([]byte{byte(version)}, command)
}
