package machine_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/device"
	"fogsum.example/fogsum/meter/internal/metertest"
	"fogsum.example/fogsum/meter/internal/step"
)

func TestSetUpIsReportedOncePerRoster(t *testing.T) {
	f := metertest.NewUnenrolled(metertest.Options{})
	f.RunFor(time.Hour)
	f.AddEpoch(metertest.First + 8)
	f.Rosters.ExpediteAll()
	f.RunFor(time.Hour)
	metertest.CheckEqual(t, "events", []step.EventKind{step.EventSetUp, step.EventSetUp}, f.TakeEvents())
}

func TestStoppedMachineRefusesEveryCallAndHasNoKey(t *testing.T) {
	f := metertest.New(metertest.Options{})
	datagram := f.Tag(f.GetEpoch().MakeHeader(wire.TypeAck), nil)
	f.Stop(device.ErrNoKey)
	for index, err := range []error{
		f.Tick(f.Now, &f.Out), f.Receive(f.Now, datagram, &f.Out), f.UpdateRoute(nil),
		f.Record(f.Now, f.MakeReading(metertest.First), &f.Out), f.SetLocalAddress(f.Now, netip.AddrPort{}, &f.Out),
		f.ReceiveFrom(f.Now, netip.AddrPort{}, datagram, &f.Out),
		f.ObserveSourceClock(f.Now, "", f.Now.Wall, 0, &f.Out),
	} {
		metertest.CheckEqual(t, fmt.Sprint("error of call ", index), device.ErrNoKey, err)
	}
	if _, hasWakeup := f.NextWakeup(); hasWakeup || f.IsSetUp() || f.Device.Key != nil {
		t.Error("the stopped machine has a wake-up, an epoch or a key")
	}
}
