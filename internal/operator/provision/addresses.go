package provision

import (
	"fmt"
	"math"
	"net"
	"net/netip"
	"regexp"
	"strconv"

	"fogsum.example/fogsum/internal/platform/config"
)

// A node serves RPC on its base port, and metrics on the next. A fog node
// receives datagrams on its base port, and a center node serves the API on the
// port after that of its metrics.
const (
	defaultFogPort    = 7400
	defaultCenterPort = 7410
	metricsPortOffset = 1
	apiPortOffset     = 2
)

// DefaultCenterCount tolerates two failed nodes, and one that stays absent after all have stopped.
const DefaultCenterCount = 6

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9]([A-Za-z0-9.-]*[A-Za-z0-9])?$`)

// NewFogNode returns a fog node at address, which is IP or IP:BASE_PORT.
func NewFogNode(address string) (FogNode, error) {
	host, port, err := splitBaseAddress(address, defaultFogPort)
	ip, parseErr := netip.ParseAddr(host)
	if err != nil || parseErr != nil {
		return FogNode{}, fmt.Errorf("ip_address is %q, expected the address to which meters send, such as "+
			"192.0.2.1 or 192.0.2.1:%d", address, defaultFogPort)
	}
	meterAddress := netip.AddrPortFrom(ip, port)
	return FogNode{
		MeterAddress: meterAddress, RPCAddress: meterAddress.String(),
		MetricsAddress: joinAddress(ip.String(), port+metricsPortOffset),
	}, nil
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

// NewCenterNode returns a center node at address, which is [SITE=]HOST[:BASE_PORT].
func NewCenterNode(node uint32, address string) (CenterNode, error) {
	site, address, err := splitSite(address)
	if err != nil {
		return CenterNode{}, err
	}
	host, port, err := splitBaseAddress(address, defaultCenterPort)
	return CenterNode{
		Node: node, Site: site, RPCAddress: joinAddress(host, port),
		MetricsAddress: joinAddress(host, port+metricsPortOffset), APIAddress: joinAddress(host, port+apiPortOffset),
	}, err
}

// NewCenterNodes returns count center nodes at addresses or, if there are none,
// on the loopback interface.
func NewCenterNodes(count int, addresses []string) ([]CenterNode, error) {
	if count < 1 || count > 9 || count == 2 {
		return nil, fmt.Errorf("the number of center nodes is %d, expected 1 or 3 to 9; 6 is recommended", count)
	}
	if len(addresses) == 0 {
		for index := range count {
			addresses = append(addresses, joinAddress("127.0.0.1", uint16(defaultCenterPort+10*index)))
		}
	}
	if len(addresses) != count {
		return nil, fmt.Errorf("%d addresses for %d center nodes", len(addresses), count)
	}
	var nodes []CenterNode
	for index, address := range addresses {
		node, err := NewCenterNode(uint32(index), address)
		if err == nil {
			err = checkPortsUnused(node, nodes)
		}
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, node)
	}
	return nodes, CheckSites(nodes)
}

func checkPortsUnused(node CenterNode, others []CenterNode) error {
	for _, other := range others {
		for _, address := range []string{node.RPCAddress, node.MetricsAddress, node.APIAddress} {
			if address == other.RPCAddress || address == other.MetricsAddress || address == other.APIAddress {
				return fmt.Errorf("%s is in use by center-%d; a center node uses its port and the next two",
					address, other.Node)
			}
		}
	}
	return nil
}

func splitBaseAddress(address string, defaultPort uint16) (host string, port uint16, err error) {
	if host, port, err = config.SplitAddress(address); err != nil {
		host, port = address, defaultPort
	}
	isValidHost := hostNamePattern.MatchString(host)
	if ip, err := netip.ParseAddr(host); err == nil {
		isValidHost = !ip.IsUnspecified() && !ip.IsMulticast() && ip.Zone() == ""
	}
	if !isValidHost || port == 0 || port > math.MaxUint16-apiPortOffset {
		return "", 0, fmt.Errorf("address is %q, expected the HOST or HOST:PORT at which other nodes reach this one",
			address)
	}
	return host, port, nil
}

func joinAddress(host string, port uint16) string {
	return net.JoinHostPort(host, strconv.Itoa(int(port)))
}
