package enrollment

import (
	"path/filepath"

	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/protocol/roster"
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
		options.ScratchDirectory = temporaryPath
		fleet.Deployment = directory.Deployment
		for _, definition := range definitions {
			fleet.Topology.FogNodes = append(fleet.Topology.FogNodes, &rpc.FogNodeStatus{Node: definition})
		}
		if plan, err = planFirstRosters(fleet, meters, options); err != nil {
			return err
		}
		queuePath := filepath.Join(filepath.Dir(directory.GetOperatorConfigPath()), QueueName)
		if err := plan.StorePhaseNaming(queuePath); err != nil {
			return err
		}
		plan.Placement.FogNodes = definitions
		_, err = plan.WriteFile(filepath.Join(temporaryPath, InitialProposalName))
		return err
	})
	return plan, err
}

// planFirstRosters is PlanChanges for an empty fleet. A row that can conflict with no other is applied only in its
// neighborhood's batch, so that the planner never indexes every meter.
func planFirstRosters(fleet *Fleet, file *inventory.ChangeFile, options Options) (*Plan, error) {
	p, err := newChangePlanner(fleet, file, options)
	if err != nil {
		return nil, err
	}
	if err := p.normalizeLabels(false); err != nil {
		return nil, err
	}
	isKeyRepeated, isReplaced := file.FindRepeatedKeys(), map[string]bool{}
	for _, change := range file.All() {
		isReplaced[change.Replaces] = true
	}
	p.isInitial, p.applyDeferredRow = true, func(n *neighborhood, index int) {
		change := file.Get(index)
		p.recordJoin(n, roster.Member{ID: change.Meter, Key: change.Key})
		n.recordLabels(change.Meter, labelInput{Labels: change.Labels})
	}
	return p.planRows(func(index int, change *inventory.Change) error {
		if _, isRepeated := file.FindMeter(change.Meter); isRepeated || change.Action != inventory.ActionAdd ||
			isReplaced[change.Meter] || isKeyRepeated(change.Key) {
			return p.applyChange(change)
		}
		n, err := p.findOrCreateNeighborhood(change.Site)
		if err == nil {
			n.isRequested, n.deferredRows = true, append(n.deferredRows, uint32(index))
		}
		return err
	})
}
