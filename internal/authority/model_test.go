package authority_test

// Random sequences of planning, signing, applying and key setup, against a model of the meter's rule for epoch keys.

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

var modelSeedCount = flag.Int("model-seeds", 20, "random sequences of roster changes")

type modelMeter struct {
	unusedKey keys.Public
	uploaded  identity.EpochKey
	// epochKeys is indexed by epoch, and keyOrigins by the keys in it.
	epochKeys  map[uint16]keys.Public
	keyOrigins map[keys.Public]uint32
}

type model struct {
	*fixture
	random     *rand.Rand
	queuePath  string
	meters     map[keys.Public]*modelMeter
	proposals  []*enrollmentpb.RosterProposal
	files      []*enrollmentpb.SignedRosters
	baseEpochs map[*enrollmentpb.RosterProposal]uint16
	// signingTimes is indexed by epoch.
	signingTimes map[uint16]time.Time
	// isEnrolled is the result of the signed changes, by meter ID.
	isEnrolled map[string]bool
}

// syncMeter installs the center's rosters, and fails the test if one lists a key that the meter would refuse.
func (m *model) syncMeter(key keys.Public) {
	if m.meters[key] == nil {
		m.meters[key] = &modelMeter{
			unusedKey: deriveKey(key).Public(), epochKeys: map[uint16]keys.Public{},
			keyOrigins: map[keys.Public]uint32{},
		}
	}
	meter := m.meters[key]
	for _, r := range m.findSchedule("n").SelectFrom(m.fleet.Deployment.Timing.IntervalAt(m.now)) {
		slot := slices.IndexFunc(r.Members, func(member roster.Member) bool { return member.Key == key })
		if slot < 0 {
			continue
		}
		used, isHeld := meter.epochKeys[r.Epoch]
		if member := r.Members[slot]; !isHeld && (!member.HasEpochKey() || member.EpochKey == meter.unusedKey) {
			used, meter.keyOrigins[meter.unusedKey] = meter.unusedKey, r.FirstInterval
			meter.unusedKey = deriveKey(used).Public()
		} else if !isHeld {
			used = member.EpochKey
		}
		meter.epochKeys[r.Epoch], meter.keyOrigins[used] = used, min(meter.keyOrigins[used], r.FirstInterval)
		if r.ExpiryInterval > meter.keyOrigins[used]+45*96 {
			m.Fatalf("version %d lists a key that meter %s lacks or may not use", r.Version, r.Members[slot].ID)
		}
		if r == m.findRoster("n") && meter.uploaded.Epoch != r.Epoch+1 {
			meter.uploaded = identity.SignEpochKey(m.meterKeys[key], m.fleet.Deployment, 0, r.Epoch+1, meter.unusedKey,
				keys.SignatureRandomness{})
		}
	}
}

func (m *model) syncMeters(percent int) {
	for _, member := range m.findRoster("n").Members {
		if m.random.IntN(100) < percent {
			m.syncMeter(member.Key)
		}
	}
}

func (m *model) fetchEpochKeys([]uint32) (map[keys.Public]identity.EpochKey, error) {
	uploaded := map[keys.Public]identity.EpochKey{}
	for key, meter := range m.meters {
		if meter.uploaded.Epoch == m.findRoster("n").Epoch+1 {
			uploaded[key] = meter.uploaded
		}
	}
	return uploaded, nil
}

// planProposal uses the queue as the commands do.
func (m *model) planProposal(step int) {
	m.extraLead = time.Duration(m.random.IntN(72)) * time.Hour
	var plan *enrollment.Plan
	var err error
	switch m.random.IntN(6) {
	case 0:
		plan = m.planRenewal(40)
	case 1:
		plan, err = enrollment.PlanRotation(m.fleet, nil, m.advanceOptions())
	case 2:
		plan, err = m.planChanges(fmt.Sprintf("add,new-%d,n", step))
	case 3:
		plan, err = m.planChanges(fmt.Sprintf("retire,m%d", m.random.IntN(5)))
	default:
		plan, err = m.planChanges(fmt.Sprintf("swap,new-%d,,m%d", step, m.random.IntN(15)))
	}
	if err != nil || len(plan.Proposal.Rosters) == 0 {
		return
	}
	proposal, queue := m.getProposal(plan, nil), &enrollment.Queue{}
	if !proposal.Rosters[0].IsRenewal {
		queue = schemetest.Must(enrollment.OpenQueue(m.queuePath,
			m.findSchedule("n").SelectFrom(proposal.PlannedInterval)))
		defer queue.Close()
	}
	if _, err := m.newCheck(queue.Proposals...).ReviewProposal(proposal); err != nil {
		m.Log("the planner refuses: ", err)
		return
	}
	m.baseEpochs[proposal] = m.findRoster("n").Epoch
	if m.proposals = append(m.proposals, proposal); !proposal.Rosters[0].IsRenewal {
		_, digest, err := enrollmentpb.Encode(proposal)
		m.requireSuccess(cmp.Or(err, queue.AddProposal(proposal, digest)))
	}
}

