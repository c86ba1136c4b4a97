package fog

import (
	"os"
	"runtime"
	"runtime/debug"
)

// TuneRuntime configures the Go runtime of a process that runs only a fog node.
// The GOMAXPROCS and GOGC environment variables take precedence.
func TuneRuntime() {
	// One goroutine does nearly all the work, and a second thread adds a fifth to
	// the CPU time in wake-ups (journal/fog-cpu.md).
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
	// The heap is mostly arrays without pointers, so a collection is cheap.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(30)
	}
}
