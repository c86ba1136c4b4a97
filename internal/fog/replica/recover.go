package replica

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/fog/recovery"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// activeRecovery connects a recovery session to the meter link and the center.
type activeRecovery struct {
	*recovery.Session
	frozen *rpc.Frozen
	roster *roster.Roster
	// requestBody is the encoded wire.ShareRequest of the last holder asked.
	requestBody []byte
	// submitted is the attempt that the center was last asked to decrypt.
	submitted *recovery.Attempt
	// lastRound is the index of the last round started, or -1.
	lastRound int
}

func (l *leader) findRecovery(interval uint32) *activeRecovery {
	for _, r := range l.recoveries {
		if r.frozen.Interval == interval {
			return r
		}
	}
	return nil
}

func (l *leader) beginRecovery(frozen *rpc.Frozen) {
	e := l.config.findEpoch(uint16(frozen.Epoch))
	if e == nil || uint32(e.roster.Version) < frozen.RosterVersion ||
		len(frozen.Authorizations) != len(e.roster.Committee)*keys.TagSize {
		return
	}
	included := slotset.Set(frozen.Included)
	// Holders that have just reported go first.
	var reported, others []int
	for holder, slot := range e.roster.Committee {
		if included.Contains(slot) {
			reported = append(reported, holder)
		} else if e.roster.IsEnrolled(slot, frozen.Interval) {
			others = append(others, holder)
		}
	}
	request := wire.ShareRequest{
		Interval: frozen.Interval, RosterVersion: uint16(frozen.RosterVersion), Included: included,
	}
	for slot := range included.All() {
		request.SlotCount = slot + 1
	}
	session := recovery.NewSession(recovery.Config{
		Epoch: e.scheme, Timing: l.node.timing, Threshold: e.roster.Threshold,
		Interval: frozen.Interval, Aggregate: frozen.Aggregate, Holders: append(reported, others...),
	})
	l.recoveries = append(l.recoveries, &activeRecovery{
		Session: session, frozen: frozen, roster: e.roster, requestBody: request.Append(nil), lastRound: -1,
	})
	slices.SortFunc(l.recoveries, func(a, b *activeRecovery) int {
		return cmp.Compare(b.frozen.Interval, a.frozen.Interval)
	})
}

// advanceRecoveries asks holders and submits results, newest interval first.
// Recovery needs no view: the frozen set is final.
func (l *leader) advanceRecoveries() {
	n := l.node
	l.recoveries = slices.DeleteFunc(l.recoveries, func(r *activeRecovery) bool {
		return l.isSettled(r.frozen.Interval)
	})
	firstRoundCount := 0
	for _, r := range l.recoveries {
		if r.lastRound <= 0 {
			if firstRoundCount++; r.lastRound < 0 && (firstRoundCount > maxRecoveries || !n.admitFirstRound()) {
				continue
			}
		}
		n.activity.awaitsDatagram = true
		if attempt := r.NextAttempt(n.getAge(r.frozen.Interval) >= n.timing.WithholdDelay()); attempt != nil {
			l.submitAttempt(r, attempt)
			continue
		}
		holders, round := r.StartRound(n.now)
		for _, holder := range holders {
			r.lastRound = round
			for _, to := range l.listPaths(r, holder, round) {
				l.askHolder(r, holder, to)
			}
		}
		n.isDue(r.NextRoundAt())
	}
}

// recoveryPacing counts the first rounds of all groups in the period that ends at endsAt.
type recoveryPacing struct {
	roundCount int
	endsAt     time.Duration
}

// admitFirstRound paces a node that leads hundreds of neighborhoods. Their datagrams
// would otherwise overflow a buffer, and those totals would wait for a timeout.
func (n *Node) admitFirstRound() bool {
	p := &n.recoveryPacing
	if n.now >= p.endsAt {
		*p = recoveryPacing{endsAt: n.now + pacingPeriod}
	}
	if p.roundCount == maxFirstRoundsPerPeriod {
		n.scheduleTick(p.endsAt)
		return false
	}
	p.roundCount++
	return true
}

