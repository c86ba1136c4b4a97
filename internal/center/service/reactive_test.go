package service_test

import (
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

func TestExplainNamesAMissingMeterWithoutReactiveEnergy(t *testing.T) {
	for _, hasReactive := range []bool{false, true} {
		spec := centertest.NewSpec(0, 10)
		spec.Scheme, spec.HasReactive = scheme.ElGamal, hasReactive
		c := centertest.NewProvisionedCenter(spec)
		c.LeadMesh(0, 0, 1, 2)
		c.SetClock(100, 3*time.Minute)
		// Slot 7 is dark, and slot 9 has never been in contact.
		for slot, stated := range map[int]wire.Capabilities{7: wire.CapabilityReactive, 8: 0} {
			centertest.RequireOK(c.RunOperation(0, 0, &rpc.StoreCapabilities{
				MeterKey: spec.Members[slot].Key[:], Capabilities: uint32(wire.CapabilityBase | stated),
			}))
		}
		centertest.RequireOK(c.RunOperation(0, 0, &rpc.Count{
			Fence: c.GetMesh(0).Fence, Interval: 100, Epoch: 1, Reported: schemetest.NewSlotRange(0, 7),
		}))
		response := schemetest.Must(c.Explain(c.Store, "n0", 100, c.Now))
		if strings.Contains(response.Detail, `asks for: 1, such as "n0-m8"`) != hasReactive ||
			strings.Contains(response.Remedy, "--reactive=false") != hasReactive {
			t.Errorf("with HasReactive %t, the explanation is %v", hasReactive, response)
		}
	}
}
