package enrollment

import (
	"path/filepath"

	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// InitialProposalName is the proposal's file name in a new deployment directory.
const InitialProposalName = "initial.proposal"

// CreateDeployment writes a deployment directory that also holds the proposal
// of the first rosters. checks has only ReviewProposal and AskConfirmation. After an error, path is unchanged.
func CreateDeployment(
	path string, spec provision.Spec, meters *inventory.ChangeFile, options Options, checks Fleet,
) (plan *Plan, err error) {
	err = atomicfile.CreateDirectory(path, func(temporaryPath string) error {
		directory, err := provision.Create(temporaryPath, spec)
		if err != nil {
			return err
		}
		definitions, err := admin.DefineFogNodes(directory, spec.Fogs)
		if err != nil {
			return err
		}
		fleet := &checks
		fleet.Deployment = directory.Deployment
		for _, definition := range definitions {
			fleet.Topology.FogNodes = append(fleet.Topology.FogNodes, &rpc.FogNodeStatus{Node: definition})
		}
		if plan, err = PlanChanges(fleet, meters, options); err != nil {
			return err
		}
		plan.Placement.FogNodes = definitions
		_, err = plan.WriteFile(filepath.Join(temporaryPath, InitialProposalName))
		return err
	})
	return plan, err
}