func (r *activeRecovery) getMeter(holder int) meterID {
	return meterID{epoch: r.roster.Epoch, slot: uint16(r.roster.Committee[holder])}
}

// findHolder returns the committee index of meter, or -1.
func (r *activeRecovery) findHolder(meter meterID) int {
	if meter.epoch != r.roster.Epoch {
		return -1
	}
	return slices.Index(r.roster.Committee, int(meter.slot))
}

// listPaths returns the path of the holder's last report for the first round,
// unless its gateway is suspect.
// Later rounds rotate through the gateways, and also try the source of its last
// poll and its addresses in other epochs: once a new epoch is in force, a holder
// sends nothing that would update its address in the old one.
func (l *leader) listPaths(r *activeRecovery, holder, round int) (paths []path) {
	if to, found := l.findPath(r.getMeter(holder)); found && l.node.isGatewaySuspect(to.gateway) {
		round++
	} else if found && round == 0 {
		return []path{to}
	}
	replicas, key := l.state.Replicas, r.roster.Members[r.roster.Committee[holder]].Key
	addPath := func(to path, found bool) {
		if found && !slices.ContainsFunc(paths, func(other path) bool { return other.address == to.address }) {
			to.gateway = replicas[(max(slices.Index(replicas, to.gateway), 0)+round)%len(replicas)]
			paths = append(paths, to)
		}
	}
	for _, e := range l.config.epochs {
		if slot := slices.IndexFunc(e.roster.Members, func(member roster.Member) bool {
			return member.Key == key
		}); slot >= 0 {
			meter := meterID{epoch: e.roster.Epoch, slot: uint16(slot)}
			polled, hasPolled := l.polledPaths[meter]
			addPath(l.findPath(meter))
			addPath(polled, hasPolled)
		}
	}
	return paths
}

func (l *leader) askHolder(r *activeRecovery, holder int, to path) {
	wire.SetAuthorization(r.requestBody, keys.Tag(r.frozen.Authorizations[holder*keys.TagSize:]))
	l.sendToMeter(r.getMeter(holder), to, wire.TypeShareRequest, r.requestBody)
	l.node.stats.ShareRequests++
}

func (l *leader) handlePoll(meter meterID, from path) Disposition {
	l.polledPaths[meter] = from
	for _, r := range l.recoveries[:min(len(l.recoveries), maxRecoveries)] {
		if holder := r.findHolder(meter); r.IsAwaited(holder) {
			l.askHolder(r, holder, from)
		}
	}
	return Accepted
}

func (l *leader) handleShareResponse(meter meterID, response wire.ShareResponse) Disposition {
	r := l.findRecovery(response.Interval)
	if r == nil {
		return Late
	}
	holder := r.findHolder(meter)
	if !r.IsAwaited(holder) {
		return Replayed
	}
	if r.AddResponse(l.node.now, holder, response.Value) {
		l.markDirty()
	}
	l.node.isDue(r.NextRoundAt())
	return Accepted
}

func (l *leader) submitAttempt(r *activeRecovery, attempt *recovery.Attempt) {
	key := operationKey{kind: operationPublish, interval: r.frozen.Interval}
	if !l.canRequest(key) {
		return
	}
	r.submitted = attempt
	publish := &rpc.Publish{Interval: r.frozen.Interval, Unmasked: attempt.Unmasked, Conclusive: attempt.Conclusive}
	for _, holder := range attempt.FaultyHolders {
		publish.FaultyHolders = append(publish.FaultyHolders, uint32(holder))
	}
	l.request(key, &rpc.Operation{Kind: &rpc.Operation_Publish{Publish: publish}})
}

// rejectAttempt records that the center could not decrypt publish.
func (l *leader) rejectAttempt(publish *rpc.Publish) {
	r := l.findRecovery(publish.GetInterval())
	if r != nil && r.submitted != nil && bytes.Equal(r.submitted.Unmasked, publish.Unmasked) {
		l.node.stats.FailedDecryptions++
		r.Reject()
	}
}
