package roster

import "fmt"

// The privacy floor. A roster may be stricter, never looser.
const (
	floorMinIncluded        = 5
	floorMaxMissingPermille = 100
)

// Limits decide which included sets may be decrypted.
type Limits struct {
	// MinIncluded is the size of the smallest included set, at least 5.
	MinIncluded int
	// MaxMissingPermille is the largest missing fraction of the enrolled meters,
	// in thousandths, at most 100.
	MaxMissingPermille int
}

// DefaultLimits returns the privacy floor: 5 meters, and at most 10% missing.
func DefaultLimits() Limits {
	return Limits{MinIncluded: floorMinIncluded, MaxMissingPermille: floorMaxMissingPermille}
}

// CountRequired returns the lowest includedCount that meets both limits. It
// exceeds enrolledCount if the neighborhood is too small to publish.
func (l Limits) CountRequired(enrolledCount int) int {
	return max(floorMinIncluded, l.MinIncluded, enrolledCount-enrolledCount*l.MaxMissingPermille/1000)
}

// Permit reports whether a total of includedCount of enrolledCount meters may
// be decrypted.
func (l Limits) Permit(includedCount, enrolledCount int) bool {
	return includedCount >= l.CountRequired(enrolledCount) && includedCount <= enrolledCount
}

// Validate rejects limits that are looser than the privacy floor.
func (l Limits) Validate() error {
	if err := checkRange("min_included", l.MinIncluded, floorMinIncluded, MaxSlotCount); err != nil {
		return err
	}
	return checkRange("max_missing_permille", l.MaxMissingPermille, 0, floorMaxMissingPermille)
}

func checkRange(field string, value, minimum, maximum int) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s is %d, expected %d to %d", field, value, minimum, maximum)
	}
	return nil
}
