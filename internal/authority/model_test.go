package authority_test

// Random sequences of planning, signing, applying and key setup, against a model of the meter's rule for epoch keys.

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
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
	random    *rand.Rand
	meters    map[keys.Public]*modelMeter
	proposals []*enrollmentpb.RosterProposal
	files     []*enrollmentpb.SignedRosters
	// isEnrolled is the result of the planned changes, by meter ID.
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

// planProposal uses the queue and the review as the commands do.
func (m *model) planProposal(step int) {
	m.extraLead = time.Duration(m.random.IntN(46)) * time.Hour
	m.fleet.ReviewProposal = func(proposal *enrollmentpb.RosterProposal, _ []*roster.Roster) ([]string, error) {
		return m.checkProposal(proposal)
	}
	var plan *enrollment.Plan
	var err error
	joiningID, leavingID := fmt.Sprint("new-", step), fmt.Sprint("m", m.random.IntN(15))
	switch m.random.IntN(8) {
	case 0:
		plan, joiningID, leavingID = m.planRenewal(40), "", ""
	case 1:
		plan, err = enrollment.PlanRotation(m.fleet, nil, m.advanceOptions())
		joiningID, leavingID = "", ""
	case 2, 3:
		plan, err = enrollment.PlanSupersede(m.fleet, []string{"n"}, pickRandom[uint32](m.random, 0, 1<<31),
			m.advanceOptions())
		joiningID, leavingID = "", ""
	case 4:
		plan, err = m.planChanges("add," + joiningID + ",n")
		leavingID = ""
	case 5:
		joiningID, leavingID = "", fmt.Sprint("m", m.random.IntN(5))
		plan, err = m.planChanges("retire," + leavingID)
	default:
		plan, err = m.planChanges("swap," + joiningID + ",," + leavingID)
	}
	if err != nil || len(plan.Proposal.Rosters) == 0 {
		m.Log("the planner refuses: ", err)
		return
	}
	m.proposals, m.isEnrolled[joiningID] = append(m.proposals, m.getProposal(plan, nil)), true
	m.keepQueue()
	delete(m.isEnrolled, leavingID)
	delete(m.isEnrolled, "")
}

// signRandomProposal allows only the refusals that a proposal meets because it is outdated.
func (m *model) signRandomProposal() {
	index := m.random.IntN(len(m.proposals))
	proposal := m.proposals[index]
	m.proposals = slices.Delete(m.proposals, index, index+1)
	signed, diff, err := m.signProposal(proposal)
	isChecked := proposal.Kind == enrollmentpb.RosterProposal_KIND_CHANGE &&
		proposal.PlannedInterval == m.fleet.Deployment.Timing.IntervalAt(m.now)
	switch {
	case err == nil:
		m.files = append(m.files, signed)
		m.Log("signed", describeFile(signed))
	case errors.Is(err, enrollmentpb.ErrNotApplied) || !isChecked && errors.Is(err, roster.ErrTooFewKeys) ||
		!isChecked && strings.Contains(err.Error(), "stale-key"):
		m.Log(err)
	default:
		m.Fatalf("the authority refuses what the planner has passed: %v\n%s", err, diff)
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
				fixture: newEmptyFixture(t), random: rand.New(rand.NewPCG(seed, 1)),
				meters: map[keys.Public]*modelMeter{}, isEnrolled: map[string]bool{},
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
			m.applyProposal(m.proposeSupersede("n"), "stale-key:n")
			m.syncMeters(100)
			m.requireMembers("n", len(m.isEnrolled), slices.Collect(maps.Keys(m.isEnrolled))...)
		})
	}
}
