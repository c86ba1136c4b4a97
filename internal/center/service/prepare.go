package service

import (
	"errors"
	"regexp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/parts"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// The limits of an ExchangeRequest. Together they bound a log entry to 4 MiB.
const (
	MaxOperationCount = 256
	MaxOperationSize  = 16 << 10
)

var versionPattern = regexp.MustCompile(`^[[:print:]]{0,100}$`)

// IsBehind reports whether request refers to something that this node has not
// applied. A caller that can wait for a read barrier should then do so first.
// Without one the response is still correct, but the fog node has to retry.
func (s *Service) IsBehind(node uint32, request *rpc.ExchangeRequest) bool {
	state := s.ledger.GetState()
	if record := state.GetFogNode(node); record == nil || request.AssignmentVersion > record.AssignmentVersion {
		return true
	}
	return slices.ContainsFunc(request.Operations, func(operation *rpc.Operation) bool {
		if operation.GetPublish() == nil && operation.GetGetFrozen() == nil {
			return false
		}
		group := state.GetAssignedGroup(node, operation.Neighborhood)
		return group == nil || !group.State.IsDecided(max(operation.GetPublish().GetInterval(),
			operation.GetGetFrozen().GetInterval()))
	})
}

// Prepare returns the log entry for the registration and the writes of a request
// from the authenticated fog node, or nil if it changes nothing. It decrypts each
// Publish. readClock returns the center's time.
func (s *Service) Prepare(
	reader keyvalue.Reader, node uint32, request *rpc.ExchangeRequest, readClock func() time.Time,
) ([]byte, error) {
	if count := len(request.Operations); count > MaxOperationCount {
		return nil, ledger.Rejectf("request has %d operations, expected at most %d", count, MaxOperationCount)
	}
	exchange := &ledgerpb.Exchange{
		Node: node, Incarnation: request.Incarnation, RegistrationNonce: request.RegistrationNonce,
	}
	if request.Incarnation == 0 {
		if err := validateRegistration(request); err != nil {
			return nil, err
		}
		exchange.Version = request.Version
	}
	state := s.ledger.GetState()
	now := readClock() // A time from before state would look like a corrected clock after a pause of this process.
	exchange.RewoundInterval = state.FindRewoundInterval(s.config.Deployment.Timing, now)
	if err := checkFogSupport(state, node, request); err != nil {
		return nil, err
	}
	if request.Incarnation == 0 {
		exchange.FormerNeighborhoods = s.listCertifiedNeighborhoods(state, node, request.ReplicaCertificates)
	}
	var computations []func() error
	for index, operation := range request.Operations {
		if size := proto.Size(operation); size > MaxOperationSize {
			return nil, ledger.Rejectf("operation %d has %d bytes, expected at most %d", index, size, MaxOperationSize)
		}
		if isRead(operation) {
			continue
		}
		write := convertWrite(operation)
		exchange.Writes = append(exchange.Writes, write)
		if upload := operation.GetStoreEpochKey(); upload != nil {
			computations = append(computations, func() error {
				s.verifyEpochKey(upload, write.GetStoreEpochKey())
				return nil
			})
		}
		if group := state.GetAssignedGroup(node, write.Neighborhood); group != nil &&
			isFirstSettle(exchange.Writes, write) {
			computations = append(computations, func() error {
				return s.decryptFrozen(reader, group, operation.GetPublish(), now, write.GetSettle())
			})
		}
	}
	isRedundant, err := isExchangeRedundant(reader, state, exchange)
	needsOpenInterval := request.MayConfirmRosters() && !state.HasOpenInterval(s.config.Deployment.Timing, now)
	if isRedundant && !needsOpenInterval || err != nil {
		return nil, err
	}
	compute := func(index int) error { return computations[index]() }
	if err := s.runInClass(classifyRequest(request), len(computations), compute); err != nil {
		return nil, err
	}
	command := &ledgerpb.Command{Kind: &ledgerpb.Command_Exchange{Exchange: exchange}}
	if exchange.RewoundInterval != 0 {
		command.MetersUnixMs = s.getMetersUnixMs()
	}
	return s.ledger.EncodeCommand(command, now), nil
}

// isExchangeRedundant reports whether exchange needs no log entry: it is no registration,
// and each write repeats a count, as a new leader does for up to a week of intervals.
func isExchangeRedundant(reader keyvalue.Reader, state *ledger.State, exchange *ledgerpb.Exchange) (bool, error) {
	caller := &rpc.Member{Node: exchange.Node, Incarnation: exchange.Incarnation}
	for _, write := range exchange.Writes {
		if write.GetCount() == nil {
			return false, nil
		}
		isRedundant, err := state.IsCountRedundant(reader, caller, write.Neighborhood, write.GetCount())
		if !isRedundant {
			return false, err
		}
	}
	return exchange.Incarnation != 0, nil
}

func validateRegistration(request *rpc.ExchangeRequest) error {
	if !versionPattern.MatchString(request.Version) {
		return ledger.Rejectf("version is %.100q, expected a match of %s", request.Version, versionPattern)
	}
	return nil
}

// isFirstSettle reports whether write is the first Settle of its interval in writes.
// Only that one is decrypted, because a failed decryption searches the whole range
// of totals.
func isFirstSettle(writes []*ledgerpb.Write, write *ledgerpb.Write) bool {
	for _, other := range writes {
		if other.Neighborhood == write.Neighborhood && other.GetSettle() != nil &&
			other.GetSettle().Interval == write.GetSettle().GetInterval() {
			return other == write
		}
	}
	return false
}

func isRead(operation *rpc.Operation) bool {
	switch operation.Kind.(type) {
	case *rpc.Operation_GetState, *rpc.Operation_GetConfig, *rpc.Operation_GetFrozen, *rpc.Operation_LocateMeter,
		*rpc.Operation_GetCapabilities, *rpc.Operation_CheckDiagnostic:
		return true
	}
	return false
}

// convertWrite leaves Kind nil for an unknown operation, which the ledger refuses.
func convertWrite(operation *rpc.Operation) *ledgerpb.Write {
	write := &ledgerpb.Write{Neighborhood: operation.Neighborhood}
	switch kind := operation.Kind.(type) {
	case *rpc.Operation_Lead:
		write.Kind = &ledgerpb.Write_Lead{Lead: kind.Lead}
	case *rpc.Operation_Freeze:
		write.Kind = &ledgerpb.Write_Freeze{Freeze: kind.Freeze}
	case *rpc.Operation_Count:
		write.Kind = &ledgerpb.Write_Count{Count: kind.Count}
	case *rpc.Operation_SetDiagnosis:
		write.Kind = &ledgerpb.Write_SetDiagnosis{SetDiagnosis: kind.SetDiagnosis}
	case *rpc.Operation_StoreEpochKey:
		unverified := &rpc.StoreEpochKey{MeterKey: kind.StoreEpochKey.GetMeterKey()}
		write.Kind = &ledgerpb.Write_StoreEpochKey{StoreEpochKey: unverified}
	case *rpc.Operation_StoreCapabilities:
		write.Kind = &ledgerpb.Write_StoreCapabilities{StoreCapabilities: kind.StoreCapabilities}
	case *rpc.Operation_StoreAddresses:
		write.Kind = &ledgerpb.Write_StoreAddresses{StoreAddresses: kind.StoreAddresses}
	case *rpc.Operation_Publish:
		settle := &ledgerpb.Settle{Interval: kind.Publish.GetInterval(), Fence: kind.Publish.GetFence()}
		write.Kind = &ledgerpb.Write_Settle{Settle: settle}
	}
	return write
}

// decryptFrozen sets the result of request in settle. It leaves settle without a
// result if this node does not see the interval as frozen. A frozen set never
// changes, so a result is valid whenever the ledger comes to apply it.
func (s *Service) decryptFrozen(
	reader keyvalue.Reader, group *ledger.Group, request *rpc.Publish, now time.Time, settle *ledgerpb.Settle,
) error {
	if !group.State.IsFrozen(settle.Interval) {
		return nil
	}
	frozen, err := group.ReadFrozen(reader, settle.Interval)
	if err != nil || len(frozen.Aggregate) == 0 {
		return err
	}
	r := group.FindEpoch(frozen.Epoch)
	k, err := s.getKeys(reader, r)
	if err != nil {
		return err
	}
	record := ledger.Record{
		Epoch: frozen.Epoch, RosterVersion: frozen.RosterVersion, Slots: frozen.Included, IsFrozen: true,
		Outcome: outcome.Outcome{Neighborhood: group.Number, Interval: settle.Interval, SettledUnixMs: now.UnixMilli()},
	}
	record.ReportedCount = uint32(record.Slots.Count())
	enrolled := r.Enrolled(settle.Interval)
	record.EnrolledCount = uint32(enrolled.Count())
	split := r.SplitByLabel(r.LabelIndexes, record.Slots, enrolled)
	switch sums, err := parts.Decrypt(k.decrypter, settle.Interval, record.Slots, split.Included, request.Unmasked,
		group.LastTotalWh); {
	case err == nil:
		setPublished(&record.Outcome, r.Partition, split, sums.Wh)
		record.Reactive = outcome.Reactive{IsPresent: r.HasReactive, TotalVarh: sums.Varh}
	case !errors.Is(err, scheme.ErrUndecodable):
		return err
	case request.Conclusive:
		record.Status, record.Reason = outcome.Withheld, outcome.ReasonUndecodable
		record.UnconfirmedReports = s.selectUnconfirmedReports(record.Slots, request.UnconfirmedReports)
	default:
		settle.DecryptionFailed = true
		return nil
	}
	for holder := range uint32(r.CommitteeSize) {
		if slices.Contains(request.FaultyHolders, holder) {
			record.FaultyHolders = append(record.FaultyHolders, holder)
		}
	}
	signer := s.signer
	if serial := group.GetCenterKeySerial(); !s.config.Deployment.AreCenterKeysRevoked(serial) {
		signer = signer.SelectKey(serial) // A restore may lack the rosters that preceded a revocation.
	}
	signer.Sign(&record.Outcome, group.Id, k.selectIDs(record.Slots))
	settle.Record = record.Encode()
	return nil
}
