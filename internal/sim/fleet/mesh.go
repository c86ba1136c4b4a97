package fleet

import (
	"sync"
	"time"

	"fogsum.example/fogsum/internal/sim/radio"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// mesh is the radio channel that the meters of one primary fog node share.
type mesh struct {
	radio *scenario.Radio

	mutex    sync.Mutex
	isCapped bool
	// bandwidthFraction is the part of the nominal bandwidth that radio_degraded faults leave.
	bandwidthFraction float64
	channel           radio.Channel
	airtime           record.Airtime
	// minSetupAirtime counts each datagram that the first key setup needs once.
	minSetupAirtime time.Duration
}

// transmission is a datagram that a mesh has accepted.
type transmission struct {
	endTime time.Duration
	// airtime is 0 on a mesh that is not capped.
	airtime time.Duration
}

func newMesh(settings *scenario.Radio) *mesh {
	return &mesh{radio: settings, isCapped: settings.CapSetup, bandwidthFraction: 1}
}

// computeNominalAirtime returns the airtime of a unicast datagram at the nominal bandwidth.
func (m *mesh) computeNominalAirtime(payloadSize int) time.Duration {
	return radio.ComputeAirtime(payloadSize+m.radio.FrameOverheadBytes, 1000*m.radio.BandwidthKbps)
}

// reserveAirtime charges cost times a datagram's airtime. It returns false if the queue is full.
func (m *mesh) reserveAirtime(now time.Duration, payloadSize int, cost float64) (transmission, bool) {
	if m.radio.BandwidthKbps == 0 {
		return transmission{endTime: now}, true
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isCapped {
		return transmission{endTime: now}, true
	}
	airtime := time.Duration(float64(m.computeNominalAirtime(payloadSize)) * cost / m.bandwidthFraction)
	m.airtime.OfferedS += airtime.Seconds()
	endTime, ok := m.channel.ReserveAirtime(now, airtime, radio.DefaultQueue)
	if !ok {
		m.airtime.DroppedS += airtime.Seconds()
	}
	return transmission{endTime, airtime}, ok
}

func (m *mesh) addCarriedAirtime(class record.TrafficClass, airtime, minSetupAirtime time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.airtime.AddCarried(class, airtime.Seconds())
	m.minSetupAirtime += minSetupAirtime
}

func (m *mesh) scaleBandwidth(factor float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.bandwidthFraction *= factor
}

// finishKeySetup caps the mesh, and returns and resets its airtime so far.
func (m *mesh) finishKeySetup() record.KeySetup {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	result := record.KeySetup{Airtime: m.airtime, MinAirtimeS: m.minSetupAirtime.Seconds()}
	m.isCapped, m.airtime = true, record.Airtime{}
	return result
}

// FinishKeySetup applies the bandwidth cap from now on. It returns the airtime of
// the first key setup on the mesh that needed most.
func (f *Fleet) FinishKeySetup() (busiest record.KeySetup) {
	for _, m := range f.meshes {
		busiest.Merge(m.finishKeySetup())
	}
	return busiest
}

// SumMinSetupAirtime returns the airtime of the distinct key setup messages that all meshes have carried.
func (f *Fleet) SumMinSetupAirtime() (sum time.Duration) {
	for _, m := range f.meshes {
		m.mutex.Lock()
		sum += m.minSetupAirtime
		m.mutex.Unlock()
	}
	return sum
}

// DegradeRadio removes fraction of every mesh's bandwidth, until heal is called.
func (f *Fleet) DegradeRadio(fraction float64) (heal func()) {
	scaleMeshes := func(factor float64) {
		for _, m := range f.meshes {
			m.scaleBandwidth(factor)
		}
	}
	scaleMeshes(1 - fraction)
	return func() { scaleMeshes(1 / (1 - fraction)) }
}
