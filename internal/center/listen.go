package center

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
)

// ownNameAddresses are those to which Linux distributions map a machine's own name in /etc/hosts.
var ownNameAddresses = []string{"127.0.1.1", "127.0.0.1", "::1"}

type lookupFunc func(ctx context.Context, network, host string) ([]netip.Addr, error)

// selectListenAddress returns configured, or its port on every interface if its host is a name that resolves to one of
// ownNameAddresses. Other machines resolve that name to an address that this one cannot look up.
func selectListenAddress(ctx context.Context, configured string, lookup lookupFunc, logger *slog.Logger) string {
	host, port, err := net.SplitHostPort(configured)
	if err != nil || net.ParseIP(host) != nil || slices.Contains(strings.Split(host, "."), "localhost") {
		return configured
	}
	addresses, _ := lookup(ctx, "ip", host) // Listening reports a name that does not resolve.
	isOwnName := func(address netip.Addr) bool { return slices.Contains(ownNameAddresses, address.Unmap().String()) }
	if !slices.ContainsFunc(addresses, isOwnName) {
		return configured
	}
	logger.Info("listening on every interface, because the host name resolves to loopback", "address", configured)
	return net.JoinHostPort("", port)
}
