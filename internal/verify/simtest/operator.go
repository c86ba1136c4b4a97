package simtest

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// Change is an operator's action on the running cluster.
type Change string

// A swap or a move amends the epoch if the 5% cap allows, and otherwise starts one.
const (
	SwapMeter    Change = "swap_meter"
	MoveMeter    Change = "move_meter"
	RotateEpoch  Change = "rotate_epoch"
	ChangeScheme Change = "change_scheme"
	// DrainFog replaces a running fog node by a spare one.
	DrainFog Change = "drain_fog"
	// ReplaceLostFog destroys a fog node and replaces it.
	ReplaceLostFog Change = "replace_lost_fog"
)

var allChanges = []Change{
	SwapMeter, SwapMeter, MoveMeter, MoveMeter, RotateEpoch, ChangeScheme, DrainFog, DrainFog, ReplaceLostFog,
	ReplaceLostFog,
}

// operator acts as both the operator and the enrollment authority.
type operator struct {
	authorityKey  ed25519.PrivateKey
	meshes        []*mesh
	neighborhoods []*neighborhood
	lastUploadID  uint64
}

// scheduleChanges applies changes one after another, until the faults heal.
func (s *simulation) scheduleChanges(changes []Change) {
	at := s.now + drawDuration(s.random, s.Timing.Interval*3/2)
	if len(changes) == 0 || at >= s.getHealTime() {
		return
	}
	s.scheduleAt(at, func() {
		if changes[0] != DrainFog && changes[0] != ReplaceLostFog && !s.hasKeysForAnyEpoch() {
			s.scheduleChanges(changes)
			return
		}
		s.tracef("operator: %s", changes[0])
		request := s.buildChange(changes[0])
		s.submitChange(request, func(rejection error) {
			s.tracef("operator: %s finished with rejection %v", changes[0], rejection)
			// An outage or a wrong clock can make a roster arrive too late.
			if rejection != nil && len(request.Rosters) > 0 && s.EpisodeCount > 0 {
				s.counts["change/rejected"]++
				return
			}
			requireNoError(rejection)
			s.counts["change/"+string(changes[0])]++
			s.recordChange(request)
			s.scheduleChanges(changes[1:])
		})
	})
}

func (s *simulation) buildChange(change Change) *rpc.ApplyRequest {
	neighborhoods := s.operator.neighborhoods
	current := neighborhoods[0].roster
	// The center requires a lead of three intervals. The fourth allows for a delay.
	interval := firstInterval + uint32((s.now+s.Timing.Interval/4)/s.Timing.Interval) + 3
	for _, n := range neighborhoods {
		interval = max(interval, n.roster.FirstInterval+1)
	}
	leaving := drawElement(s.random, s.listNextMembers(current, nil)...)
	removal := roster.Amendment{Interval: max(interval, leaving.From), Remove: []string{leaving.ID}}
	var rosters []*roster.Roster
	switch change {
	case DrainFog, ReplaceLostFog:
		return s.buildFogReplacement(change == ReplaceLostFog)
	case SwapMeter:
		removal.Add = []roster.Member{s.createMeter().getMember()}
		rosters = append(rosters, s.amendRoster(current, removal))
	case MoveMeter:
		s.history.metersByID[leaving.ID].hasMoved = true
		rosters = append(rosters, s.amendRoster(current, removal))
		for _, destination := range neighborhoods[1:] {
			rosters = append(rosters, s.amendRoster(destination.roster, roster.Amendment{
				Interval: removal.Interval, Add: []roster.Member{leaving},
			}))
		}
	case RotateEpoch:
		rosters = append(rosters, s.startEpoch(current, current.Scheme, roster.Amendment{Interval: interval}))
	case ChangeScheme:
		current = neighborhoods[len(neighborhoods)-1].roster
		rosters = append(rosters,
			s.startEpoch(current, scheme.Paillier+scheme.ElGamal-current.Scheme, roster.Amendment{Interval: interval}))
	}
	request := &rpc.ApplyRequest{}
	for _, r := range rosters {
		request.Rosters = append(request.Rosters, s.signRoster(r))
	}
	return request
}

// listNextMembers returns the remaining members of r, with the next epoch keys that a center node has.
func (s *simulation) listNextMembers(r *roster.Roster, removedIDs []string) []roster.Member {
	uploaded := map[keys.Public]keys.Public{}
	for _, c := range s.centers {
		if !c.isReady() {
			continue
		}
		for _, upload := range requireValue(c.service.ListEpochKeys(c.raft.Reader(), r.Neighborhood)) {
			if signed := requireValue(identity.ParseEpochKey(upload.SignedKey)); signed.Epoch == r.Epoch+1 {
				uploaded[keys.Public(upload.MeterKey)] = signed.Key
			}
		}
	}
	members := r.ListRemainingMembers()
	for index := range members {
		members[index].EpochKey = uploaded[members[index].Key]
	}
	return slices.DeleteFunc(members, func(member roster.Member) bool { return slices.Contains(removedIDs, member.ID) })
}

