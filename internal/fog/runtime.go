package fog

import (
	"os"
	"runtime"
	"runtime/debug"
)

// TuneRuntime configures the Go runtime of a process that runs only a fog node.
// The GOMAXPROCS and GOGC environment variables take precedence.
func TuneRuntime() {
	// One goroutine does nearly all the work, and each further idle thread adds
	// wake-ups (journal/fog-cpu.md). The second serves TLS and the disk.
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(2, runtime.GOMAXPROCS(0)))
	}
	// The heap is mostly arrays without pointers, so a collection is cheap.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(30)
	}
}
