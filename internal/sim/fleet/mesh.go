package fleet

// This file places the meters on links, and the links in shards.

import (
	"sync"
	"time"

	"fogsum.example/fogsum/internal/sim/radio"
	"fogsum.example/fogsum/internal/sim/record"
)

// collector is a link and its meters, which belong to one shard. On a multi-hop mesh that is a
// border router. Any other mesh has one for each of its shards, and they share a channel.
type collector struct {
	*radio.Collector[*simulatedMeter]
	meshNumber int
	shard      *shard
	airtime    airtimeCounter
}

// countCollectors returns the number of shards that the collectors of one mesh need. The fog
// nodes tell collectors apart by the address of their shard's socket.
func (f *Fleet) countCollectors() int {
	return len(f.Scenario.Radio.DivideMeters(f.meterCount))
}

// placeMeters creates the initial meters of every neighborhood, and the links.
func (f *Fleet) placeMeters() {
	var meshNumbers []int
	metersByMesh := map[int][]*simulatedMeter{}
	for _, placed := range f.Neighborhoods {
		n, meshNumber := f.neighborhoods[uint32(placed.Number)], placed.GetMeshNumber()
		for index := range n.MeterCount {
			localIndex := int64(n.firstLocalMeter + index)
			n.initialMeters = append(n.initialMeters, &simulatedMeter{
				shard: f.shards[localIndex*int64(len(f.shards))/int64(f.meterCount)],
			})
		}
		if metersByMesh[meshNumber] == nil {
			meshNumbers = append(meshNumbers, meshNumber)
		}
		metersByMesh[meshNumber] = append(metersByMesh[meshNumber], n.initialMeters...)
	}
	nextShard := 0
	for _, meshNumber := range meshNumbers {
		meters := metersByMesh[meshNumber]
		if f.Scenario.Radio.Multihop != nil {
			unplaced := meters
			for _, meterCount := range f.Scenario.Radio.DivideMeters(len(meters)) {
				for _, m := range unplaced[:meterCount] {
					m.shard = f.shards[nextShard%len(f.shards)]
				}
				nextShard, unplaced = nextShard+1, unplaced[meterCount:]
			}
		}
		f.createCollectors(meshNumber, meters)
	}
}

// createCollectors gives a mesh one collector in each shard that has some of its meters.
func (f *Fleet) createCollectors(meshNumber int, meters []*simulatedMeter) {
	var shards []*shard
	channel, metersByShard := &radio.Channel{}, map[*shard][]*simulatedMeter{}
	for _, m := range meters {
		if metersByShard[m.shard] == nil {
			shards = append(shards, m.shard)
		}
		metersByShard[m.shard] = append(metersByShard[m.shard], m)
	}
	for index, s := range shards {
		c := &collector{meshNumber: meshNumber, shard: s}
		for number, m := range metersByShard[s] {
			m.collector, m.linkNumber = c, int32(number)
		}
		s.collectors = append(s.collectors, c)
		seed := uint64(f.Scenario.Seed)<<32 + uint64(meshNumber)<<12 + uint64(index)
		s.enqueueCommand(func() { c.createLink(metersByShard[s], channel, seed) })
	}
}

func (c *collector) createLink(meters []*simulatedMeter, channel *radio.Channel, seed uint64) {
	settings := &c.shard.fleet.Scenario.Radio
	c.Collector = radio.NewCollector(settings.Config, meters, &c.shard.radio, seed, func(m *simulatedMeter) {
		c.shard.scheduleNow(m.tickMachine)
	})
	c.Channel = channel
	if settings.CapSetup {
		c.SetLimited()
	}
}

// visitShards calls visit on the goroutine of each shard, one at a time, and waits for all.
func (f *Fleet) visitShards(visit func(*shard)) {
	var mutex sync.Mutex
	var pending sync.WaitGroup
	pending.Add(len(f.shards))
	for _, s := range f.shards {
		s.enqueueCommand(func() {
			defer pending.Done()
			mutex.Lock()
			defer mutex.Unlock()
			visit(s)
		})
	}
	pending.Wait()
}

func (f *Fleet) visitCollectors(visit func(*collector)) {
	f.visitShards(func(s *shard) {
		s.advanceRadio()
		for _, c := range s.collectors {
			visit(c)
		}
	})
}

// FinishKeySetup returns the airtime of the first key setup on the mesh that needed most.
func (f *Fleet) FinishKeySetup() (busiest record.KeySetup) {
	setups := map[int]record.KeySetup{}
	f.visitCollectors(func(c *collector) {
		setup := setups[c.meshNumber]
		setup.Airtime.Merge(c.airtime.buildRecord(c.TakeStats()))
		setup.MinAirtimeS += c.airtime.minSetup.Seconds()
		setups[c.meshNumber], c.airtime = setup, airtimeCounter{}
	})
	for _, setup := range setups {
		busiest.Merge(setup)
	}
	return busiest
}

// SumMinSetupAirtime returns the airtime of the distinct key setup messages that all meshes have carried.
func (f *Fleet) SumMinSetupAirtime() (sum time.Duration) {
	f.visitCollectors(func(c *collector) { sum += c.airtime.minSetup })
	return sum
}

// DegradeRadio removes fraction of every link's rate, until heal is called.
func (f *Fleet) DegradeRadio(fraction float64) (heal func()) {
	scaleRates := func(factor float64) {
		for _, s := range f.shards {
			s.enqueueCommand(func() {
				s.advanceRadio()
				s.rateFactor *= factor
				for _, c := range s.collectors {
					c.SetRateFactor(s.rateFactor)
				}
			})
		}
	}
	scaleRates(1 - fraction)
	return func() { scaleRates(1 / (1 - fraction)) }
}
