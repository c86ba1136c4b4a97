package ledger

import (
	"fmt"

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
	local, err := d.FindCenterKeys(group.GetCenterKeySerial())
	switch latest := group.GetLatestRoster(); {
	case err != nil || latest == nil || latest.Format == roster.LegacyFormat:
	case latest.Center.Signing != local.Signing || latest.Center.Agreement != local.Agreement:
		err = fmt.Errorf("the deployment file has other center keys of serial %d than the roster", local.Serial)
	case latest.IntervalLength != d.Timing.Interval:
		err = fmt.Errorf("timing.interval is %s, expected the roster's %s", d.Timing.Interval, latest.IntervalLength)
	}
	if err != nil {
		return fmt.Errorf("neighborhood %q: %w; copy the current deployment.yaml and secrets.pem to this node",
			group.Id, err)
	}
	return nil
}
