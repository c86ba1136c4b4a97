package simnode

import (
	"net/netip"
	"testing"
)

func TestEachSocketOfAMeterHostHasItsOwnPrefix(t *testing.T) {
	prefixes := map[netip.Prefix]bool{}
	for _, text := range []string{"10.1.2.3:4000", "10.1.2.3:4001", "10.1.2.4:4000"} {
		address := netip.MustParseAddrPort(text)
		mapped := mapCollectorAddress(address, false)
		if restored := mapCollectorAddress(mapped, true); restored != address {
			t.Errorf("%s is mapped to %s, and back to %s", address, mapped, restored)
		}
		prefixes[netip.PrefixFrom(mapped.Addr(), 64).Masked()] = true
	}
	if len(prefixes) != 3 {
		t.Errorf("the prefixes are %v, expected 3", prefixes)
	}
}
