package record

import "fogsum.example/fogsum/internal/sim/multihop"

// TrafficClass names a use of a mesh's airtime.
type TrafficClass string

// The values of TrafficClass.
const (
	// ClassFirstDeliveries is the datagrams that are the first to bring a report to a running fog node.
	ClassFirstDeliveries TrafficClass = "first_deliveries"
	// ClassShareExchanges is the first delivered copy of each share request and response.
	ClassShareExchanges TrafficClass = "share_exchanges"
	// ClassRepeats is every other copy of those messages, lost ones included.
	ClassRepeats TrafficClass = "repeats"
	// ClassHandoffs is the link-local datagrams between relays.
	ClassHandoffs TrafficClass = "handoffs"
	// ClassRequests is report requests, answers without a report, polls and diagnosis.
	ClassRequests TrafficClass = "requests"
	// ClassAcks is acks and receipts.
	ClassAcks TrafficClass = "acks"
	// ClassSetup is roster downloads, epoch keys and share offsets.
	ClassSetup TrafficClass = "setup"
)

// Airtime is the use of capped meshes, in seconds. OfferedS is DroppedS plus all of CarriedS.
type Airtime struct {
	OfferedS float64 `json:"offered_s"`
	// DroppedS is what full queues refused.
	DroppedS float64                  `json:"dropped_s"`
	CarriedS map[TrafficClass]float64 `json:"carried_s"`
	// Hops is for multi-hop meshes, where the airtime of a datagram is that of one attempt on one hop.
	Hops multihop.Stats `json:"hops,omitzero"`
}

// AddCarried adds seconds to CarriedS[class].
func (a *Airtime) AddCarried(class TrafficClass, seconds float64) {
	if a.CarriedS == nil {
		a.CarriedS = map[TrafficClass]float64{}
	}
	a.CarriedS[class] += seconds
}

// Merge adds the airtime of other meshes.
func (a *Airtime) Merge(other Airtime) {
	a.OfferedS += other.OfferedS
	a.DroppedS += other.DroppedS
	a.Hops.Add(other.Hops)
	for class, seconds := range other.CarriedS {
		a.AddCarried(class, seconds)
	}
}

// KeySetup describes the first key setup.
type KeySetup struct {
	// DurationS runs from the first meter's start until the last has finished.
	DurationS float64 `json:"duration_s"`
	// With radio.cap_setup, Airtime and MinAirtimeS are those of the mesh with the
	// largest MinAirtimeS, which counts each necessary datagram once.
	Airtime     Airtime `json:"airtime,omitzero"`
	MinAirtimeS float64 `json:"min_airtime_s,omitzero"`
}

// Merge keeps the longer duration, and the airtime of the mesh that needed more.
func (k *KeySetup) Merge(other KeySetup) {
	k.DurationS = max(k.DurationS, other.DurationS)
	if other.MinAirtimeS > k.MinAirtimeS {
		k.Airtime, k.MinAirtimeS = other.Airtime, other.MinAirtimeS
	}
}
