// Package clusterversion numbers the sets of commands and stored formats that the servers may use.
// The center replicates the version in force, and only an operator's finalization or a restore changes it.
// See docs/upgrading.md.
package clusterversion

import "fmt"

// Version is a cluster version.
type Version uint32

const (
	// V4 is the version of every release that states none.
	V4 Version = 4
	// V5 is the first version with an explicit finalization.
	V5 Version = 5

	// Oldest is the lowest version under which this program runs.
	Oldest = V4
	// Latest is the highest, and that of a new deployment.
	Latest = V5
)

// Decode returns the version in a message field. A program of V4 leaves the field zero.
func Decode(field uint32) Version { return max(Version(field), V4) }

// Require returns an error for the operator unless v is at least required. feature is a noun phrase.
func (v Version) Require(required Version, feature string) error {
	if v >= required {
		return nil
	}
	return fmt.Errorf("%s needs cluster version %d, and the cluster is at version %d: upgrade every center and "+
		"fog node, then run fogsum upgrade finalize", feature, required, v)
}
