package ledger

// Invariant: a node applies a command only if its deployment file has the ID, the timing and the keys that
// the log has fixed. Otherwise it stops, so no local file can make its records differ from the others'.

import (
	"bytes"
	"fmt"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

func encodeTiming(timing deployment.Timing) *ledgerpb.Timing {
	return &ledgerpb.Timing{
		IntervalNs: int64(timing.Interval), CutoffNs: int64(timing.Cutoff), DeadlineNs: int64(timing.Deadline),
	}
}

func decodeTiming(timing *ledgerpb.Timing) deployment.Timing {
	return deployment.Timing{
		Interval: time.Duration(timing.GetIntervalNs()), Cutoff: time.Duration(timing.GetCutoffNs()),
		Deadline: time.Duration(timing.GetDeadlineNs()),
	}
}

// adoptDeployment fixes the ID and the timing with those of command, unless an earlier one has.
func (u *update) adoptDeployment(command *ledgerpb.Command) error {
	if u.Metadata.Timing != nil {
		return nil
	}
	u.Metadata.Timing, u.timing = command.Timing, decodeTiming(command.Timing)
	if err := u.timing.Validate(); err != nil {
		return Rejectf("command is malformed: %v", err)
	}
	if u.AwaitsBootstrapID() {
		u.Metadata.BootstrapId = command.BootstrapId
	}
	if len(u.Metadata.DeploymentId) == 0 {
		u.Metadata.DeploymentId = command.DeploymentId
	}
	return nil
}

// checkDeployment fails if d contradicts metadata.
func checkDeployment(d *deployment.Deployment, metadata *ledgerpb.Metadata) error {
	if id := metadata.DeploymentId; len(id) > 0 && !bytes.Equal(id, d.ID) {
		return fmt.Errorf("the ledger belongs to deployment %x, expected %x", id, []byte(d.ID))
	}
	if stored := decodeTiming(metadata.Timing); metadata.Timing != nil && stored != d.Timing {
		return fmt.Errorf("timing in deployment.yaml is %+v, expected the ledger's %+v; put those values back, and "+
			"change a cutoff or deadline with fogsum mesh set", d.Timing, stored)
	}
	for serial, local := range d.ListCenterKeys() {
		if keys := metadata.CenterSigningKeys; serial < len(keys) && len(keys[serial]) > 0 &&
			!bytes.Equal(keys[serial], local.Signing[:]) {
			return fmt.Errorf("the center's keys of serial %d differ from the ledger's; copy deployment.yaml and "+
				"secrets.pem from another center node", serial)
		}
	}
	return nil
}
