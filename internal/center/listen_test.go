package center

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"testing"
)

func TestOwnNameThatResolvesToLoopbackListensOnEveryInterface(t *testing.T) {
	hosts := map[string]string{
		"debian": "::ffff:127.0.1.1", "fedora": "::1", "routed": "192.0.2.1", "trial": "127.0.74.10",
		"localhost": "127.0.0.1", "127.0.0.1": "127.0.0.1",
	}
	lookup := func(_ context.Context, _, host string) ([]netip.Addr, error) {
		if hosts[host] == "" {
			return nil, errors.New("no such host")
		}
		return []netip.Addr{netip.MustParseAddr(hosts[host])}, nil
	}
	for configured, expected := range map[string]string{
		"debian:7410": ":7410", "fedora:7410": ":7410", "routed:7410": "routed:7410", "trial:7410": "trial:7410",
		"localhost:7410": "localhost:7410", "127.0.0.1:7410": "127.0.0.1:7410", "absent:7410": "absent:7410", "": "",
	} {
		actual := selectListenAddress(t.Context(), configured, lookup, slog.New(slog.DiscardHandler))
		if actual != expected {
			t.Errorf("the listen address for %q is %q, expected %q", configured, actual, expected)
		}
	}
}
