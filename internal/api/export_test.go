package api

import "slices"

// ListParametersByPath returns the sorted parameter names of each endpoint.
func ListParametersByPath() map[string][]string {
	parameters := map[string][]string{}
	for _, e := range endpoints {
		parameters[e.path] = slices.Sorted(slices.Values(e.parameters))
	}
	return parameters
}
