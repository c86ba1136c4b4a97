package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// maxNamedFeederCount is the number of feeders that a question names.
const maxNamedFeederCount = 10

// FeederDirectory has the feeders at one moment, and plans their changes.
type FeederDirectory struct {
	timing        deployment.Timing
	openInterval  uint32
	neighborhoods []*rpc.NeighborhoodStatus
	feeders       site.Feeders
	// isKnown has each name that a neighborhood's site or a stored feeder has, and spellings each by its lower case.
	isKnown   map[string]bool
	spellings map[string][]string
}

// FetchFeederDirectory reads the feeders from c's center.
func FetchFeederDirectory(ctx context.Context, c *Client) (*FeederDirectory, error) {
	version, err := c.GetClusterVersion(ctx)
	if err := cmp.Or(err, version.Require(clusterversion.V5, "a feeder's rating or rename")); err != nil {
		return nil, err
	}
	neighborhoods, err := c.fetchNeighborhoods(ctx, true)
	if err != nil {
		return nil, err
	}
	response, err := callUnary(ctx, c, rpcgrpc.AdminClient.ListFeeders, &rpc.ListFeedersRequest{})
	return newFeederDirectory(c.Deployment.Timing, c.getOpenInterval(), neighborhoods, response.GetFeeders()), err
}

// FetchFeeders returns the feeders that have a rating or a former name.
func FetchFeeders(ctx context.Context, c *Client) (site.Feeders, error) {
	if version, err := c.GetClusterVersion(ctx); err != nil || version < clusterversion.V5 {
		return nil, err
	}
	response, err := callUnary(ctx, c, rpcgrpc.AdminClient.ListFeeders, &rpc.ListFeedersRequest{})
	return site.IndexFeeders(response.GetFeeders()), err
}

func newFeederDirectory(
	timing deployment.Timing, openInterval uint32, neighborhoods []*rpc.NeighborhoodStatus, feeders []*rpc.Feeder,
) *FeederDirectory {
	d := &FeederDirectory{
		timing: timing, openInterval: openInterval, neighborhoods: neighborhoods, feeders: site.IndexFeeders(feeders),
		isKnown: map[string]bool{}, spellings: map[string][]string{},
	}
	names := slices.Collect(maps.Keys(d.feeders))
	for _, status := range neighborhoods {
		for _, change := range status.SiteChanges {
			names = append(names, change.Feeder)
		}
	}
	for _, name := range names {
		if name != "" && !d.isKnown[name] {
			d.isKnown[name], d.spellings[strings.ToLower(name)] = true, append(d.spellings[strings.ToLower(name)], name)
		}
	}
	return d
}

// findFeeder returns the current name of the feeder that has or had name, in any letter case, or "".
func (d *FeederDirectory) findFeeder(name string) (string, error) {
	if d.isKnown[name] {
		return d.feeders.GetCurrentName(name), nil
	}
	var current string
	for _, spelling := range d.spellings[strings.ToLower(name)] {
		if current != "" && current != d.feeders.GetCurrentName(spelling) {
			return "", fmt.Errorf("feeder %q can mean %q or %q", name, current, spelling)
		}
		current = d.feeders.GetCurrentName(spelling)
	}
	return current, nil
}

// ListRatings returns a row for each past, present and scheduled rating, and for each feeder without any.
func (d *FeederDirectory) ListRatings() *Table {
	table := &Table{columns: []string{"feeder", "from", "rating_kw", "in_force", "former_names"}}
	for _, name := range slices.Sorted(maps.Keys(d.isKnown)) {
		if d.feeders.GetCurrentName(name) != name {
			continue
		}
		names, ratings := d.feeders[name].GetNames(), d.feeders[name].GetRatings()
		if len(ratings) == 0 {
			ratings = []*rpc.FeederRating{{}}
		}
		for index, rating := range ratings {
			var from, ratingKW any
			if rating.FirstInterval > 0 {
				from = formatTime(d.timing.StartTime(rating.FirstInterval))
			}
			if rating.Watts > 0 {
				ratingKW = float64(rating.Watts) / 1000
			}
			hasEnded := index+1 < len(ratings) && ratings[index+1].FirstInterval <= d.openInterval
			table.addRow(name, from, ratingKW, rating.FirstInterval <= d.openInterval && !hasEnded,
				append([]string{}, names[:max(len(names)-1, 0)]...))
		}
	}
	return table
}

