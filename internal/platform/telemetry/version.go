package telemetry

import "runtime/debug"

// GetVersion returns the module version that the go command derived from the
// version control tag or commit, or "(devel)" if it had neither.
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
