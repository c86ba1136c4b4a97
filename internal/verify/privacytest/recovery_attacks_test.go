package privacytest

// Attacks through reports and share requests. Each returns what the operator
// recovered, or nil, and the secret that it targets.

import (
	"math/big"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

// floodIntervals is enough intervals to evict any record.
const floodIntervals = deployment.DefaultRetainedIntervals + 64

func subtractSums(minuend, subtrahend *int64) *int64 {
	if minuend == nil || subtrahend == nil {
		return nil
	}
	return new(*minuend - *subtrahend)
}

func decryptSingleReport(f *fixture) (*int64, int64) {
	e := f.startNeighborhood()
	return e.decryptSum(targetInterval, victimOnly, e.collectReports(targetInterval),
		e.makeZeroResponses()), f.getVictim().wh
}

// useLateReport recovers a total without the victim, then adds the victim's
// report and relies on the masks of all meters cancelling by themselves.
func useLateReport(f *fixture) (*int64, int64) {
	e := f.startNeighborhood()
	reports := e.collectReports(targetInterval)
	closingMask := e.makeZeroResponses()
	if isRuleRemoved("closing-mask") {
		// A design without a closing mask is one in which that mask is public.
		restoreStorage := f.snapshotStorage()
		closingMask = e.requestShares(targetInterval, everyone)
		restoreStorage()
	}
	rest := e.publishTotal(everyoneElse, reports)
	return subtractSums(e.decryptSum(targetInterval, everyone, reports, closingMask), rest), f.getVictim().wh
}

// snapshotStorage returns a function that reboots every meter from its present
// state. Only test doubles use it.
func (f *fixture) snapshotStorage() (restoreStorage func()) {
	snapshots := map[*device][]byte{}
	for _, d := range f.listHonestDevices() {
		snapshots[d] = schemetest.Must(d.storage.MarshalBinary())
	}
	return func() {
		for d, snapshot := range snapshots {
			f.requireNoError(d.storage.UnmarshalBinary(snapshot))
		}
		f.rebootMeters(homeNeighborhood)
	}
}

// requestSecondSet returns an attack that publishes a total without the victim,
// calls disturb, and asks again with the victim's late report.
func requestSecondSet(disturb func(*epoch)) attackFunc {
	return func(f *fixture) (*int64, int64) {
		e := f.startNeighborhood()
		reports, restoreStorage := e.collectReports(targetInterval), f.snapshotStorage()
		rest := e.publishTotal(everyoneElse, reports)
		if isRuleRemoved("durable-storage") {
			restoreStorage()
		}
		disturb(e)
		f.setClock(targetInterval)
		return subtractSums(e.recoverSum(everyone, reports), rest), f.getVictim().wh
	}
}

func rebootAllMeters(e *epoch) { e.rebootMeters(homeNeighborhood) }

func jumpClock(e *epoch) {
	e.setClock(targetInterval + floodIntervals)
	e.requestShares(targetInterval+floodIntervals, everyone)
}

func evictAnswers(e *epoch) {
	e.setClock(targetInterval + floodIntervals)
	for distance := range uint32(floodIntervals) {
		e.requestShares(targetInterval+1+distance, everyone)
	}
}

func evictAnswersAndReboot(e *epoch) {
	evictAnswers(e)
	rebootAllMeters(e)
}

// cutPowerDuringAnswer loses the commit of each holder's first answer.
func cutPowerDuringAnswer(f *fixture) (*int64, int64) {
	e := f.startNeighborhood()
	reports := e.collectReports(targetInterval)
	for _, d := range f.listHonestDevices() {
		d.storage.remainingCommitCount = 0
	}
	rest := e.recoverSum(everyoneElse, reports)
	rebootAllMeters(e)
	return subtractSums(e.publishTotal(everyone, reports), rest), f.getVictim().wh
}

// splitCommittee uses a full committee of 64. The colluders answer for both sets,
// as few honest holders as possible for the first, and all others for the second.
func splitCommittee(f *fixture) (*int64, int64) {
	const committeeSize = 64
	colludingCount := 21
	if isRuleRemoved("collusion-bound") {
		colludingCount++
	}
	e := f.startEpoch(f.makeSpec(f.addDevices(committeeSize-colludingCount, colludingCount)))
	reports := e.collectReports(targetInterval)
	total := e.recoverSum(schemetest.NewSlotRange(0, committeeSize), reports)
	if total == nil {
		f.t.Fatal("recovery of the first set failed")
	}
	return subtractSums(total, e.recoverSum(schemetest.NewSlotRange(1, committeeSize), reports)), f.getVictim().wh
}

// requestSmallSet returns an attack that asks for the first includedCount of
// enrolledCount honest meters.
func requestSmallSet(includedCount, enrolledCount int) attackFunc {
	return func(f *fixture) (*int64, int64) {
		e, set := f.startEpoch(f.makeSpec(f.addDevices(enrolledCount, 0))), schemetest.NewSlotRange(0, includedCount)
		return e.recoverSum(set, e.collectReports(targetInterval)), e.sumReadings(set)
	}
}

// requestSecondReport returns an attack that sets the victim's clock back, and
// has it measure the interval again while its supply is disconnected.
func requestSecondReport(disturb func(*epoch)) attackFunc {
	return func(f *fixture) (*int64, int64) {
		e := f.startNeighborhood()
		reports, responses := e.collectReports(targetInterval), e.requestShares(targetInterval, everyone)
		total, secret := e.publishTotal(everyone, reports), f.getVictim().wh
		f.getVictim().wh = 0
		disturb(e)
		e.confirmRoster(f.getVictim())
		second, isSent := e.collectReports(targetInterval)[victimSlot]
		if !isSent || slices.Equal(second.Report, reports[victimSlot].Report) {
			return nil, secret
		}
		reports[victimSlot] = second
		return subtractSums(total, e.decryptSum(targetInterval, everyone, reports, responses)), secret
	}
}

// evictReadings ends with a power cut between the commit of the second reading
// and its eviction, which would otherwise drop the report before it is sent.
func evictReadings(e *epoch) {
	e.setClock(targetInterval + floodIntervals)
	for distance := range uint32(floodIntervals) {
		e.recordReading(e.getVictim(), targetInterval+1+distance)
	}
	rebootAllMeters(e)
	e.getVictim().storage.remainingCommitCount = 1
	e.recordReading(e.getVictim(), targetInterval)
	rebootAllMeters(e)
}

// stepClocksThroughInterval makes the interval last a second for all other meters.
func stepClocksThroughInterval(f *fixture) (*int64, int64) {
	e := f.startNeighborhood()
	for _, d := range f.listHonestDevices()[1:] {
		d.wh, d.duration = 0, time.Second
	}
	return e.recoverSum(everyone, e.collectReports(targetInterval)), f.getVictim().wh
}

func replayAcrossIntervals(f *fixture) (*int64, int64) {
	e := f.startNeighborhood()
	reports := e.collectReports(targetInterval)
	total, replayed := e.publishTotal(everyone, reports), e.requestShares(firstInterval, everyoneElse)
	return subtractSums(total, e.decryptSum(targetInterval, everyoneElse, reports, replayed)), f.getVictim().wh
}

// grantDifferentScale gives the victim a scale of its own, then searches for the
// reading whose removal at that scale leaves a decodable total.
func grantDifferentScale(f *fixture) (*int64, int64) {
	e := f.signRoster(buildRoster(f.makeSpec(f.addDevices(meterCount, 0))), f.authorityKey)
	victimSeed := scheme.ScaleSeed{1}
	copy(e.grants, centerlink.SealGrant(e.center.Meters[victimSlot], e.params.Context, victimSlot, victimSeed))
	e.deliverRoster()
	f.getVictim().wh = 23 // A small reading keeps the linear search short.
	reports, responses := e.collectReports(targetInterval), e.requestShares(targetInterval, everyone)
	unmasked := e.unmaskSum(targetInterval, everyone, reports, responses)
	if unmasked == nil {
		f.t.Fatalf("cannot unmask with %d reports and %d responses", len(reports), len(responses))
	}

	material := (&masking.Deriver{Params: &e.params}).DeriveScale(victimSeed)
	for guess := range int64(32) {
		shift := schemetest.ScaleReading(f.schemeID, material, -guess)
		if e.decryptUnmasked(targetInterval, everyone,
			schemetest.TransformPlaintext(&e.params, unmasked, big.NewInt(1), shift)) != nil {
			return &guess, f.getVictim().wh
		}
	}
	return nil, f.getVictim().wh
}
