package enrollment

// An export of the customer system states where every meter is, so the changes are its difference from the rosters and
// the queue.
//
// Invariant: a row that is set aside changes nothing, and causes no retirement. If its meter is unknown, it may be an
// enrolled one with a mistyped ID, so its neighborhood retires no meter. If that is unknown too, none does.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// An export is implausible if it retires over maxFleetPercent of the meters, or takes over maxNeighborhoodPercent from
// one neighborhood. A month of swaps is 0.6%. minImplausibleCount meters are plausible in any fleet.
const (
	maxFleetPercent        = 1
	maxNeighborhoodPercent = 10
	minImplausibleCount    = 5
)

// SyncResult says how an export differs from the rosters and the queue.
type SyncResult struct {
	AddedCount, MovedCount, RetiredCount int
	// Problems has a line for each row that is set aside, and for each retirement that waits for such a row.
	Problems []string
}

type syncPlanner struct {
	*changePlanner
	SyncResult
	// isUnchanged holds, by index, for the rows that agree with the rosters and the queue.
	isUnchanged []bool
	// doubtfulRows maps a neighborhood's ID to the problem of a row that may stand for any of its meters. The row under
	// "" may stand for any meter.
	doubtfulRows map[string]string
	lostCounts   map[*neighborhood]int
	// rowCounts is indexed by the name of a neighborhood, as the export has it.
	rowCounts map[string]int
}

// PlanSync proposes what PlanRenewal does, after the changes that make the rosters agree with export. What the
// authority would refuse waits in the queue, with a warning.
func PlanSync(
	fleet *Fleet, export *inventory.ChangeFile, urgentIDs []string, dueInterval uint32, options Options,
) (*Plan, SyncResult, error) {
	base, err := newChangePlanner(fleet, export, options)
	if err != nil {
		return nil, SyncResult{}, err
	}
	// An ambiguous phase is ignored with a warning, because no row may fail the sync.
	if base.fileNaming, err = export.NormalizeLabels(fleet.PhaseNaming, false); err != nil {
		return nil, SyncResult{}, err
	}
	p := &syncPlanner{
		changePlanner: base, isUnchanged: make([]bool, export.Count()),
		doubtfulRows: map[string]string{}, lostCounts: map[*neighborhood]int{},
		rowCounts: export.CountNeighborhoodRows(),
	}
	p.applyDeferredRow = func(n *neighborhood, index int) {
		row := export.Get(index)
		n.isListed = true
		n.recordLabels(row.Meter, labelInput{Labels: row.Labels})
	}
	// A meter whose ID a spreadsheet has altered has no row, so it is indexed.
	p.getAlteredMeters = sync.OnceValue(func() inventory.AlteredIDs {
		return inventory.NewAlteredIDs(maps.Keys(p.meters))
	})
	if err := p.scanMembers(p.compareMembers); err != nil {
		return nil, SyncResult{}, err
	}
	for _, index := range p.indexKeyOwners() {
		row := export.Get(index)
		if err := p.applyRow(&row); err != nil {
			p.setRowAside(&row, err)
		}
	}
	for _, row := range export.MalformedRows {
		p.Problems = append(p.Problems, row.Problem.Error())
		p.recordDoubt(row.Problem.Error(), row.Cells...)
	}
	p.Problems = append(p.Problems, export.LabelConflicts...)
	p.retireUnlisted()
	if err := p.confirmLosses(); err != nil {
		return nil, p.SyncResult, err
	}
	for _, n := range p.neighborhoods {
		n.isRequested = false
	}
	p.scheduleRenewals(urgentIDs, dueInterval)
	for _, n := range p.neighborhoods {
		if n.keepsLabels && !n.isProposed() && !n.isListed {
			n.deferredRows = nil
		}
	}
	plan, err := p.finishPlan()
	return plan, p.SyncResult, err
}

// compareMembers marks the rows that agree with members, and indexes the members that have no such row.
func (p *syncPlanner) compareMembers(n *neighborhood, members []roster.Member) {
	var matchingSite inventory.Site
	isSite := func(site inventory.Site) bool {
		if resolved := site; site != matchingSite && p.resolveName(site.Neighborhood) == n.id {
			resolved.Neighborhood = n.id
			if _, err := p.findOrCreateNeighborhood(resolved); err == nil {
				matchingSite = site
			}
		}
		return site == matchingSite
	}
	labels := map[string]inventory.Labels{}
	n.previousSize, n.deferredRows = len(members), make([]uint32, 0, len(members))
	for _, member := range members {
		var row inventory.Change
		index, _ := p.file.FindMeter(member.ID)
		if index >= 0 {
			row = p.file.Get(index)
		}
		if index < 0 || row.Problem != nil || cmp.Or(row.Key, member.Key) != member.Key || !isSite(row.Site) {
			p.indexMeter(n, member)
			continue
		}
		p.file.SetKey(index, member.Key)
		p.isUnchanged[index], n.deferredRows = true, append(n.deferredRows, uint32(index))
		if row.Labels != (inventory.Labels{}) {
			labels[member.ID] = row.Labels
		}
	}
	p.indexRemovals(n)
	n.keepsLabels = n.latest != nil && p.keepsLabels(n, labels)
}

// indexKeyOwners returns the indexes of the changed rows, and indexes each unchanged meter whose key one of them has.
func (p *syncPlanner) indexKeyOwners() (changed []int) {
	isClaimed := map[keys.Public]bool{}
	for index, isUnchanged := range p.isUnchanged {
		if !isUnchanged {
			changed, isClaimed[p.file.Get(index).Key] = append(changed, index), true
		}
	}
	for index, row := range p.file.All() {
		if p.isUnchanged[index] && isClaimed[row.Key] {
			p.meterByKey[row.Key] = row.Meter
		}
	}
	return changed
}

