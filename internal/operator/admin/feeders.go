package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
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
	version       clusterversion.Version
	// isKnown has each name that a neighborhood's site or a stored feeder has, and spellings each by its lower case.
	// isUsed has the current name of each feeder that a neighborhood's site has.
	isKnown, isUsed map[string]bool
	spellings       map[string][]string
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
	d := newFeederDirectory(c.Deployment.Timing, c.getOpenInterval(), neighborhoods, response.GetFeeders())
	d.version = version
	return d, err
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
		isKnown: map[string]bool{}, isUsed: map[string]bool{}, spellings: map[string][]string{},
	}
	names := slices.Collect(maps.Keys(d.feeders))
	for _, status := range neighborhoods {
		for _, change := range status.SiteChanges {
			names, d.isUsed[d.feeders.GetCurrentName(change.Feeder)] = append(names, change.Feeder), true
		}
	}
	for _, name := range names {
		if name != "" && !d.isKnown[name] {
			d.isKnown[name], d.spellings[strings.ToLower(name)] = true, append(d.spellings[strings.ToLower(name)], name)
		}
	}
	return d
}

// findFeeder returns the current name of the feeder that has or had name, in any letter case, or "". It prefers one
// that a neighborhood has been on.
func (d *FeederDirectory) findFeeder(name string) (string, error) {
	var candidates []string
	for _, spelling := range d.spellings[strings.ToLower(name)] {
		candidates = append(candidates, d.feeders.GetCurrentName(spelling))
	}
	if slices.ContainsFunc(candidates, func(candidate string) bool { return d.isUsed[candidate] }) {
		candidates = slices.DeleteFunc(candidates, func(candidate string) bool { return !d.isUsed[candidate] })
	}
	slices.Sort(candidates)
	switch candidates = slices.Compact(candidates); {
	case len(candidates) == 0:
		return "", nil
	case slices.Contains(candidates, d.feeders.GetCurrentName(name)):
		return d.feeders.GetCurrentName(name), nil
	case len(candidates) > 1:
		return "", fmt.Errorf("feeder %q can mean %q or %q", name, candidates[0], candidates[1])
	}
	return candidates[0], nil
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
		// Two step functions differ, if at all, where one of them has a step.
		stored := d.feeders[change.Name].GetRatings()
		isAltered := func(rating *rpc.FeederRating) bool {
			watts := d.feeders.FindRating(change.Name, rating.FirstInterval)
			isStored := slices.Contains(stored, rating) || rating.FirstInterval < d.openInterval && watts > 0
			return isStored && changed.FindRating(change.Name, rating.FirstInterval) != watts
		}
		if !d.isUsed[change.Name] {
			unknown = append(unknown, change.Name)
		}
		if slices.ContainsFunc(slices.Concat(stored, change.Ratings), isAltered) {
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
	newSpellings := map[string]string{}
	for _, row := range rows {
		name, err := d.findFeeder(row.Feeder)
		if key := strings.ToLower(row.Feeder); name == "" && err == nil {
			newSpellings[key] = cmp.Or(newSpellings[key], row.Feeder)
			name, err = newSpellings[key], altered.CheckID("feeder", row.Feeder)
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

// PlanRename returns the change that gives a feeder newName from the next interval on. If neighborhoods of the feeder
// have that name already, as after a restore that lacks the rename, it joins the two at once. It has a question
// if both names have been in use at the same time.
func (d *FeederDirectory) PlanRename(name, newName string) (_ *rpc.ApplyRequest, question string, _ error) {
	current, err := d.findFeeder(name)
	owner, ownerErr := d.findFeeder(newName)
	if err := cmp.Or(d.version.Require(clusterversion.V6, "a feeder's rename"), err, ownerErr); err != nil {
		return nil, "", err
	}
	change := &rpc.FeederChange{Name: current, NewName: newName, RenameInterval: d.openInterval + 1}
	successionInterval := d.findSuccession(current, newName)
	switch {
	case newName == "":
		return nil, "", fmt.Errorf("the new name of feeder %q is empty", name)
	case current == "":
		return nil, "", fmt.Errorf("feeder %q does not exist", name)
	case owner == newName && d.feeders[owner] == nil && successionInterval > 0:
		if change.RenameInterval = 1; d.isUsedFrom(current, successionInterval) {
			question = fmt.Sprintf("Only some neighborhoods have come from feeder %q to %q. This makes both one "+
				"feeder for good, which is right only if a restore has lost its rename.", current, owner)
		}
	case owner != "" && owner != current:
		return nil, "", fmt.Errorf("feeder %q has or had the name %q; to move neighborhoods to it, use "+
			"fogsum neighborhood update", owner, newName)
	}
	return &rpc.ApplyRequest{FeederChanges: []*rpc.FeederChange{change}}, question, nil
}

// findSuccession returns the interval in which the feeder name got its first neighborhood, if that has happened and
// the neighborhood came from the feeder previous. Otherwise it returns 0.
func (d *FeederDirectory) findSuccession(previous, name string) uint32 {
	firstInterval, isFromPrevious := uint32(math.MaxUint32), false
	for _, status := range d.neighborhoods {
		history := site.BuildHistory(status.SiteChanges)
		index := slices.IndexFunc(history, func(s site.Site) bool { return s.Feeder == name })
		if index == 0 {
			return 0
		} else if index < 0 || history[index].FirstInterval > firstInterval {
			continue
		} else if history[index].FirstInterval < firstInterval {
			firstInterval, isFromPrevious = history[index].FirstInterval, false
		}
		isFromPrevious = isFromPrevious || d.feeders.GetCurrentName(history[index-1].Feeder) == previous
	}
	if !isFromPrevious || firstInterval > d.openInterval {
		return 0
	}
	return firstInterval
}

// isUsedFrom reports whether a neighborhood is on the feeder name in firstInterval or later.
func (d *FeederDirectory) isUsedFrom(name string, firstInterval uint32) bool {
	return slices.ContainsFunc(d.neighborhoods, func(status *rpc.NeighborhoodStatus) bool {
		history := site.BuildHistory(status.SiteChanges)
		return slices.ContainsFunc(history, func(s site.Site) bool {
			return d.feeders.GetCurrentName(history.FindSite(max(s.FirstInterval, firstInterval)).Feeder) == name
		})
	})
}

// resolveMove returns the name by which a move to the feeder name is stored. It calls confirm before it creates a
// feeder, because a mistyped name would split that feeder's totals.
func (d *FeederDirectory) resolveMove(name string, confirm func(question string) error) (string, error) {
	current, err := d.findFeeder(name)
	switch {
	case name == "" || err != nil:
		return "", err
	case current == "":
		return name, confirm(fmt.Sprintf("No neighborhood has been on feeder %q, so this creates it.", name))
	case current == d.feeders.GetCurrentName(name):
		return current, nil
	case !d.isUsed[current] && d.version >= clusterversion.V6 && strings.EqualFold(name, current):
		return name, nil // The ledger gives the rated feeder this spelling.
	}
	return "", fmt.Errorf("feeder %q differs from %q only in letter case", name, d.spellings[strings.ToLower(name)][0])
}
