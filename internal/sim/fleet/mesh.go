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
	*radio.Link
	meshNumber int
	shard      *shard
	// meters is indexed by their number on the link.
	meters  []*simulatedMeter
	airtime airtimeCounter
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
	channel, collectors := &radio.Channel{}, map[*shard]*collector{}
	for _, m := range meters {
		c := collectors[m.shard]
		if c == nil {
			c = &collector{meshNumber: meshNumber, shard: m.shard}
			seed := uint64(f.Scenario.Seed)<<32 + uint64(meshNumber)<<12 + uint64(len(collectors))
			collectors[m.shard], m.shard.collectors = c, append(m.shard.collectors, c)
			m.shard.enqueueCommand(func() { c.createLink(channel, seed) })
		}
		m.collector, m.linkNumber, c.meters = c, int32(len(c.meters)), append(c.meters, m)
	}
}

func (c *collector) createLink(channel *radio.Channel, seed uint64) {
	settings := &c.shard.fleet.Scenario.Radio
	c.Link = radio.NewLink(settings.Config, len(c.meters), &c.shard.radio, seed)
	c.Channel = channel
	c.OnParentChange = func(number int) { c.shard.scheduleNow(c.meters[number].tickMachine) }
	if settings.CapSetup {
		c.SetLimited()
	}
}

// attachMeter gives a meter that joins later its number on the link.
func (c *collector) attachMeter(m *simulatedMeter) {
	if m.linkNumber < 0 {
		m.linkNumber, c.meters = int32(c.AddMeter()), append(c.meters, m)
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