// listStaleKeyException covers what no planner can foresee: keys that were uploaded
// for the epoch after baseEpoch reach the authority 30 days after it has signed that epoch.
func (m *model) listStaleKeyException(baseEpoch uint16) []string {
	if signedAt, isSigned := m.signingTimes[baseEpoch+1]; isSigned && m.now.Sub(signedAt) >= 30*day {
		return []string{"stale-key:n"}
	}
	return nil
}

// signRandomProposal requires that the authority signs whatever the planner has passed.
func (m *model) signRandomProposal() {
	index := m.random.IntN(len(m.proposals))
	proposal := m.proposals[index]
	m.proposals = slices.Delete(m.proposals, index, index+1)
	signed, diff, err := m.signProposal(proposal, m.listStaleKeyException(m.baseEpochs[proposal])...)
	if err != nil {
		m.Fatalf("the authority refuses %v, which the planner has passed: %v\n%s",
			proposal.Rosters[0].Changes, err, diff)
	}
	if strings.Contains(diff, "stale-key") {
		m.Log("signed with the exception stale-key")
	}
	m.files = append(m.files, signed)
	for _, entry := range signed.Rosters {
		epoch := schemetest.Must(roster.Parse(entry.Roster)).Epoch
		m.signingTimes[epoch] = cmp.Or(m.signingTimes[epoch], m.now)
	}
	for _, change := range proposal.Rosters[0].Changes {
		m.isEnrolled[change.JoiningId] = true
		delete(m.isEnrolled, change.LeavingId)
		delete(m.isEnrolled, "")
	}
}

func (m *model) runStep(step int) {
	switch choice := m.random.IntN(20); {
	case choice < 5:
		m.planProposal(step)
	case choice < 10 && len(m.proposals) > 0:
		m.signRandomProposal()
	case choice < 15 && len(m.files) > 0:
		index := m.random.IntN(len(m.files))
		m.Log(m.tryApply(m.files[index])) // It may be too late.
		m.files = slices.Delete(m.files, index, index+1)
	case choice < 19:
		m.syncMeters([]int{50, 100, 100}[m.random.IntN(3)])
	default:
		m.now = m.now.Add(time.Duration(m.random.IntN(10)) * day)
	}
}

func TestRandomQueuesKeepEveryChangeAndListUsableKeys(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*modelSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &model{
				fixture: newEmptyFixture(t), random: rand.New(rand.NewPCG(seed, 1)), queuePath: t.TempDir(),
				meters: map[keys.Public]*modelMeter{}, isEnrolled: map[string]bool{},
				signingTimes: map[uint16]time.Time{}, baseEpochs: map[*enrollmentpb.RosterProposal]uint16{},
			}
			meterCount := []int{15, 60}[seed%2]
			m.standingExceptions = []string{"size:n", "peers:n", "holders:n", "draws:n"}
			m.applyChanges(repeatRow(meterCount, "add,m%d,n,,f,s0")...)
			for _, id := range repeatRow(meterCount, "m%d") {
				m.isEnrolled[id] = true
			}
			m.fleet.FetchEpochKeys = m.fetchEpochKeys
			m.syncMeters(100)
			for step := range 60 {
				m.runStep(step)
			}
			m.now = m.now.Add(4 * day)
			m.syncMeters(100)
			m.applyProposal(m.proposeRotation("n"), m.listStaleKeyException(m.findRoster("n").Epoch)...)
			m.syncMeters(100)
			m.requireMembers("n", len(m.isEnrolled), slices.Collect(maps.Keys(m.isEnrolled))...)
		})
	}
}
