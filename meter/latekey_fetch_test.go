package meter_test

import (
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/wire"
)

func TestHolderFetchesALateKeyWithOneRequest(t *testing.T) {
	n := newNetwork(t)
	g := n.startWithDarkMeters(scheme.ElGamal, 20, 1)
	n.devices[0].isDark = false
	n.runInterval(firstInterval + 4)
	holder, requestCount := n.devices[1], 0
	n.observe = func(sender *device, header wire.Header, _ []byte) {
		if sender == holder && header.Type == wire.TypeSyncRequest {
			requestCount++
		} else if sender == holder && header.Type == wire.TypeShareResponse {
			n.observe = nil
		}
	}
	if g.checkTotal(firstInterval+4, 20); requestCount != 1 || n.observe != nil {
		t.Errorf("the holder sent %d sync requests, expected 1 and then its response", requestCount)
	}
}
