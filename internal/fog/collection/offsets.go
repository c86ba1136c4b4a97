package collection

// After the loss of every disk, a whole mesh uploads its share offsets again. See journal/loss-of-every-disk.md.

import (
	"fmt"

	"fogsum.example/fogsum/internal/fog/liveness"
	"fogsum.example/fogsum/internal/fog/scheduler"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// RequestOffsets calls sendRequest when the link has room for an upload of offsetsSize bytes. A short queue drops
// uploads before any echo shows a delay, and their retries back off, so they also follow the link's rate.
func (meter *Meter) RequestOffsets(offsetsSize int, sendRequest func()) {
	const ackSize = wire.Overhead + wire.AckSize
	c, uploadSize := meter.collector, wire.Overhead+offsetsSize
	if c.lackingOffsets == nil {
		c.lackingOffsets = map[*Meter]bool{}
	}
	c.lackingOffsets[meter] = true
	meter.AwaitOffsets()
	c.UrgentSetup.Add(fmt.Sprint(meter.GetID()), func() {
		delete(c.lackingOffsets, meter)
		meter.uploadEndAt = c.mesh.now + c.GetTimeout() + 3*c.mesh.Timing.RadioTimeout() // It repeats a lost upload.
		sendRequest()
		meter.AddOneWay(ackSize)
		meter.AddOneWay(uploadSize)
		// Besides the request, the upload causes its ack, a report and a receipt, and a request for the meter's backlog
		// with its answer. A deep queue would hold any excess until the uploads time out.
		c.LimitRate(scheduler.GetDatagramCost(uploadSize) + 6*scheduler.GetDatagramCost(ackSize))
		meter.AwaitOffsets()
	})
}

// isOffsetsRequestQueued reports whether the fog would discard a report of the meter. Sending that request makes the
// meter due again.
func (c *Collector) isOffsetsRequestQueued(meter *Meter) bool {
	return c.lackingOffsets[meter] && !c.UrgentSetup.IsEmpty()
}

// prefersOffsetsRequests reports whether queued requests for offsets precede those that follow a timeout, with which
// dead meters would hold the window. On a multi-hop mesh without a NAT, live meters depend on those requests.
func (c *Collector) prefersOffsetsRequests() bool {
	m := c.mesh
	return len(c.lackingOffsets) > 0 && !c.UrgentSetup.IsEmpty() && (m.isSingleHop() || m.policy.NeedsBinding())
}

// isUploadingOffsets reports whether the meter waits for its turn to upload, or has just had it. The fog has discarded
// its report, so its misses show no absence.
func (meter *Meter) isUploadingOffsets() bool {
	c := meter.collector
	return c != nil && c.isOffsetsRequestQueued(meter) || meter.Epoch.mesh.now < meter.uploadEndAt
}

// AwaitOffsets follows a request for the meter's share offsets, without which a report is of no use.
func (meter *Meter) AwaitOffsets() {
	meter.liveness.RecordMissingOffsets(meter.Epoch.mesh.now)
	meter.addMiss(true)
}

// HandleOffsets follows the upload of the meter's share offsets. Its misses until then show no absence. The report that
// it sends next gets a timeout to arrive.
func (meter *Meter) HandleOffsets() {
	if m := meter.Epoch.mesh; meter.getState() != liveness.Responsive {
		meter.liveness.ResetMisses()
		meter.schedule(m.now + m.GetTimeout())
	}
}
