package authority

// A proposal changes few neighborhoods, so compareBase alone would let an outdated copy of the archive sign it. The
// chains would then fork, and the rules would lack the retirements and moves of the missing signings.

import (
	"fmt"
	"strconv"
)

func (a *archive) recordVersion(number, version uint32) {
	if a.VersionByNumber == nil {
		a.VersionByNumber = map[uint32]uint32{}
	}
	a.VersionByNumber[number] = version
}

// checkCenterVersions fails if the center holds a roster that the archive lacks, outside the proposal.
func (r *Review) checkCenterVersions() error {
	if r.isReset() {
		return nil
	}
	isProposed := map[uint32]bool{}
	for _, e := range r.entries {
		isProposed[e.Neighborhood] = e.BaseVersion > 0
	}
	for _, center := range r.proposal.CenterVersions {
		if isProposed[center.Neighborhood] || center.Version <= r.archive.VersionByNumber[center.Neighborhood] {
			continue
		}
		stored, err := r.archive.readNeighborhood(center.Neighborhood)
		if err != nil {
			return err
		}
		name, version, isOpen := fmt.Sprint("number ", center.Neighborhood), uint32(0), false
		if latest := stored.schedule.GetLatest(); latest != nil {
			name, version, isOpen = strconv.Quote(latest.NeighborhoodID), uint32(latest.Version), !latest.IsClosing()
			r.archive.recordVersion(center.Neighborhood, version)
		}
		// A reset signs nothing for a forged closure of a neighborhood that has no meters here.
		if center.Version > version && (isOpen || !center.IsClosure) {
			return fmt.Errorf("neighborhood %s: %w", name, describeMissingVersion(center.Version, version))
		}
	}
	return nil
}

func describeMissingVersion(centerVersion, archivedVersion uint32) error {
	return fmt.Errorf("the center holds version %d, but this archive ends at version %d; use the latest copy of the "+
		"authority's directory or, if a stolen key signed that version, run fogsum roster reset",
		centerVersion, archivedVersion)
}
