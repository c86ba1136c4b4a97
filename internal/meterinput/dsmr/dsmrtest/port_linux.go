package dsmrtest

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

// CreatePort returns the meter's end of a new pseudoterminal, or else a named pipe, at path.
func CreatePort(t *testing.T, path string, isSerial bool) (port *os.File) {
	if isSerial {
		port = schemetest.Must(os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0))
		schemetest.Must(0, unix.IoctlSetPointerInt(int(port.Fd()), unix.TIOCSPTLCK, 0))
		number := schemetest.Must(unix.IoctlGetUint32(int(port.Fd()), unix.TIOCGPTN))
		schemetest.Must(0, os.Symlink(fmt.Sprint("/dev/pts/", number), path))
	} else {
		schemetest.Must(0, unix.Mkfifo(path, 0o600))
		port = schemetest.Must(os.OpenFile(path, os.O_RDWR, 0))
	}
	t.Cleanup(func() { _ = port.Close() })
	return port
}
