package provision

import (
	"fmt"
	"math"
	"net/netip"
)

const (
	// DefaultFrameOverheadBytes is an estimate for Wi-SUN: PHY 12, secured MAC 51,
	// 6LoWPAN and RPL 35, and a link ack of 60.
	DefaultFrameOverheadBytes = 160
	// DefaultMulticastCost allows for the retransmissions that flood a mesh.
	DefaultMulticastCost = 10

	maxRateKbps = 1_000_000
)

// Radio holds the fields of the rpc.Radio with which a substation's mesh is created.
type Radio struct {
	BitsPerSecond      uint32 `yaml:"bits_per_second,omitempty"`
	FrameOverheadBytes uint32 `yaml:"frame_overhead_bytes,omitempty"`
	MulticastGroup     string `yaml:"multicast_group,omitempty"`
	MulticastCost      uint32 `yaml:"multicast_cost,omitempty"`
	HasNAT             bool   `yaml:"nat,omitempty"`
}

// ConvertRate returns a rate in kbit/s, or 0 for no limit, in bit/s.
func ConvertRate(kbps float64) (uint32, error) {
	if kbps == 0 || kbps >= 1 && kbps <= maxRateKbps {
		return uint32(math.Round(1000 * kbps)), nil
	}
	return 0, fmt.Errorf("the rate is %v kbit/s, expected 1 to %d, or 0 for no limit", kbps, maxRateKbps)
}

// ParseMulticastGroup returns the canonical form of text, which is empty for no multicast.
func ParseMulticastGroup(text string) (string, error) {
	if text == "" {
		return "", nil
	}
	group, err := netip.ParseAddrPort(text)
	if err != nil || !group.Addr().IsMulticast() || group.Addr().Zone() != "" || group.Port() == 0 {
		return "", fmt.Errorf("the multicast group is %q, expected a multicast address and a port, "+
			"such as [ff05::f0:1]:7400 or 239.74.0.1:7400", text)
	}
	return group.String(), nil
}

// SetAddresses replaces the addresses that NewFogNode derived from the peer address.
// Each is HOST or HOST:PORT, or is empty for no change.
func (n *FogNode) SetAddresses(meterAddress, metricsAddress string) error {
	basePort := n.MeterAddress.Port()
	if meterAddress != "" {
		host, port, err := splitBaseAddress(meterAddress, basePort)
		ip, parseErr := netip.ParseAddr(host)
		if err != nil || parseErr != nil {
			return fmt.Errorf("the meter address is %q, expected an IP address of the node, such as 2001:db8::1 or "+
				"[2001:db8::1]:%d", meterAddress, basePort)
		}
		n.MeterAddress = netip.AddrPortFrom(ip, port)
	}
	if metricsAddress != "" {
		host, port, err := splitBaseAddress(metricsAddress, basePort+metricsPortOffset)
		if err != nil {
			return fmt.Errorf("the metrics %w", err)
		}
		n.MetricsAddress = joinAddress(host, port)
	}
	if n.MetricsAddress == n.RPCAddress {
		return fmt.Errorf("the metrics address %s is also the address for other fog nodes", n.MetricsAddress)
	}
	return nil
}
