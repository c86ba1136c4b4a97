package loopback

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

const (
	namespaceVariable   = "FOGSUM_TEST_IN_NETWORK_NAMESPACE"
	unsupportedExitCode = 77
)

// runInNetworkNamespace runs test t in a child process with its own network namespace.
func runInNetworkNamespace(t *testing.T) {
	command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
	}
	output, err := command.CombinedOutput()
	if command.ProcessState == nil || command.ProcessState.ExitCode() == unsupportedExitCode {
		t.Skipf("needs an unprivileged network namespace: %v: %s", err, output)
	}
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}

func configureNamespace(ephemeralRange string) error {
	descriptor := schemetest.Must(unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0))
	request := schemetest.Must(unix.NewIfreq("lo"))
	request.SetUint16(unix.IFF_UP)
	return errors.Join(unix.IoctlIfreq(descriptor, unix.SIOCSIFFLAGS, request), unix.Close(descriptor),
		os.WriteFile("/proc/sys/net/ipv4/ip_local_port_range", []byte(ephemeralRange), 0))
}

func TestReservedPortsStayFreeInsideTheEphemeralRange(t *testing.T) {
	if os.Getenv(namespaceVariable) == "" {
		runInNetworkNamespace(t)
		return
	}
	if err := configureNamespace(fmt.Sprint(endPort-portBlockSize, endPort+2*portBlockSize)); err != nil {
		fmt.Println(err)
		os.Exit(unsupportedExitCode)
	}
	reservation := schemetest.Must(ReservePorts(1, []int{blockCount - 1}))
	defer reservation.Release()
	for range portBlockSize / 2 {
		listener := schemetest.Must(net.Listen("tcp", "127.0.0.1:0"))
		connection := schemetest.Must(net.Dial("tcp", listener.Addr().String()))
		socket := schemetest.Must(ListenUnreservedUDP(Address))
		t.Cleanup(func() { _ = errors.Join(listener.Close(), connection.Close(), socket.Close()) })
	}
	for _, port := range reservation.Ports {
		if err := probePort(port); err != nil {
			t.Error(err)
		}
		_, err := net.Dial("tcp", netip.AddrPortFrom(Address, port).String())
		if !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("connection to unused port %d: %v, expected a refusal", port, err)
		}
	}
}