// PlanRatings returns the change that applies the rows of the file at path, and what the operator must confirm.
func (d *FeederDirectory) PlanRatings(
	path string, rows []inventory.Rating,
) (request *rpc.ApplyRequest, warnings []string, err error) {
	rowsByFeeder, err := d.groupRatings(path, rows)
	if err != nil {
		return nil, nil, err
	}
	request = &rpc.ApplyRequest{}
	for _, name := range slices.Sorted(maps.Keys(rowsByFeeder)) {
		ratings, err := d.convertRatings(name, rowsByFeeder[name])
		if err != nil {
			return nil, nil, fmt.Errorf("%s %w", path, err)
		}
		request.FeederChanges = append(request.FeederChanges, &rpc.FeederChange{Name: name, Ratings: ratings})
	}
	changed, err := d.feeders.ApplyChanges(request.FeederChanges)
	var unknown, overwritten []string
	for _, change := range request.FeederChanges {
		isLost := func(stored *rpc.FeederRating) bool {
			return changed.FindRating(change.Name, stored.FirstInterval) != stored.Watts
		}
		if !d.isKnown[change.Name] {
			unknown = append(unknown, change.Name)
		} else if slices.ContainsFunc(d.feeders[change.Name].GetRatings(), isLost) {
			overwritten = append(overwritten, change.Name)
		}
	}
	return request, slices.Concat(
		describeFeeders("Feeders that no neighborhood has been on, so that their ratings have no effect yet", unknown),
		describeFeeders("Feeders with stored ratings that the file replaces or deletes", overwritten)), err
}

func describeFeeders(title string, names []string) []string {
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%s: %d, such as %q.", title, len(names), names[:min(len(names), maxNamedFeederCount)])}
}

// groupRatings returns rows by the current name of their feeder.
func (d *FeederDirectory) groupRatings(path string, rows []inventory.Rating) (map[string][]inventory.Rating, error) {
	var rowErrors inventory.ErrorList
	rowsByFeeder, altered := map[string][]inventory.Rating{}, inventory.NewAlteredIDs(maps.Keys(d.isKnown))
	for _, row := range rows {
		name, err := d.findFeeder(row.Feeder)
		if name == "" && err == nil {
			name, err = row.Feeder, altered.CheckID("feeder", row.Feeder)
		}
		if err != nil {
			rowErrors.Add(fmt.Errorf("%s row %d: %w", path, row.RowNumber, err))
		}
		rowsByFeeder[name] = append(rowsByFeeder[name], row)
	}
	return rowsByFeeder, rowErrors.Join()
}

// convertRatings returns the ratings of one feeder's rows in ascending order. A row without a date begins with the
// open interval. It covers all history instead if the feeder has no rating yet, or another row has a past date.
func (d *FeederDirectory) convertRatings(name string, rows []inventory.Rating) (ratings []*rpc.FeederRating, _ error) {
	findInterval := func(row inventory.Rating) uint32 {
		return d.timing.IntervalAt(row.From.Add(d.timing.Interval - 1))
	}
	undatedInterval := d.openInterval
	if len(d.feeders[name].GetRatings()) == 0 || slices.ContainsFunc(rows, func(row inventory.Rating) bool {
		return !row.From.IsZero() && findInterval(row) <= d.openInterval
	}) {
		undatedInterval = 0
	}
	rowByInterval := map[uint32]inventory.Rating{}
	for _, row := range rows {
		interval := undatedInterval
		if !row.From.IsZero() {
			interval = findInterval(row)
		}
		if other, exists := rowByInterval[interval]; exists && other.Watts != row.Watts {
			return nil, fmt.Errorf("row %d: row %d gives feeder %q another rating for the same time",
				row.RowNumber, other.RowNumber, name)
		}
		rowByInterval[interval] = row
	}
	for _, interval := range slices.Sorted(maps.Keys(rowByInterval)) {
		ratings = append(ratings, &rpc.FeederRating{FirstInterval: interval, Watts: rowByInterval[interval].Watts})
	}
	return ratings, nil
}

