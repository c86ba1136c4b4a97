package center

// Every operator's call passes auditor's interceptors, and every command passes node.proposeCommand.
//
// Invariants, from cluster version 5 on:
//   - A command that an operator's call proposes has its audit record in the same log entry.
//   - No response names a meter that is dark before the record of that read is committed.
//   - No request of a fog node waits for a record.

import (
	"cmp"
	"context"
	"net"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/audit"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

const (
	// A node commits records of reads within this token bucket, so that no reader fills the Raft log.
	readRecordsPerSecond = 100
	readRecordBurst      = 200
	// statusRecordTimeout is the time after which a status goes without its meters. It must answer without a quorum.
	statusRecordTimeout = time.Second
)

// auditClass says when a call of an operator is recorded.
type auditClass int

const (
	// auditEveryCall records each call before it runs. It also applies to a method that auditedMethods lacks.
	auditEveryCall auditClass = iota
	// auditCommands records only the commands that the call proposes, if any. Its response names no dark meter.
	auditCommands
	// auditRead records each distinct request once an hour.
	auditRead
	// auditTransfer is auditRead for a method whose requests only say where a copy continues.
	auditTransfer
	// auditStatus is auditTransfer if the response names a meter. Without a record, it omits the meters.
	auditStatus
)

type auditedMethod struct {
	class  auditClass
	action string
}

// auditedMethods has every method that an operator may call.
var auditedMethods = map[string]auditedMethod{
	rpcgrpc.Admin_ApplyStream_FullMethodName:       {auditCommands, "change"},
	rpcgrpc.Admin_FinalizeUpgrade_FullMethodName:   {auditCommands, "finalize_upgrade"},
	rpcgrpc.Archive_ReportProgress_FullMethodName:  {auditCommands, "change"},
	rpcgrpc.Admin_AddCenterNode_FullMethodName:     {auditEveryCall, "add_center_node"},
	rpcgrpc.Admin_RemoveCenterNode_FullMethodName:  {auditEveryCall, "remove_center_node"},
	rpcgrpc.Admin_Backup_FullMethodName:            {auditEveryCall, "backup"},
	rpcgrpc.Admin_ConfirmBackup_FullMethodName:     {auditEveryCall, "confirm_backup"},
	rpcgrpc.Admin_Explain_FullMethodName:           {auditRead, "explain"},
	rpcgrpc.Admin_FindMeter_FullMethodName:         {auditRead, "show_meter"},
	rpcgrpc.Admin_ListEpochKeys_FullMethodName:     {auditRead, "list_epoch_keys"},
	rpcgrpc.Admin_ListCapabilities_FullMethodName:  {auditRead, "list_capabilities"},
	rpcgrpc.Archive_ReadLog_FullMethodName:         {auditTransfer, "read_log"},
	rpcgrpc.Segments_ReadSegment_FullMethodName:    {auditTransfer, "read_segments"},
	rpcgrpc.Admin_GetStatus_FullMethodName:         {auditStatus, "status"},
	rpcgrpc.Admin_GetRevision_FullMethodName:       {class: auditCommands},
	rpcgrpc.Admin_ListFogNodes_FullMethodName:      {class: auditCommands},
	rpcgrpc.Admin_ListMeshes_FullMethodName:        {class: auditCommands},
	rpcgrpc.Admin_ListNeighborhoods_FullMethodName: {class: auditCommands},
	rpcgrpc.Admin_ListFeeders_FullMethodName:       {class: auditCommands},
	rpcgrpc.Admin_ListRosters_FullMethodName:       {class: auditCommands},
	rpcgrpc.Admin_ListTokens_FullMethodName:        {class: auditCommands},
	rpcgrpc.Admin_ListAudit_FullMethodName:         {class: auditCommands},
	rpcgrpc.Archive_ListSegments_FullMethodName:    {class: auditCommands},
	rpcgrpc.Segments_WriteSegment_FullMethodName:   {class: auditCommands},
}

// nodeServices refuse an operator's certificate.
var nodeServices = []string{
	rpcgrpc.Center_ServiceDesc.ServiceName, rpcgrpc.Clock_ServiceDesc.ServiceName,
	rpcgrpc.Raft_ServiceDesc.ServiceName,
}

// operatorCall is the value of operatorCallKey in the context of a handler.
type operatorCall struct {
	audit.Event
	class auditClass
	// operator is the number in the caller's certificate.
	operator uint32
	// request is the latest message received.
	request proto.Message
	// isInChange is set while the records travel in the change itself.
	isInChange bool
}

type operatorCallKey struct{}

// auditor records calls and reads. It is safe for concurrent use.
type auditor struct {
	// node is set before the server starts.
	node        *node
	readLimiter *rate.Limiter
}

func newAuditor() *auditor {
	return &auditor{readLimiter: rate.NewLimiter(readRecordsPerSecond, readRecordBurst)}
}

// startCall returns nil unless the caller is an operator. Each handler checks the role itself.
func startCall(ctx context.Context, fullMethod string) *operatorCall {
	if service, _, _ := strings.Cut(fullMethod[1:], "/"); slices.Contains(nodeServices, service) {
		return nil
	}
	operator, err := transport.RequireRole(ctx, pki.RoleOperator)
	if err != nil {
		return nil
	}
	method, certificate := auditedMethods[fullMethod], transport.GetCallerCertificate(ctx)
	call := &operatorCall{class: method.class, operator: operator, Event: audit.Event{
		Actor: pki.DescribeSubject(certificate), Certificate: pki.ComputeFingerprint(certificate),
		Action: cmp.Or(method.action, fullMethod),
	}}
	if caller, isKnown := peer.FromContext(ctx); isKnown {
		call.Address, _, _ = net.SplitHostPort(caller.Addr.String())
	}
	return call
}

func (a *auditor) interceptUnary(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler,
) (any, error) {
	call := startCall(ctx, info.FullMethod)
	if call == nil {
		return handle(ctx, request)
	} else if err := a.node.admitOperator(ctx, call.operator, info.FullMethod); err != nil {
		return nil, err
	} else if err := a.recordRequest(ctx, call, request.(proto.Message)); err != nil {
		return nil, err
	}
	response, err := handle(context.WithValue(ctx, operatorCallKey{}, call), request)
	if refusal := a.node.checkOperator(call.operator); refusal != nil {
		return nil, refusal
	} else if call.class == auditStatus && err == nil {
		a.recordStatus(ctx, call, response.(*rpc.GetStatusResponse))
	} else if call.class == auditEveryCall && status.Code(err) == codes.InvalidArgument {
		event := a.node.describeCall(ctx, call, call.request)
		event.Values = append(event.Values, audit.FormatValue("refused", status.Convert(err).Message()))
		_ = a.commitRecords(ctx, event.BuildRecords()...) // The record of the attempt stands either way.
	}
	return response, err
}

func (a *auditor) interceptStream(
	server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler,
) error {
	call := startCall(stream.Context(), info.FullMethod)
	if call == nil {
		return handle(server, stream)
	} else if err := a.node.admitOperator(stream.Context(), call.operator, info.FullMethod); err != nil {
		return err
	}
	return handle(server, &auditedStream{stream, context.WithValue(stream.Context(), operatorCallKey{}, call), a, call})
}

// auditedStream passes each message to auditor.recordRequest before the handler gets it.
type auditedStream struct {
	grpc.ServerStream
	ctx     context.Context
	auditor *auditor
	call    *operatorCall
}

func (s *auditedStream) Context() context.Context { return s.ctx }

func (s *auditedStream) SendMsg(message any) error {
	if err := s.auditor.node.checkOperator(s.call.operator); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(message)
}

func (s *auditedStream) RecvMsg(message any) error {
	if err := s.ServerStream.RecvMsg(message); err != nil {
		return err
	} else if err := s.auditor.node.checkOperator(s.call.operator); err != nil {
		return err
	}
	return s.auditor.recordRequest(s.ServerStream.Context(), s.call, message.(proto.Message))
}

// recordRequest returns a gRPC status. ctx lacks call, so that the record is not attached to its own command.
func (a *auditor) recordRequest(ctx context.Context, call *operatorCall, request proto.Message) (err error) {
	switch call.request = request; call.class {
	case auditEveryCall:
		err = a.commitRecords(ctx, a.node.describeCall(ctx, call, request).BuildRecords()...)
	case auditRead:
		event := a.node.describeCall(ctx, call, request)
		err = a.recordRead(ctx, event.BuildReadRecord(event.Values))
	case auditTransfer:
		err = a.recordRead(ctx, call.BuildReadRecord(nil))
	case auditCommands, auditStatus:
	}
	return a.node.convertError(err)
}

func (a *auditor) recordStatus(ctx context.Context, call *operatorCall, response *rpc.GetStatusResponse) {
	if !slices.ContainsFunc(response.Findings, func(finding *rpc.Finding) bool { return len(finding.MeterIds) > 0 }) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, statusRecordTimeout)
	defer cancel()
	if response.OmitsMeterIds = a.recordRead(ctx, call.BuildReadRecord(nil)) != nil; response.OmitsMeterIds {
		for _, finding := range response.Findings {
			finding.MeterIds = nil
		}
	}
}

