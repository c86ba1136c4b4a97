// Package clusterversion numbers the sets of commands and stored formats that the servers may use.
// The center replicates the version in force, and only an operator's finalization or a restore changes it.
// See docs/upgrading.md.
package clusterversion

import (
	"fmt"
	"strings"
)

// Version is a cluster version.
type Version uint32

const (
	// V4 is the version of every release that states none.
	V4 Version = 4
	// V5 is the first version with an explicit finalization.
	V5 Version = 5
	// V6 corrects the effects of commands of V5, and adds the fields that those corrections need.
	V6 Version = 6

	// Oldest is the lowest version under which this program runs.
	Oldest = V4
	// Latest is the highest, and that of a new deployment.
	Latest = V6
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

const programFormat = "(cluster version %d)"

// DescribeProgram returns the text with which a fog node registers: its software version, and Latest.
// A center node of V4 stores that text unchanged, but would drop a new field.
func DescribeProgram(softwareVersion string) string {
	return softwareVersion + " " + fmt.Sprintf(programFormat, Latest)
}

// ParseProgram is the inverse of DescribeProgram. latest is V4 if description does not state it.
func ParseProgram(description string) (softwareVersion string, latest Version) {
	if index := strings.LastIndex(description, " ("); index >= 0 {
		if _, err := fmt.Sscanf(description[index+1:], programFormat, &latest); err == nil {
			return description[:index], latest
		}
	}
	return description, V4
}
