package ledger

// The commands of format 2. See migrate.go.

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"net/netip"
	"slices"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

func (u migration) replayFormat2(command *ledgerpb.Command) error {
	switch kind := command.Kind.(type) {
	case *ledgerpb.Command_Exchange:
		caller, err := u.identifyOutdatedCaller(kind.Exchange)
		if caller != nil {
			for _, write := range kind.Exchange.Writes {
				err = cmp.Or(err, u.replayWrite(caller, write))
			}
		}
		return err
	case *ledgerpb.Command_Expire:
		return u.replayExpiry()
	case *ledgerpb.Command_Change:
		if err := u.replayFormat3(command); err != nil {
			return err
		}
		return u.refreshFormat2Links()
	}
	return u.replayFormat3(command)
}

// identifyOutdatedCaller is identifyCaller. Routes listed the signing key of each replica.
func (u migration) identifyOutdatedCaller(exchange *ledgerpb.Exchange) (*rpc.Member, error) {
	previous := u.GetFogNode(exchange.Node)
	caller, err := u.identifyCaller(exchange)
	if caller != nil && caller.Incarnation != previous.Incarnation &&
		!bytes.Equal(previous.Format2SigningKey, exchange.Format2SigningKey) {
		record := proto.CloneOf(u.GetFogNode(exchange.Node))
		record.Format2SigningKey = exchange.Format2SigningKey
		u.storeFogNode(record)
		u.raiseRouteVersions(u.ListAssignedGroups(exchange.Node))
	}
	return caller, err
}

func (u migration) replayWrite(caller *rpc.Member, write *ledgerpb.Write) (err error) {
	group := u.GetAssignedGroup(caller.Node, write.Neighborhood)
	decide := func(fence uint64, interval uint32) {
		if group != nil && checkFence(u.GetMesh(group.Mesh), caller, fence) == nil {
			u.replayDecision(group.clone(), write, interval)
		}
	}
	switch kind := write.Kind.(type) {
	case *ledgerpb.Write_Freeze:
		decide(kind.Freeze.Fence, kind.Freeze.Interval)
	case *ledgerpb.Write_Format2Withhold:
		decide(kind.Format2Withhold.Fence, kind.Format2Withhold.Interval)
	case *ledgerpb.Write_Settle:
		if group != nil {
			u.replaySettle(group.clone(), kind.Settle)
		}
	default:
		_, err = u.applyWrite(caller, write)
	}
	return err
}

// replayDecision applies a leader's Freeze or Withhold. A dropout and a lapsed roster were final.
func (u migration) replayDecision(group *Group, write *ledgerpb.Write, interval uint32) {
	request, timing := write.GetFormat2Withhold(), u.ApplyMeshTiming(group, u.timing)
	reported, reason := slotset.Set(request.GetReported()), outcome.ReasonDropout
	switch r, failure := u.findClosedRoster(group, interval); {
	case failure != nil || group.State.IsDecided(interval):
		return
	case !r.Covers(interval):
		reason, reported = outcome.ReasonExpired, nil
	case request == nil:
		u.freezeInterval(group, write.GetFreeze())
		return
	case checkEnrolled(r, interval, request.Epoch, reported) != nil ||
		r.Limits.Permit(reported.Count(), r.Enrolled(interval).Count()) ||
		!u.hasElapsed(interval, timing.Deadline-(timing.Deadline-timing.Cutoff)/10):
		return
	case reported.Count() < r.Limits.MinIncluded:
		reason = outcome.ReasonTooFewMeters
	}
	u.storeWithheld(group, interval, reason, reported, false)
	group.PassedBefore = max(group.PassedBefore, interval+1)
	u.storeGroup(group)
}

// replaySettle applies a Settle, which had no fence.
func (u migration) replaySettle(group *Group, request *ledgerpb.Settle) {
	_, err := parseRecord(group.Number, request.Interval, request.Record)
	if err == nil && group.State.IsFrozen(request.Interval) {
		u.storeOutcome(group, request.Interval, request.Record)
		u.storeGroup(group)
	}
}