// hasKeysForAnyEpoch reports whether every neighborhood could start an epoch, also after a move.
func (s *simulation) hasKeysForAnyEpoch() bool {
	missingCount, toleratedCount := 0, math.MaxInt
	for _, n := range s.operator.neighborhoods {
		members := s.listNextMembers(n.roster, nil)
		toleratedCount = min(toleratedCount, len(members)-1-roster.CountRequiredKeys(len(members)-1))
		missingCount += len(slices.DeleteFunc(members, func(member roster.Member) bool { return member.HasEpochKey() }))
	}
	return missingCount <= toleratedCount
}

func (s *simulation) amendRoster(current *roster.Roster, amendment roster.Amendment) *roster.Roster {
	amendment.Labels = scenario.InheritLabels(current, amendment)
	amended, err := current.Amend(amendment)
	if errors.Is(err, roster.ErrChangeLimit) || current.CheckAmendedLabels(amendment, nil) != nil {
		return s.startEpoch(current, current.Scheme, amendment)
	}
	s.counts["roster_amendments"]++
	return requireValue(amended, err)
}

func (s *simulation) startEpoch(current *roster.Roster, schemeID scheme.ID, amendment roster.Amendment) *roster.Roster {
	members := append(s.listNextMembers(current, amendment.Remove), amendment.Add...)
	labels := scenario.InheritLabels(current, amendment)
	if labels.CheckSizes(members, nil) != nil {
		labels = roster.Labels{}
	}
	return requireValue(roster.New(roster.Spec{
		Neighborhood: current.Neighborhood, NeighborhoodID: current.NeighborhoodID, Epoch: current.Epoch + 1,
		Version: current.Version + 1,
		Scheme:  schemeID, FirstInterval: amendment.Interval, ExpiryInterval: current.ExpiryInterval,
		Members: members, Labels: labels, HasReactive: s.hasReactive(current.Neighborhood, schemeID),
	}, s.entropy))
}

func (s *simulation) buildFogReplacement(isLost bool) *rpc.ApplyRequest {
	request := &rpc.ApplyRequest{}
	replaced := s.fogs[drawElement(s.random, s.operator.meshes[0].definition.Replicas...)]
	if replaced.wasReplaced = true; isLost {
		replaced.isDecommissioned = true
		replaced.crashFor(never / 2)
		replaced.disk.eraseContent(s)
	}
	for _, m := range s.operator.meshes {
		definition := proto.CloneOf(m.definition)
		spares := slices.DeleteFunc(slices.Clone(s.fogs), func(f *fogNode) bool {
			return f.isDecommissioned || slices.Contains(definition.Replicas, f.number)
		})
		if index := slices.Index(definition.Replicas, replaced.number); index >= 0 {
			definition.Replicas[index] = drawElement(s.random, spares...).number
			request.Meshes = append(request.Meshes, definition)
		}
	}
	return request
}

func (s *simulation) recordChange(request *rpc.ApplyRequest) {
	for _, definition := range request.Meshes {
		s.operator.meshes[definition.Number-1].definition = definition
	}
	for _, encoded := range request.Rosters {
		accepted := requireValue(roster.Parse(encoded))
		n := s.operator.neighborhoods[accepted.Neighborhood]
		n.roster = accepted
		s.installNewMeters(n)
	}
}

// submitChange repeats request at random center nodes until one has applied or
// rejected it, and then calls done.
func (s *simulation) submitChange(request *rpc.ApplyRequest, done func(rejection error)) {
	isDone := false
	handleResult := func(applied any, err error) {
		if err != nil || isDone {
			return
		}
		// The center refuses every change while its time is before 1970.
		if _, rejection := ledger.UnwrapResult(applied); rejection == nil ||
			!ledger.AsRejection(rejection).IsTransient && !strings.Contains(rejection.Error(), "now_unix_ms -") {
			isDone = true
			s.scheduleAfter(0, func() { done(rejection) })
		}
	}
	var attempt func()
	attempt = func() {
		if isDone {
			return
		}
		s.scheduleAfter(250*time.Millisecond, attempt)
		c := drawElement(s.random, s.centers...)
		if !c.isReady() || s.recovery.phase != recoveryArchived {
			return
		}
		// The request fits one log entry, so ApplyChange proposes once, and its
		// result can arrive later. After a refused proposal the next attempt follows.
		propose := func(_ context.Context, command *ledgerpb.Command) (*ledger.Result, error) {
			_ = c.raft.Propose(c.service.Ledger().EncodeCommand(command, c.clock.Now()), handleResult)
			return &ledger.Result{}, nil
		}
		s.operator.lastUploadID++
		requireValue(c.service.ApplyChange(context.Background(), propose, request, s.operator.lastUploadID))
		c.flushOutput()
	}
	attempt()
}
