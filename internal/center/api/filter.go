package api

import (
	"cmp"
	"math"
	"net/http"
	"net/url"
	"slices"

	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/platform/table"
)

// filterParameters may be repeated, and select the union of what they name.
var filterParameters = []string{"neighborhood", "feeder", "substation"}

// span is a neighborhood at one site, for the intervals from <= t < to.
type span struct {
	neighborhood *Neighborhood
	site         *site.Site
	from, to     uint32
	// before and after are the times without rows around the neighborhood's open period that has the span.
	before, after Closure
	// index is the span's own in the result of selectSpans.
	index int
	// isNamed means that the filter names the span, and not only another one of its neighborhood.
	isNamed bool
}

// selectSpans returns the spans that the filter parameters name, or all spans if
// there is no filter. They are in order of neighborhood, then of time. withAllSites
// adds the other spans of their neighborhoods.
func selectSpans(
	directory []Neighborhood, renamed site.Feeders, parameters url.Values, withAllSites bool,
) ([]span, error) {
	names, feeders := newNameFilter(parameters["neighborhood"]), newNameFilter(parameters["feeder"])
	substations := newNameFilter(parameters["substation"])
	hasFilter := slices.ContainsFunc(filterParameters, parameters.Has)
	var spans []span
	for directoryIndex := range directory {
		neighborhood := &directory[directoryIndex]
		// The ID and every name select the neighborhood's whole history.
		isNamed := names.markMatch(neighborhood.ID) || !hasFilter
		for _, s := range neighborhood.Sites {
			isNamed = names.markMatch(s.Name) || isNamed
		}
		firstIndex := len(spans)
		for _, s := range listSpans(neighborhood) {
			hasFeeder, hasSubstation := feeders.markMatch(s.site.Feeder), substations.markMatch(s.site.Substation)
			for _, name := range renamed[s.site.Feeder].GetNames() { // Every name selects the feeder's whole history.
				hasFeeder = feeders.markMatch(name) || hasFeeder
			}
			s.isNamed = isNamed || hasFeeder || hasSubstation
			if (s.isNamed || withAllSites) && neighborhood.FirstInterval != 0 && s.from < s.to {
				s.index = len(spans)
				spans = append(spans, s)
			}
		}
		if !slices.ContainsFunc(spans[firstIndex:], func(s span) bool { return s.isNamed }) {
			spans = spans[:firstIndex]
		}
	}
	return spans, cmp.Or(names.requireMatches("neighborhood"), feeders.requireMatches("feeder"),
		substations.requireMatches("substation"))
}

// listSpans returns a span for each site in each open period, in order of time. Some may be empty.
func listSpans(neighborhood *Neighborhood) (spans []span) {
	last := Closure{cmp.Or(neighborhood.ClosingInterval, math.MaxUint32), math.MaxUint32}
	before := Closure{0, neighborhood.FirstInterval}
	for _, after := range append(slices.Clip(neighborhood.Closures), last) {
		for index := range neighborhood.Sites {
			s := span{neighborhood: neighborhood, site: &neighborhood.Sites[index], before: before, after: after}
			if s.from, s.to = max(s.site.FirstInterval, before.Until), after.From; index+1 < len(neighborhood.Sites) {
				s.to = min(s.to, neighborhood.Sites[index+1].FirstInterval)
			}
			spans = append(spans, s)
		}
		before = after
	}
	return spans
}

// nameFilter maps each requested name to whether it has matched.
type nameFilter map[string]bool

func newNameFilter(names []string) nameFilter {
	filter := nameFilter{}
	for _, name := range names {
		filter[table.NormalizeID(name)] = false
	}
	return filter
}

// markMatch records that name exists, and reports whether it was requested.
func (f nameFilter) markMatch(name string) bool {
	if len(f) == 0 {
		return false
	}
	name = table.NormalizeID(name)
	_, isRequested := f[name]
	if isRequested {
		f[name] = true
	}
	return isRequested
}

func (f nameFilter) requireMatches(parameter string) error {
	for name, hasMatched := range f {
		if !hasMatched {
			return newError(http.StatusNotFound, "not_found", "%s %.100q does not exist", parameter, name)
		}
	}
	return nil
}
