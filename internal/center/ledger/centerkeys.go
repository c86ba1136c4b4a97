package ledger

import (
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// GetCenterKeySerial returns the serial of the center's keys in the latest roster.
// Its signing key signs the group's routes and outcomes, so the log, and not the
// files of a node, decides when a rotation takes effect.
func (g *Group) GetCenterKeySerial() uint16 {
	if latest := g.GetLatestRoster(); latest != nil {
		return latest.Center.Serial
	}
	return 0
}

// checkCenterKeys stops a node that cannot sign for group. Any other key or interval would make
// its copy of a withheld outcome differ from the others.
func checkCenterKeys(d *deployment.Deployment, group *Group) error {
	_, err := d.FindCenterKeys(group.GetCenterKeySerial())
	r := group.GetLatestRoster()
	if r != nil && r.Format != roster.LegacyFormat && r.IntervalLength != d.Timing.Interval {
		err = fmt.Errorf("timing.interval is %s, expected the roster's %s", d.Timing.Interval, r.IntervalLength)
	}
	if err != nil {
		return fmt.Errorf("neighborhood %q: %w; copy the current deployment.yaml and secrets.pem to this node",
			group.Id, err)
	}
	return nil
}

// recordCenterKey fixes the signing key of the serial of r, which the proposer has compared with its own.
func (u *update) recordCenterKey(r *roster.Roster) {
	if r.Format == roster.LegacyFormat {
		return
	}
	for len(u.Metadata.CenterSigningKeys) <= int(r.Center.Serial) {
		u.Metadata.CenterSigningKeys = append(u.Metadata.CenterSigningKeys, nil)
	}
	if key := &u.Metadata.CenterSigningKeys[r.Center.Serial]; len(*key) == 0 {
		*key = slices.Clone(r.Center.Signing[:])
	}
}