// applyRow changes nothing if it fails.
func (p *syncPlanner) applyRow(row *inventory.Change) error {
	entry, site := p.meters[row.Meter], row.Site
	member := roster.Member{ID: row.Meter, Key: row.Key}
	if member.Key == (keys.Public{}) {
		member.Key = entry.key
	}
	owner, isTaken := p.meterByKey[member.Key]
	switch {
	case row.Problem != nil:
		return row.Problem
	case member.Key == keys.Public{}:
		return p.describeUnknownMeter(row.Meter, "is new, and has no public_key")
	case isTaken && owner != member.ID:
		return fmt.Errorf("meter %q has the public_key of meter %q", member.ID, owner)
	}
	rowCount := p.rowCounts[site.Neighborhood]
	if site.Neighborhood = p.resolveName(site.Neighborhood); p.neighborhoods[site.Neighborhood] == nil &&
		rowCount < roster.DefaultLimits().MinIncluded {
		return fmt.Errorf("neighborhood %q does not exist, and has too few rows for a total (%d)",
			site.Neighborhood, rowCount)
	}
	destination, err := p.findOrCreateNeighborhood(site)
	if err == nil {
		input := labelInput{Labels: row.Labels}
		if destination.isListed = true; destination != entry.neighborhood {
			input.source, input.formerID = entry.neighborhood, row.Meter
		}
		destination.recordLabels(row.Meter, input)
	}
	switch {
	case err != nil || destination == entry.neighborhood && member.Key == entry.key:
		return err
	case destination.latest != nil && destination.latest.IsClosing() &&
		destination.latest.FirstInterval < p.EffectiveInterval:
		return fmt.Errorf("neighborhood %q is closed", destination.id)
	case entry.neighborhood == nil:
		p.AddedCount++
	case member.Key == entry.key:
		p.MovedCount++
	default:
		p.AddedCount, p.RetiredCount = p.AddedCount+1, p.RetiredCount+1
	}
	if entry.neighborhood != nil {
		p.lostCounts[entry.neighborhood]++
		p.recordRemoval(entry.neighborhood, member.ID)
		delete(p.meters, member.ID)
	}
	return p.addMeter(destination, member, row.RowNumber)
}

func (p *syncPlanner) setRowAside(row *inventory.Change, cause error) {
	problem := fmt.Sprintf("%s row %d: %v", p.file.Path, row.RowNumber, cause)
	p.Problems = append(p.Problems, problem)
	owner, isTaken := p.meterByKey[row.Key]
	isNew := row.Key != (keys.Public{}) && !isTaken
	// A meter with an unknown key, in an unknown neighborhood, is no enrolled one.
	if p.meters[row.Meter].neighborhood == nil &&
		(!isNew || p.neighborhoods[p.resolveName(row.Site.Neighborhood)] != nil) {
		p.recordDoubt(problem, row.Site.Neighborhood, owner)
	}
}

// recordDoubt stops the retirements in each neighborhood that one of cells names, or whose meter it names. If there is
// none, it stops all retirements.
func (p *syncPlanner) recordDoubt(problem string, cells ...string) {
	isLocated := false
	for _, cell := range cells {
		for _, n := range []*neighborhood{p.neighborhoods[p.resolveName(cell)], p.meters[cell].neighborhood} {
			if n != nil {
				p.doubtfulRows[n.id], isLocated = problem, true
			}
		}
	}
	if !isLocated {
		p.doubtfulRows[""] = problem
	}
}

func (p *syncPlanner) retireUnlisted() {
	var unlistedIDs []string
	for id, entry := range p.meters {
		if index, _ := p.file.FindMeter(id); entry.neighborhood != nil && index < 0 {
			unlistedIDs = append(unlistedIDs, id)
		}
	}
	slices.Sort(unlistedIDs)
	for _, id := range unlistedIDs {
		n := p.meters[id].neighborhood
		if problem := cmp.Or(p.doubtfulRows[n.id], p.doubtfulRows[""]); problem != "" {
			p.Problems = append(p.Problems, fmt.Sprintf(
				"meter %q has no row, but stays in neighborhood %q until this is corrected: %s", id, n.id, problem))
			continue
		}
		p.recordRemoval(n, id)
		p.RetiredCount++
		p.lostCounts[n]++
	}
}

// confirmLosses asks before a truncated or filtered export removes meters.
func (p *syncPlanner) confirmLosses() error {
	meterCount := 0
	for _, n := range p.neighborhoods {
		meterCount += n.previousSize
	}
	isImplausible := func(count, size, percent int) bool {
		return count >= minImplausibleCount &&
			100*count > percent*size
	}
	shrinking := p.listNeighborhoods(func(n *neighborhood) bool {
		return isImplausible(p.lostCounts[n], n.previousSize, maxNeighborhoodPercent)
	})
	question := fmt.Sprintf("The export retires %d of %d meters", p.RetiredCount, meterCount)
	if len(shrinking) > 0 {
		question += fmt.Sprintf(". Neighborhoods that lose over %d%% of theirs: %d, such as %q with %d of %d",
			maxNeighborhoodPercent, len(shrinking), shrinking[0].id, p.lostCounts[shrinking[0]],
			shrinking[0].previousSize)
	} else if !isImplausible(p.RetiredCount, meterCount, maxFleetPercent) {
		return nil
	}
	return p.confirm(question + ". Check that it is complete.")
}
