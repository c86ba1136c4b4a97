package service

import (
	"context"
	"errors"
	"slices"

	"fogsum.example/fogsum/internal/center/admission"
	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// maxConfigBytes is the size of the rosters and grants after which a response
// refuses further GetConfig operations, so that it fits a 16 MiB message.
const maxConfigBytes = 8 << 20

// Respond returns the response to request. applied is what the ledger's Apply
// returned for the entry from Prepare, or nil if there was no entry. reader must
// contain that entry's writes. The response shares memory with the ledger's state,
// so the caller does not modify it.
//
// Group states and assignment come from one ledger state.
func (s *Service) Respond(
	ctx context.Context, reader keyvalue.Reader, node uint32, request *rpc.ExchangeRequest, applied any,
) (*rpc.ExchangeResponse, error) {
	state, written := s.ledger.GetState(), &rpc.ExchangeResponse{}
	if applied != nil {
		result, err := ledger.UnwrapResult(applied)
		if err != nil {
			return nil, err
		}
		state, written = result.State, result.Exchange
	}
	record := state.GetFogNode(node)
	if record == nil {
		return nil, ledger.NewUnknownNodeError(node)
	}
	// Reads report it too: a follower never writes, and while its incarnation is
	// stale no view can include it. Incarnations only increase, so a lagging state
	// cannot report it wrongly. One below the history predates the restore, also if the node was added since.
	if written.StaleIncarnation ||
		request.Incarnation != 0 && request.Incarnation < max(record.Incarnation, state.Metadata.History) {
		return &rpc.ExchangeResponse{StaleIncarnation: true}, nil
	}

	response := &rpc.ExchangeResponse{
		Incarnation: written.Incarnation, Results: make([]*rpc.Result, len(request.Operations)),
		ClusterVersion: uint32(state.GetVersion()),
	}
	tasks := s.listNodeTasks(reader, state, node, request, response)
	writeResults, configBytes := written.Results, 0
	for index, operation := range request.Operations {
		var result *rpc.Result
		if isRead(operation) || applied == nil { // Without an entry, each write is a redundant Count.
			result = authorizeRead(state, node, operation, &configBytes)
		} else {
			result, writeResults = writeResults[0], writeResults[1:]
		}
		response.Results[index] = result
		if result.State != nil {
			group := state.GetGroup(operation.Neighborhood)
			result.HeldBefore = group.GetHoldLimit()
			result.HasInformedMajority = request.AssignmentVersion == record.AssignmentVersion &&
				s.hasInformedMajority(state, group.Mesh, node)
		}
		if result.Code == rpc.Code_CODE_OK && hasPayload(operation) || isRedirect(state, operation, result) {
			tasks = append(tasks, func() error { return s.addPayload(reader, state, operation, result) })
		}
	}
	return response, s.runInClass(classifyRequest(request), len(tasks), func(index int) error {
		// A queue that is longer than the callers' timeout would otherwise serve only callers that have left.
		if err := ctx.Err(); err != nil {
			return err
		}
		return tasks[index]()
	})
}

// listNodeTasks returns the tasks that add the assignment, the rendezvous nodes and the outcome copies to response.
func (s *Service) listNodeTasks(
	reader keyvalue.Reader, state *ledger.State, node uint32,
	request *rpc.ExchangeRequest, response *rpc.ExchangeResponse,
) (tasks []func() error) {
	if state.GetFogNode(node).AssignmentVersion > request.AssignmentVersion {
		tasks = append(tasks, func() error {
			response.Assignment = s.buildAssignment(state, node)
			return nil
		})
	}
	if len(request.RendezvousMeshes) > 0 {
		tasks = append(tasks, func() (err error) {
			response.RendezvousLists, err = s.listRendezvousNodes(state, node, request.RendezvousMeshes)
			return err
		})
	}
	if request.CopyCursor != nil {
		if response.CopyPage = newCopyPage(state, request.CopyCursor); response.CopyPage.HasMore {
			tasks = append(tasks, func() (err error) {
				if err = s.fillCopyPage(reader, state, node, response.CopyPage); err != nil {
					response.CopyPage = nil
				}
				return ignoreUnavailable(err)
			})
		}
	}
	if request.CopyInventory != nil {
		tasks = append(tasks, func() (err error) {
			response.MissingCopies, err = s.readMissingCopies(reader, state, node, request.CopyInventory)
			return ignoreUnavailable(err)
		})
	}
	return tasks
}

func classifyRequest(request *rpc.ExchangeRequest) admission.Class {
	isConfig := func(operation *rpc.Operation) bool { return operation.GetGetConfig() != nil }
	switch {
	case request.CopyInventory != nil || slices.ContainsFunc(request.Operations, isConfig):
		return admission.Config
	case request.IsBulk():
		return admission.Bulk
	case len(request.Operations) > 0:
		return admission.Total
	default:
		return admission.Poll
	}
}

// authorizeRead returns the result of a read without its payload, and adds the size
// of a GetConfig payload to configBytes.
func authorizeRead(state *ledger.State, node uint32, operation *rpc.Operation, configBytes *int) *rpc.Result {
	group := state.GetAssignedGroup(node, operation.Neighborhood)
	if group == nil {
		return ledger.NewNotAssignedResult(node, operation.Neighborhood)
	}
	result := &rpc.Result{State: group.State}
	if _, isConfig := operation.Kind.(*rpc.Operation_GetConfig); isConfig {
		if *configBytes > maxConfigBytes {
			result.Code, result.Detail = rpc.Code_CODE_TOO_EARLY, "the response is full: repeat the operation"
		}
		for _, r := range group.Rosters {
			*configBytes += r.IDSize + r.MemberCount*(roster.EntrySize+centerlink.GrantSize)
		}
	}
	return result
}

// isRedirect reports whether result may get the route of a neighborhood of which the caller is no replica.
func isRedirect(state *ledger.State, operation *rpc.Operation, result *rpc.Result) bool {
	return result.Code == rpc.Code_CODE_NOT_ASSIGNED && operation.GetLocateMeter() != nil &&
		state.GetGroup(operation.Neighborhood) != nil
}

func hasPayload(operation *rpc.Operation) bool {
	switch operation.Kind.(type) {
	case *rpc.Operation_GetConfig, *rpc.Operation_GetFrozen, *rpc.Operation_Freeze, *rpc.Operation_LocateMeter,
		*rpc.Operation_CheckDiagnostic, *rpc.Operation_GetCapabilities:
		return true
	}
	return false
}

func (s *Service) addPayload(
	reader keyvalue.Reader, state *ledger.State, operation *rpc.Operation, result *rpc.Result,
) (err error) {
	group := state.GetGroup(operation.Neighborhood)
	switch kind := operation.Kind.(type) {
	case *rpc.Operation_GetConfig:
		result.Config, err = s.buildConfig(reader, state, group)
	case *rpc.Operation_GetCapabilities:
		result.Config, err = buildCapabilityConfig(reader, group)
	case *rpc.Operation_GetFrozen:
		if interval := kind.GetFrozen.GetInterval(); group.State.IsSettled(interval) {
			err = addSettled(reader, group, interval, result)
		} else {
			err = s.addFrozen(reader, group, interval, result)
		}
	case *rpc.Operation_Freeze:
		err = s.addFrozen(reader, group, kind.Freeze.GetInterval(), result)
	case *rpc.Operation_CheckDiagnostic:
		err = s.checkDiagnostic(reader, group, kind.CheckDiagnostic, result)
	case *rpc.Operation_LocateMeter:
		return s.addRoute(reader, state, group, kind.LocateMeter.GetMeterKey(), result)
	}
	if s.isHistoryLost(err) {
		result.Code, result.Detail, result.Frozen = rpc.Code_CODE_NOT_FOUND, err.Error(), nil
		return nil
	} else if errors.Is(err, ledger.ErrSegmentUnavailable) {
		result.Code, result.Detail, result.Frozen = rpc.Code_CODE_TOO_EARLY, err.Error(), nil
		return nil
	}
	return err
}

func (s *Service) buildConfig(
	reader keyvalue.Reader, state *ledger.State, group *ledger.Group,
) (*rpc.NeighborhoodConfig, error) {
	route, meshKey, err := s.signRoute(state, group, group)
	if err != nil {
		return nil, err
	}
	config := &rpc.NeighborhoodConfig{Version: group.ConfigVersion, Route: route, MeshPrivateKey: meshKey.Bytes()}
	if config.RendezvousNodes, err = s.encodeRendezvousNodes(state, state.GetMesh(group.Mesh).Definition); err != nil {
		return nil, err
	}
	if config.EarlierKeyRoutes, err = s.signRedirects(state, group, group.GetCenterKeySerial()); err != nil {
		return nil, err
	}
	centerKey := s.getSecrets(group.GetCenterKeySerial()).Agreement
	if formerKey, changedUnixMs, err := state.DeriveFormerMeshKey(group, centerKey); err != nil {
		return nil, err
	} else if formerKey != nil {
		config.FormerMeshPrivateKey, config.MeshKeyChangedUnixMs = formerKey.Bytes(), changedUnixMs
	}
	if config.AddressBackups, err = ledger.ReadAddressBackups(reader, group.Number); err != nil {
		return nil, err
	}
	capabilities, err := ledger.ReadCapabilities(reader, group.Number)
	if err != nil {
		return nil, err
	}
	for _, summary := range group.Rosters {
		r, secrets, err := s.readSecrets(reader, summary)
		if err != nil {
			return nil, err
		}
		epochContext := r.ComputeContext(s.config.Deployment.ID)
		scale := centerlink.DeriveScaleSeed(s.getSecrets(r.Center.Serial).Agreement, epochContext)
		epoch := &rpc.EpochConfig{
			Grants:       make([]byte, len(r.Members)*centerlink.GrantSize),
			Capabilities: listSlotCapabilities(capabilities, r),
		}
		for slot := range r.Members {
			if r.CanReport(slot) {
				copy(epoch.Grants[slot*centerlink.GrantSize:],
					centerlink.SealGrant(secrets[slot], epochContext, slot, scale))
			}
		}
		if summary == group.GetLatestRoster() {
			addSlot := func(slot int, _ identity.EpochKey) { (*slotset.Set)(&epoch.NextKeySlots).Add(slot) }
			if err := ledger.ScanNextKeys(reader, r, addSlot); err != nil {
				return nil, err
			}
		}
		if epoch.Roster, err = r.MarshalBinary(); err != nil {
			return nil, err
		}
		config.Epochs = append(config.Epochs, epoch)
	}
	return config, nil
}

// addSettled sets the slots from which a fog node derives final acks: those of the
// published total, or none for a withheld one.
func addSettled(reader keyvalue.Reader, group *ledger.Group, interval uint32, result *rpc.Result) error {
	if r := group.FindRoster(interval); r != nil && group.FindClosure(interval) != nil {
		// No total includes its reports, so the meters can stop sending them, as for a withheld one.
		result.Frozen = &rpc.Frozen{Interval: interval, Epoch: uint32(r.Epoch), RosterVersion: uint32(r.Version)}
		return nil
	}
	record, err := ledger.ReadRecord(reader, group.Number, interval)
	if record == nil || len(record.IncludedIDs) > 0 || record.LacksMeterLists {
		result.Code, result.Detail = rpc.Code_CODE_NOT_FOUND, "the ledger does not have the slots of the interval"
		return err
	}
	result.Frozen = &rpc.Frozen{Interval: interval, Epoch: record.Epoch, RosterVersion: record.RosterVersion}
	if record.Status == outcome.Published {
		result.Frozen.Included = record.Slots
	}
	return nil
}

// addFrozen authorizes only a set that the ledger has committed, so no fog node
// can obtain authorizations for two sets of one interval.
func (s *Service) addFrozen(reader keyvalue.Reader, group *ledger.Group, interval uint32, result *rpc.Result) error {
	if !group.State.IsDecided(interval) {
		result.Code, result.Detail = rpc.Code_CODE_NOT_FOUND, "the interval is neither frozen nor settled"
		return nil
	}
	frozen, err := group.ReadFrozen(reader, interval)
	result.Frozen = frozen
	if err != nil || len(frozen.Aggregate) == 0 {
		return err
	}
	k, err := s.getKeys(reader, group.FindEpoch(frozen.Epoch))
	if err != nil {
		return err
	}
	setHash := centerlink.HashIncludedSet(k.context, k.memberKeys, frozen.Included)
	frozen.Authorizations = make([]byte, 0, len(k.authorizationKeys)*keys.TagSize)
	for holder := range k.authorizationKeys {
		tag := centerlink.AuthorizeSet(&k.authorizationKeys[holder], interval, setHash)
		frozen.Authorizations = append(frozen.Authorizations, tag[:]...)
	}
	return nil
}
