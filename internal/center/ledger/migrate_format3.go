package ledger

// The commands of format 3. See migrate.go.

import (
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

func (u migration) replayFormat3(command *ledgerpb.Command) error {
	switch kind := command.Kind.(type) {
	case *ledgerpb.Command_Exchange:
		caller, err := u.identifyCaller(kind.Exchange)
		if caller == nil {
			return err
		}
		return applyEach(kind.Exchange.Writes, func(write *ledgerpb.Write) error {
			return u.replayFormat3Write(caller, write)
		})
	case *ledgerpb.Command_Change:
		change, err := u.assembleChange(kind.Change)
		if err != nil {
			return err
		}
		return u.replayFormat3Change(change, u.putNeighborhood, func(next *roster.Roster) error {
			return u.replayRoster(next, 0)
		})
	}
	return u.applyCommand(command)
}

// replayFormat3Write applies write, and then undoes what a Count has gained since: it stored no time,
// and each count of a minority advanced PassedBefore by 2.
func (u migration) replayFormat3Write(caller *rpc.Member, operation *ledgerpb.Write) error {
	writeCount := len(u.writes)
	if _, err := u.applyWrite(caller, operation); err != nil {
		return err
	}
	for _, w := range u.writes[writeCount:] {
		if w.key[0] == prefixCount && !w.isDeletion {
			count := &ledgerpb.Count{}
			if err := proto.Unmarshal(w.value, count); err != nil {
				return err
			}
			count.UnixMs = 0
			u.setMessage(w.key, count)
		}
	}
	// A nonzero value shows that g is the clone which this write has stored.
	if g := u.GetGroup(operation.Neighborhood); g != nil && g.MinorityCountedBefore != 0 {
		g.PassedBefore = max(g.PassedBefore, min(g.MinorityCountedBefore, max(g.PassedBefore, g.State.SettledBefore)+2))
		g.MinorityCountedBefore, g.MinorityPassedBefore = 0, 0
		u.setMessage(makeKey(prefixGroup, g.Number), g.Group)
	}
	return nil
}

// replayFormat3Change is applyChange, with the two steps in which format 1 differs as parameters.
func (u migration) replayFormat3Change(
	change *rpc.ApplyRequest, putNeighborhood func(*rpc.Neighborhood) error, putRoster func(*roster.Roster) error,
) error {
	for _, step := range []func() error{
		func() error { return applyEach(change.FogNodes, u.putFogNode) },
		func() error { return u.putMeshes(change.Meshes) },
		func() error { return applyEach(change.Neighborhoods, putNeighborhood) },
		func() error { return applyEach(change.SiteChanges, u.changeSite) },
		func() error {
			if len(change.Neighborhoods)+len(change.SiteChanges) == 0 {
				return nil
			}
			return u.checkNamesUnique()
		},
		func() error {
			return u.putRosters(change.Rosters, func(next, _ *roster.Roster) error { return putRoster(next) })
		},
		func() error { return applyEach(change.DismissedHolds, u.dismissHold) },
		func() error { return applyEach(change.RemovedFogNodes, u.removeFogNode) },
		func() error { return applyEach(change.Tokens, u.replayToken) },
		func() error { return u.updateTokens(nil, change.RevokedTokenNames) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// replayToken replaces any token with the same name.
func (u migration) replayToken(token *rpc.Token) error {
	if err := u.updateTokens(nil, []string{token.Name}); err != nil {
		return err
	}
	return u.updateTokens([]*rpc.Token{token}, nil)
}

// replayRoster is putRoster without backfills. It fixes no center key, because its proposer had compared none.
// No roster changes an interval below minInterval.
func (u migration) replayRoster(next *roster.Roster, minInterval uint32) error {
	group, err := u.findRosterGroup(next)
	if group == nil {
		return err
	}
	earliestChange, isFirst := max(u.FindEarliestChange(group, u.timing, u.now), minInterval), len(group.Rosters) == 0
	group = group.clone()
	if err := u.replayRevocation(group, next); err != nil {
		return err
	}
	return u.commitRoster(group, next, earliestChange, isFirst)
}

// replayRevocation is revokeEpochs. It removed every earlier closure, and a reset had no generation step.
func (u migration) replayRevocation(group *Group, next *roster.Roster) error {
	latest, err := group.findRevokedRoster(next)
	if latest == nil {
		return err
	}
	firstRevoked := next.Epoch
	if latest.IsClosing() && latest.FirstInterval < next.FirstInterval {
		firstRevoked = min(firstRevoked, latest.Epoch)
	}
	if latest.Epoch >= firstRevoked {
		err = u.removeEpochs(group, firstRevoked, group.findFirstUnusedInterval())
	}
	if next.Version <= latest.Version {
		group.RouteVersion += uint32(uint8(latest.Version - next.Version + 1))
	}
	return err
}
