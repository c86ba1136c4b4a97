package cli

import (
	"os"
	"runtime/debug"
)

// softMemoryLimit exceeds the 2.2 GB that a command holds of 24 million meters. By default, its heap could grow to
// twice that before a collection.
const softMemoryLimit = 3 << 30

// LimitMemory makes the garbage collector run more often near softMemoryLimit, unless GOMEMLIMIT sets another.
func LimitMemory() {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(softMemoryLimit)
	}
}