// replayExpiry applies an Expire, whose median included closed neighborhoods.
func (u migration) replayExpiry() error {
	var passed []uint32
	for _, group := range u.Groups() {
		passed = append(passed, group.PassedBefore)
	}
	slices.Sort(passed)
	for _, group := range u.clone().Groups() {
		overdueBefore := min(u.timing.IntervalAt(u.now.Add(-u.ApplyMeshTiming(group, u.timing).Deadline)),
			max(group.PassedBefore, passed[len(passed)/2]))
		if err := u.expireIntervals(group, overdueBefore, (*Group).findExpiredOrLapsed); err != nil {
			return err
		}
	}
	return nil
}

// findExpiredOrLapsed is findExpired. An interval without a roster expired at its deadline.
func (g *Group) findExpiredOrLapsed(overdueBefore uint32) (interval uint32, found bool) {
	if interval, found = g.findExpired(overdueBefore, deployment.DefaultRetainedIntervals); found {
		return interval, true
	}
	for _, r := range g.Rosters {
		for interval = max(r.ExpiryInterval, g.State.SettledBefore); interval < g.LimitToOpen(overdueBefore) &&
			g.FindRoster(interval) == r; interval++ {
			if !g.State.IsSettled(interval) {
				return interval, true
			}
		}
	}
	return 0, false
}

// decodeFormat2Radio returns the link settings that rpc.Radio no longer has, and their multicast group.
func decodeFormat2Radio(mesh *ledgerpb.Mesh) (radio *ledgerpb.Format2_Radio, group netip.AddrPort) {
	radio = &ledgerpb.Format2_Radio{}
	// The release decoded these bytes before it wrote them, and an invalid group gives the zero value.
	_ = proto.Unmarshal(mesh.GetDefinition().GetRadio().ProtoReflect().GetUnknown(), radio)
	group, _ = netip.ParseAddrPort(radio.MulticastGroup)
	return radio, group
}

// refreshFormat2Links ends a change: it validates the link settings, and follows the meter counts.
func (u migration) refreshFormat2Links() error {
	for _, mesh := range u.clone().Meshes() {
		radio, group := decodeFormat2Radio(mesh)
		if radio.BitsPerSecond != 0 && radio.BitsPerSecond < 1000 || radio.FrameOverheadBytes > 2000 ||
			radio.MulticastCost > 1000 || radio.MulticastGroup != "" &&
			(group.Port() == 0 || group.Addr().IsUnspecified() || group.Addr().Zone() != "") {
			return Rejectf("mesh %q has the invalid link settings %v", mesh.Definition.Name, radio)
		}
		u.storeMesh(proto.CloneOf(mesh))
	}
	return nil
}

// updateFormat2Link sets the contention window of mesh, and reports whether that or the multicast
// group differs from previous. Routes listed both.
func (u migration) updateFormat2Link(previous, mesh *ledgerpb.Mesh) (isChanged bool) {
	const reportSize, contentionFactor = 57, 3
	radio, group := decodeFormat2Radio(mesh)
	_, previousGroup := decodeFormat2Radio(previous)
	if mesh.Format2ContentionWindowMs = 0; radio.BitsPerSecond != 0 && !mesh.Definition.Radio.GetNat() {
		byteCount := u.CountMeshMeters(mesh.Definition.Number) * (reportSize + int(radio.FrameOverheadBytes))
		milliseconds := math.Ceil(1000 * contentionFactor * (8 * float64(byteCount) / float64(radio.BitsPerSecond)))
		mesh.Format2ContentionWindowMs = 1 << min(bits.Len64(uint64(max(milliseconds, 1))-1), 31)
	}
	return group != previousGroup || mesh.Format2ContentionWindowMs != previous.GetFormat2ContentionWindowMs()
}