// recordRead returns nil once the audit log has record, or one that stands for it.
func (a *auditor) recordRead(ctx context.Context, record *rpc.AuditRecord) error {
	n := a.node
	if isRecorded, err := ledger.IsReadRecorded(n.raft.Reader(), record.ReadKey, n.now()); isRecorded || err != nil {
		return err
	} else if err := a.waitUntilCurrent(ctx); err != nil || !n.getState().HasVersion(clusterversion.V5) {
		return err // An empty ledger has nothing to read.
	} else if err := a.readLimiter.Wait(ctx); err != nil {
		return status.Errorf(codes.Unavailable, "the audit log has not recorded this read: %v", err)
	}
	return a.proposeRecords(ctx, record)
}

func (a *auditor) commitRecords(ctx context.Context, records ...*rpc.AuditRecord) error {
	if err := a.waitUntilCurrent(ctx); err != nil || a.node.getState().GetVersion() < clusterversion.V5 {
		return err
	}
	return a.proposeRecords(ctx, records...)
}

// waitUntilCurrent keeps a node with an old disk from concluding that its cluster version has no audit log.
func (a *auditor) waitUntilCurrent(ctx context.Context) error {
	if err := a.node.checkCurrent(); err != nil {
		return err
	}
	return a.node.raft.ReadBarrier(ctx)
}

