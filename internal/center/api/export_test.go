package api

import (
	"maps"
	"slices"
)

// ListParametersByPath returns the sorted parameter names of each endpoint.
func ListParametersByPath() map[string][]string {
	parameters := map[string][]string{}
	for _, e := range endpoints {
		parameters[e.path] = slices.Sorted(slices.Values(e.parameters))
	}
	return parameters
}

// FormatFeedCursor returns the cursor after the outcome with number sequence.
func FormatFeedCursor(history, sequence uint64) string {
	return formatCursor(feedCursorPrefix, feedCursor{history, sequence})
}

// ListClassifiedPaths returns the sorted paths for which the audit log has a rule.
func ListClassifiedPaths() []string { return slices.Sorted(maps.Keys(disclosures)) }
