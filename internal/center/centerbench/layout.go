package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/sim/simnode"
)

const (
	meanMeterCount = 500
	// sizeClassCount is the number of distinct lists of members. Neighborhoods share them, which saves the
	// benchmark an hour of key generation, and the center nothing.
	sizeClassCount = 64
	sizeSigma      = 0.7
	replicaCount   = 3
	// epochLength is the time from the first epoch to the next.
	epochLength = 30 * 24 * time.Hour
)

// layout determines the fleet. Every process derives the same keys and placement from it.
type layout struct {
	NeighborhoodCount, FogNodeCount uint32
	Interval, RoundTrip             time.Duration
}

func (l layout) newHost() host.Host {
	h := host.System()
	h.Dial = simnode.DelayConnections(h.Dial, l.RoundTrip)
	return h
}

func (l layout) newTestFleet() *centertest.Fleet {
	f := centertest.NewFleet()
	f.Deployment.Timing.Interval = l.Interval
	return f
}

// listReplicas returns the leader of a neighborhood first. The placement is skewed: of 1,200 fog nodes,
// the first leads ten times the mean.
func (l layout) listReplicas(number uint32) (replicas []uint32) {
	leader := uint32(float64(l.FogNodeCount) * math.Pow(float64(number)/float64(l.NeighborhoodCount), 1.5))
	for index := range uint32(replicaCount) {
		replicas = append(replicas, (leader+index)%l.FogNodeCount)
	}
	return replicas
}

// getSizeClass gives the neighborhoods of a mesh different sizes.
func getSizeClass(number uint32) uint32 { return number * 27 % sizeClassCount }

// classSizes are the quantiles of a log-normal distribution, from 72 to 2,127 meters.
var classSizes = func() (sizes [sizeClassCount]int) {
	for class := range sizes {
		deviation := math.Sqrt2 * math.Erfinv((2*float64(class)+1)/sizeClassCount-1)
		sizes[class] = int(math.Ceil(meanMeterCount * math.Exp(sizeSigma*deviation-sizeSigma*sizeSigma/2)))
	}
	return sizes
}()

func countMeters(number uint32) int { return classSizes[getSizeClass(number)] }

func formatMeterID(class uint32, slot int) string { return fmt.Sprintf("meter-%02d-%05d", class, slot) }

// keyPool has the keys of every neighborhood. In epoch e, slot s has the epoch key of members[s+e-1].
type keyPool struct {
	members []roster.Member
	// secrets[i] is what the center shares with the epoch key of members[i].
	secrets []keys.Secret
	// identities returns the long-term private key of each of members.
	identities func() []*keys.Private
}

func newKeyPool(f *centertest.Fleet) keyPool {
	p := keyPool{members: centertest.NewSpec(0, classSizes[sizeClassCount-1]+1).Members}
	for _, member := range p.members {
		p.secrets = append(p.secrets, schemetest.Must(f.Secrets.Agreement.Agree(member.EpochKey)))
	}
	p.identities = sync.OnceValue(func() (identities []*keys.Private) {
		for _, member := range p.members {
			identities = append(identities, centertest.DeriveKey(member.ID))
		}
		return identities
	})
	return p
}

func (p keyPool) listMembers(class uint32, epoch uint16) []roster.Member {
	members := make([]roster.Member, classSizes[class])
	for slot := range members {
		members[slot] = roster.Member{
			ID: formatMeterID(class, slot), Key: p.members[slot].Key, EpochKey: p.members[slot+int(epoch)-1].EpochKey,
		}
	}
	return members
}

func (p keyPool) listSecrets(h *roster.Header) []keys.Secret {
	return p.secrets[h.Epoch-1:][:h.MemberCount]
}

// drawIncluded omits up to 1% of the meters, or in one case of twenty up to 9%.
func drawIncluded(number, interval uint32) slotset.Set {
	random, meterCount := rand.New(rand.NewPCG(uint64(number), uint64(interval))), countMeters(number)
	dropout := 0.01 * random.Float64()
	if random.IntN(20) == 0 {
		dropout *= 9
	}
	included := slotset.NewFull(meterCount)
	for range int(dropout * float64(meterCount)) {
		included.Remove(random.IntN(meterCount))
	}
	return included
}

// computeTotalWh returns 100 to 300 Wh for each meter, independent of the previous total.
func computeTotalWh(number, interval uint32) int64 {
	meterCount := int64(countMeters(number))
	return 100*meterCount + rand.New(rand.NewPCG(uint64(interval), uint64(number))).Int64N(200*meterCount)
}