func (a *auditor) proposeRecords(ctx context.Context, records ...*rpc.AuditRecord) error {
	_, err := a.node.proposeCommand(ctx,
		&ledgerpb.Command{Kind: &ledgerpb.Command_Audit{Audit: &ledgerpb.Audit{}}, AuditRecords: records})
	return err
}

func (n *node) describeCall(ctx context.Context, call *operatorCall, request proto.Message) audit.Event {
	event, state, newIDs := call.Event, n.getState(), map[uint32]string{}
	change, _ := request.(*rpc.ApplyRequest)
	for _, neighborhood := range change.GetNeighborhoods() {
		newIDs[neighborhood.Number] = neighborhood.Id
	}
	event.Values = audit.Describer{Timing: n.config.Deployment.Timing, FindNeighborhoodID: func(number uint32) string {
		if group := state.GetGroup(number); group != nil {
			return group.Id
		}
		return newIDs[number]
	}}.ListValues(request)
	if rpcgrpc.IsArchiveSkipped(ctx) {
		event.Values = append(event.Values, "without_archive=true")
	}
	return event
}

// attachRecords gives command the operator and the records of the call that proposes it, if there is one. The parts of
// a change and the rosters that it unseals have no effect of their own.
func (n *node) attachRecords(ctx context.Context, command *ledgerpb.Command) {
	call, isOperator := ctx.Value(operatorCallKey{}).(*operatorCall)
	if isOperator && n.getState().HasVersion(clusterversion.V6) {
		command.Operator = &call.operator
	}
	if !isOperator || call.isInChange || command.GetSegment().GetUnsealRoster() != nil {
		return
	} else if n.getState().GetVersion() >= clusterversion.V5 || command.GetFinalize() != nil {
		command.AuditRecords = n.describeCall(ctx, call, call.request).BuildRecords()
	}
}

// commitChange is Service.ApplyChange for an operator's call. The records can exceed a log entry, so they
// are staged with the change.
func (n *node) commitChange(ctx context.Context, change *rpc.ApplyRequest, uploadID uint64) (int, error) {
	call := ctx.Value(operatorCallKey{}).(*operatorCall)
	// Under an earlier version the ledger ignores them, unless a finalization precedes this change in the log.
	change.AuditRecords, call.isInChange = n.describeCall(ctx, call, change).BuildRecords(), true
	defer func() { call.isInChange = false }()
	return n.service.ApplyChange(ctx, n.proposeCommand, change, uploadID)
}

func (s *adminServer) ListAudit(
	ctx context.Context, request *rpc.ListAuditRequest,
) (response *rpc.ListAuditResponse, err error) {
	err = s.serveOperator(ctx, func() (err error) {
		if err = s.getState().RequireVersion(clusterversion.V5, "the audit log"); err == nil {
			response, err = ledger.ReadAudit(s.getReader(), request)
		}
		for _, record := range response.GetRecords() {
			audit.ShortenRecord(record)
		}
		return err
	})
	return response, err
}

func (s *apiStore) RecordRead(ctx context.Context, record *rpc.AuditRecord) error {
	return s.auditor.recordRead(ctx, record)
}
