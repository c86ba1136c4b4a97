package ledger

// The commands of format 1. See migrate.go.

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// decodeFormat1 moves the fields that a stored group of format 1 has in State to Replicas and Format1.
func (s *State) decodeFormat1(g *Group) error {
	if s.Metadata.FormatVersion != 1 || g.Format1 != nil {
		return nil
	}
	g.Format1 = &ledgerpb.Format1_GroupState{}
	err := proto.Unmarshal(g.State.ProtoReflect().GetUnknown(), g.Format1)
	g.State.ProtoReflect().SetUnknown(nil)
	g.Replicas, g.Format1.Replicas = g.Format1.Replicas, nil
	return err
}

// replayFormat1 applies command, which was decoded from encoded. No caller awaits a result.
func (u migration) replayFormat1(command *ledgerpb.Command, encoded []byte) error {
	var removed ledgerpb.Format1_Command
	switch err := proto.Unmarshal(encoded, &removed); {
	case err != nil:
		return Rejectf("command is malformed: %v", err)
	case removed.ReportClock != nil:
		return u.replayClockReport(removed.ReportClock)
	case command.GetExchange() != nil:
		return u.replayExchange(command.GetExchange(), removed.Exchange.Writes)
	case command.GetChange() != nil:
		return u.replayChange(command.GetChange())
	}
	return u.applyCommand(command)
}

func (u migration) replayExchange(exchange *ledgerpb.Exchange, removed []*ledgerpb.Format1_Write) error {
	caller, err := u.identifyOutdatedCaller(exchange)
	if caller == nil {
		return err
	}
	for index, write := range exchange.Writes {
		group := u.GetAssignedGroup(caller.Node, write.Neighborhood)
		if group == nil {
			continue
		}
		switch group, fields := group.clone(), removed[index]; {
		case fields.BeginView != nil:
			u.beginView(group, caller, fields.BeginView)
		case fields.ActivateView != nil:
			u.activateView(group, caller, fields.ActivateView)
		case fields.ExtendHorizon != nil:
			if leadsActiveView(group, caller, fields.ExtendHorizon.View) &&
				u.raiseHorizon(group, fields.ExtendHorizon) {
				u.storeGroup(group)
			}
		case write.GetFreeze() != nil:
			u.replayProposal(group, caller, fields.Freeze, write, write.GetFreeze().Interval)
		case write.GetFormat2Withhold() != nil:
			u.replayProposal(group, caller, fields.Withhold, write, write.GetFormat2Withhold().Interval)
		case write.GetSettle() != nil:
			u.replaySettle(group, write.GetSettle())
		}
	}
	return nil
}

func (u migration) replayProposal(
	group *Group, caller *rpc.Member, fields viewRequest, write *ledgerpb.Write, interval uint32,
) {
	if !leadsActiveView(group, caller, fields.GetView()) {
		return
	}
	switch isRaised := u.raiseHorizon(group, fields); {
	case group.State.IsDecided(interval):
		if isRaised {
			u.storeGroup(group)
		}
	case group.FindRoster(interval) == nil || !u.hasElapsed(interval, 0):
	case interval < group.Format1LostBefore:
		u.storeWithheld(group, interval, outcome.ReasonDataLost, nil, false)
		u.storeGroup(group)
	case !slices.ContainsFunc(group.Format1.Doubts, func(d *ledgerpb.Format1_Doubt) bool {
		return interval <= d.AckHorizon
	}):
		u.replayDecision(group, write, interval)
	}
}

func (u migration) replayChange(upload *ledgerpb.Upload) error {
	change, err := u.assembleChange(upload)
	if err != nil {
		return err
	}
	var removed ledgerpb.Format1_ApplyRequest
	if err := proto.Unmarshal(change.ProtoReflect().GetUnknown(), &removed); err != nil {
		return Rejectf("change is malformed: %v", err)
	}
	removedNodes := change.RemovedFogNodes
	change.RemovedFogNodes = nil
	if err := u.replayFormat3Change(change, u.replayFormat1Neighborhood, u.replayFormat1Roster); err != nil {
		return err
	}
	if err := applyEach(removed.LostFogNodes, u.replayLostNode); err != nil {
		return err
	}
	return applyEach(removedNodes, u.removeFogNode)
}

// replayFormat1Neighborhood is putNeighborhood without meshes and site changes.
func (u migration) replayFormat1Neighborhood(neighborhood *rpc.Neighborhood) error {
	group, err := u.findChangedGroup(neighborhood)
	if group != nil {
		group.Feeder = neighborhood.Feeder
		u.placeGroup(group, neighborhood)
	}
	return err
}

// replayFormat1Roster changes no interval up to the ack horizon, and lets no epoch precede another.
func (u migration) replayFormat1Roster(next *roster.Roster) error {
	group := u.GetGroup(next.Neighborhood)
	if group == nil || len(group.Rosters) == 0 {
		return u.replayRoster(next, 0)
	}
	latest, storedCount := group.GetLatestRoster(), u.result.Count
	err := u.replayRoster(next, group.Format1.AckHorizon+1)
	if u.result.Count > storedCount && next.Epoch != latest.Epoch && next.FirstInterval <= latest.FirstInterval {
		return Rejectf("neighborhood %q: a log entry of format 1 cannot precede an epoch", next.NeighborhoodID)
	}
	return err
}

func (u migration) replayLostNode(node uint32) error {
	record := proto.CloneOf(u.GetFogNode(node))
	if record == nil {
		return Rejectf("lost_fog_nodes: %d is not a fog node", node)
	}
	record.Format1LostBefore = record.Incarnation + 1
	u.storeFogNode(record)
	for _, group := range u.ListAssignedGroups(node) {
		if len(group.Format1.Doubts) > 0 {
			group = group.clone()
			u.dropUnresolvableDoubts(group)
			u.storeGroup(group)
		}
	}
	return nil
}

func (u migration) replayClockReport(report *ledgerpb.Format1_ReportClock) error {
	if !slices.Contains(report.Members, report.Node) {
		return Rejectf("center node %d is not among the members %v", report.Node, report.Members)
	}
	clocks := slices.DeleteFunc(u.Metadata.Format1Clocks, func(clock *ledgerpb.Format1_Clock) bool {
		return clock.Node == report.Node || !slices.Contains(report.Members, clock.Node)
	})
	u.Metadata.Format1Clocks = append(clocks, &ledgerpb.Format1_Clock{Node: report.Node, UnixMs: u.now.UnixMilli()})
	times := make([]int64, len(report.Members))
	for _, clock := range u.Metadata.Format1Clocks {
		times[slices.Index(report.Members, clock.Node)] = clock.UnixMs
	}
	slices.Sort(times)
	majorityTime := time.UnixMilli(min(times[(len(times)-1)/2], u.now.UnixMilli()))
	for _, group := range u.clone().Groups() {
		overdueBefore := u.timing.IntervalAt(majorityTime.Add(-u.timing.Deadline))
		if err := u.expireIntervals(group, overdueBefore, (*Group).findExpiredOrLapsed); err != nil {
			return err
		}
	}
	return nil
}
