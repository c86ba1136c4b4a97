package collection

import "fogsum.example/fogsum/internal/fog/congestion"

// AddNotice is AddOneWay for a datagram that many meters get unasked. Like acks, these are sent no faster than
// the link's rate, because a short queue drops the end of a burst.
func (meter *Meter) AddNotice(size int) {
	meter.AddOneWay(size)
	meter.collector.window.LimitRate(meter.Epoch.mesh.now, congestion.GetCost(size))
}
