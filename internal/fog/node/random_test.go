package node_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// randomInputs mixes faulty meters' datagrams with changes of the epochs, the outcomes and the leadership.
type randomInputs struct {
	*harness
	random *rand.Rand
	// sequences holds that of the last request to each slot.
	sequences [meterCount]uint32
}

func drawOne[T any](r *randomInputs, values ...T) T { return values[r.random.IntN(len(values))] }

func (r *randomInputs) drawInterval() uint32 {
	closed := r.timing.IntervalAt(r.getWallTime()) - 1
	return drawOne(r, closed, closed, closed, closed-1, closed-2, closed+1, closed+2, 0, math.MaxUint32)
}

func (r *randomInputs) drawHeader(datagramType wire.Type) wire.Header {
	return wire.Header{
		Type: datagramType, Neighborhood: neighborhood,
		Epoch: uint16(r.config.Version) - uint16(r.random.IntN(2)), Slot: uint16(r.random.IntN(meterCount + 1)),
	}
}

func (r *randomInputs) sendDatagram() {
	header := r.drawHeader(drawOne(r, wire.TypeReport, wire.TypeAnswer, wire.TypeAnswer, wire.TypeOffsets,
		wire.TypePoll, wire.TypeShareResponse, wire.TypeSyncRequest))
	slot := int(header.Slot) % meterCount
	report := wire.Report{Interval: r.drawInterval(), Payload: make([]byte, r.sizes.Report)}
	var body []byte
	switch header.Type {
	case wire.TypeReport:
		body = report.Append(nil)
	case wire.TypeAnswer:
		body = (&wire.Answer{
			Sequence: r.sequences[slot], Interval: report.Interval, Previous: r.drawInterval(),
			RetryDelay: drawOne[uint16](r, 0, 1, 65535), AwaitsRoster: drawOne(r, false, true),
			Time:   drawOne(r, r.getWallTime(), time.UnixMilli(math.MinInt64), time.UnixMilli(math.MaxInt64)),
			Parent: r.drawHeader(wire.TypeReport), HeldCount: drawOne[uint16](r, 0, 5, math.MaxUint16),
			Cursor: drawOne[uint16](r, 0, math.MaxUint16), Reports: drawOne(r, nil, []wire.Report{report}),
			Relayed: r.authenticate(r.drawHeader(wire.TypeReport), report.Append(nil)),
		}).Append(nil)
	case wire.TypeOffsets:
		body = r.offsets[header.Epoch]
	case wire.TypePoll:
		body = wire.Poll{Interval: report.Interval}.Append(nil)
	case wire.TypeShareResponse:
		body = wire.ShareResponse{Sequence: r.sequences[slot], Interval: report.Interval, Value: []byte{0}}.Append(nil)
	default:
		body = rostersync.NewDownload(rostersync.SectionManifest, 0, nil).AppendRequest(nil, r.members[slot].Key)
	}
	otherPrefix := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(r.random.IntN(40))}), 9)
	source := drawOne(r, meterAddress, meterAddress, otherAddress, otherPrefix)
	drawOne(r, r.nodes...).HandleDatagram(source, r.authenticate(header, body))
}

func (r *randomInputs) changeOutcome() {
	r.state = &rpc.GroupState{Revision: r.state.Revision + 1, SettledBefore: r.state.SettledBefore}
	if r.random.IntN(2) == 0 {
		r.state.SettledBefore = r.timing.IntervalAt(r.getWallTime())
	} else {
		r.state.Frozen = []uint32{r.state.SettledBefore}
	}
	r.frozen = &rpc.Frozen{
		Interval: r.state.SettledBefore, Epoch: uint32(r.config.Version), Included: slotset.NewFull(meterCount),
		Aggregate: make([]byte, r.sizes.Report), Authorizations: make([]byte, meterCount*keys.TagSize),
	}
}

func (r *randomInputs) applyInput() {
	switch draw := r.random.IntN(100); {
	case draw < 80:
		r.sendDatagram()
	case draw < 92:
		r.advanceTime(drawOne(r, 0, 100*time.Millisecond, time.Second, 20*time.Second))
	case draw < 94:
		r.mesh.Fence++
	case draw < 96:
		r.changeOutcome()
	case draw < 97:
		r.addEpoch(r.timing.IntervalAt(r.getWallTime()) + uint32(r.random.IntN(2)))
		r.config.Epochs = r.config.Epochs[max(len(r.config.Epochs)-1-r.random.IntN(3), 0):]
	case draw < 98:
		r.advanceTime(r.timing.Interval / 4)
	default:
		r.datagramTime = drawOne(r, 0, slowDatagramTime)
	}
}

// After any inputs, a mesh whose meters are correct freezes its next interval in time.
func TestMeshRecoversFromRandomInputs(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			h := newHarness(t, meterCount, &rpc.Radio{Nat: seed%4 == 3})
			r := &randomInputs{harness: h, random: rand.New(rand.NewPCG(seed, 0))}
			h.isFreezeAnswered = true
			h.respond = func(header wire.Header, body []byte) {
				if request, err := wire.ParseReportRequest(body); err == nil && int(header.Slot) < meterCount {
					r.sequences[header.Slot] = request.Sequence
				}
				if r.random.IntN(2) == 0 {
					h.answerDatagram(header, body)
				}
			}
			for range 300 {
				r.applyInput()
			}
			h.requireNextFreeze()
		})
	}
}

// requireNextFreeze settles all totals, and expects requests alone to complete a later one by its deadline.
func (h *harness) requireNextFreeze() {
	h.respond = h.answerDatagram
	target := h.timing.IntervalAt(h.getWallTime()) + 2
	h.state = &rpc.GroupState{Revision: h.state.Revision + 1, SettledBefore: target}
	h.advanceTime(h.timing.CloseTime(target).Sub(h.getWallTime()))
	h.freezes = nil
	header := wire.Header{Type: wire.TypeOffsets, Neighborhood: neighborhood, Epoch: uint16(h.config.Version)}
	for range h.timing.Deadline / h.timing.KeepalivePeriod() { // as meters behind a NAT, or at a new address, would
		for header.Slot = range uint16(meterCount) {
			h.HandleDatagram(meterAddress, h.authenticate(header, h.offsets[header.Epoch]))
			h.HandleDatagram(meterAddress, h.buildAnnouncement(header, h.getWallTime()))
		}
		h.advanceTime(h.timing.KeepalivePeriod())
	}
	if !h.hasFreeze() || h.freezes[0].Interval != target || slotset.Set(h.freezes[0].Included).Count() != meterCount {
		h.Errorf("the first freezes are %v, expected all meters of interval %d",
			h.freezes[:min(len(h.freezes), 1)], target)
	}
}