// PlanRename returns the change that gives a feeder newName from the next interval on, also in scheduled changes.
func (d *FeederDirectory) PlanRename(name, newName string) (*rpc.ApplyRequest, error) {
	current, err := d.findFeeder(name)
	owner, ownerErr := d.findFeeder(newName)
	switch {
	case err != nil || ownerErr != nil:
		return nil, cmp.Or(err, ownerErr)
	case newName == "":
		return nil, fmt.Errorf("the new name of feeder %q is empty", name)
	case current == "":
		return nil, fmt.Errorf("feeder %q does not exist", name)
	case owner != "" && owner != current:
		return nil, fmt.Errorf("feeder %q has or had the name %q; to move neighborhoods to it, use "+
			"fogsum neighborhood update", owner, newName)
	}
	request := &rpc.ApplyRequest{FeederChanges: []*rpc.FeederChange{{Name: current, NewName: newName}}}
	first := d.openInterval + 1
	for _, status := range d.neighborhoods {
		entries := []site.Entry{{
			FirstInterval: first, Field: site.FieldFeeder,
			Value: site.BuildHistory(status.SiteChanges).FindSite(first).Feeder,
		}}
		for _, entry := range append(entries, site.ListEntries(status.SiteChanges...)...) {
			isOfFeeder := entry.Field == site.FieldFeeder && d.feeders.GetCurrentName(entry.Value) == current
			if isOfFeeder && entry.FirstInterval >= first && entry.Value != newName {
				request.SiteChanges = append(request.SiteChanges, &rpc.SiteChange{
					Neighborhood: status.Neighborhood.Number, FirstInterval: entry.FirstInterval, Feeder: newName,
				})
			}
		}
	}
	return request, nil
}

// PlanMove returns the entries that put a neighborhood on the feeder of change. A rename applies from the next
// interval, so until then the neighborhood must take the name that the others have, or it would split their roll-ups.
func (d *FeederDirectory) PlanMove(status *rpc.NeighborhoodStatus, change *rpc.SiteChange) []*rpc.SiteChange {
	current, first := d.feeders.GetCurrentName(change.Feeder), cmp.Or(change.FirstInterval, d.openInterval)
	changes := []*rpc.SiteChange{change}
	change.Feeder = current
	var histories []site.History
	for _, other := range d.neighborhoods {
		if len(d.feeders[current].GetNames()) > 1 {
			histories = append(histories, site.BuildHistory(other.SiteChanges))
		}
	}
	findName := func(interval uint32) string {
		for _, history := range histories {
			if name := history.FindSite(interval).Feeder; d.feeders.GetCurrentName(name) == current {
				return name
			}
		}
		return current
	}
	if first > d.openInterval || findName(first) == current {
		return changes
	}
	change.FirstInterval, change.Feeder = first, findName(first)
	for interval := first + 1; changes[len(changes)-1].Feeder != current; interval++ {
		if slices.ContainsFunc(site.ListEntries(status.SiteChanges...), func(entry site.Entry) bool {
			return entry.Field == site.FieldFeeder && entry.FirstInterval == interval
		}) {
			break // That entry ends the move.
		}
		name := findName(interval)
		if interval > d.openInterval {
			name = current
		}
		if name != changes[len(changes)-1].Feeder {
			changes = append(changes,
				&rpc.SiteChange{Neighborhood: change.Neighborhood, FirstInterval: interval, Feeder: name})
		}
	}
	return changes
}
