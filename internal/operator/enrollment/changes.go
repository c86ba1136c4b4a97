package enrollment

import (
	"cmp"
	"fmt"
	"maps"
	"runtime"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// meterEntry locates a meter. neighborhood is nil once an operation has retired it.
type meterEntry struct {
	neighborhood *neighborhood
	key          keys.Public
	// rowNumber is the last row that changed the meter, or 0.
	rowNumber int
	// isWaiting means that the queue had this result before the file.
	isWaiting bool
}

// caseFoldedIDs maps the lower-case form of each known ID to the ID.
type caseFoldedIDs map[string]string

// addID rejects an ID that differs from a known one only in letter case or by a
// spreadsheet's conversion, because that would split a neighborhood or feeder in two.
func (s caseFoldedIDs) addID(column, id string, altered inventory.AlteredIDs) error {
	if known, ok := s[strings.ToLower(id)]; ok && known != id {
		return fmt.Errorf("%s %q differs from %q only in letter case", column, id, known)
	} else if err := cmp.Or(altered.CheckID(column, id), inventory.CheckNewID(column, id)); !ok && err != nil {
		return err
	}
	if err := roster.ValidateID(id); err != nil {
		return fmt.Errorf("%s %w", column, err)
	}
	s[strings.ToLower(id)] = id
	return nil
}

// changePlanner applies rows, in order, to the planner's working copy.
type changePlanner struct {
	*planner
	file *inventory.ChangeFile
	// scanMutex guards what the calls of scanMembers share.
	scanMutex sync.Mutex
	// meters and meterByKey have only the meters that the file or the queue may concern.
	meters                                 map[string]meterEntry
	meterByKey                             map[keys.Public]string
	fogByName                              map[string]uint32
	neighborhoodSpellings, feederSpellings caseFoldedIDs
	// These index the IDs that existed before the file. Meters are indexed only after an error.
	alteredNeighborhoods, alteredFeeders, alteredSubstations inventory.AlteredIDs
	getAlteredMeters                                         func() inventory.AlteredIDs
	knownFeeders                                             map[string]bool
	// isCreated has the neighborhoods that the file adds.
	isCreated map[*neighborhood]bool
	// fileNaming is the naming of the phases after the file.
	fileNaming inventory.PhaseNaming
}

func newChangePlanner(fleet *Fleet, file *inventory.ChangeFile, options Options) (*changePlanner, error) {
	base, err := newPlanner(fleet, options)
	if err != nil {
		return nil, err
	}
	p := &changePlanner{
		planner: base, file: file, fogByName: fleet.Topology.MapSubstations(),
		neighborhoodSpellings: caseFoldedIDs{}, feederSpellings: caseFoldedIDs{},
		meters: map[string]meterEntry{}, meterByKey: map[keys.Public]string{},
		knownFeeders: map[string]bool{}, isCreated: map[*neighborhood]bool{},
	}
	for _, n := range p.neighborhoods {
		p.neighborhoodSpellings[strings.ToLower(n.id)] = n.id
		p.feederSpellings[strings.ToLower(n.waiting.Feeder)] = n.waiting.Feeder
	}
	for _, status := range fleet.Topology.Neighborhoods {
		for _, change := range status.SiteChanges {
			p.neighborhoodSpellings[strings.ToLower(change.Name)] = change.Name
			p.feederSpellings[strings.ToLower(change.Feeder)] = change.Feeder
		}
	}
	p.alteredNeighborhoods = inventory.NewAlteredIDs(maps.Values(p.neighborhoodSpellings))
	p.alteredFeeders = inventory.NewAlteredIDs(maps.Values(p.feederSpellings))
	p.alteredSubstations = inventory.NewAlteredIDs(maps.Keys(p.fogByName))
	for _, feeder := range p.feederSpellings {
		p.knownFeeders[feeder] = true
	}
	return p, nil
}

// normalizeLabels refuses an ambiguous phase if it could become a label, which hasSubtotals says unless an option does.
func (p *changePlanner) normalizeLabels(hasSubtotals bool) (err error) {
	if p.LabelKind != nil {
		hasSubtotals = *p.LabelKind == partition.Phase
	}
	p.fileNaming, err = p.file.NormalizeLabels(p.PhaseNaming, hasSubtotals)
	return err
}

// scanMembers calls visit for each neighborhood, with its roster and its members after the waiting operations.
// The calls are concurrent.
func (p *changePlanner) scanMembers(visit func(*neighborhood, []roster.Member)) error {
	all := p.listNeighborhoods(func(*neighborhood) bool { return true })
	for _, n := range all {
		if n.latest == nil {
			visit(n, n.listMembers())
		}
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	err := p.loadMembers(all, rpc.RosterSelection_ROSTER_SELECTION_LATEST, func(n *neighborhood, _ roster.Schedule) {
		group.Go(func() error {
			visit(n, n.listMembers())
			n.releaseMembers()
			return nil
		})
	})
	return cmp.Or(group.Wait(), err)
}

// indexMeter adds a member of n to the index.
func (p *changePlanner) indexMeter(n *neighborhood, member roster.Member) {
	_, isWaiting := n.joining[member.ID]
	id := strings.Clone(member.ID) // It is a part of all the IDs of its roster.
	p.scanMutex.Lock()
	defer p.scanMutex.Unlock()
	p.meters[id], p.meterByKey[member.Key] = meterEntry{neighborhood: n, key: member.Key, isWaiting: isWaiting}, id
}

// indexRemovals adds the meters that wait to leave n, whose roster is loaded, unless they join elsewhere.
func (p *changePlanner) indexRemovals(n *neighborhood) {
	if len(n.isLeaving) == 0 {
		return
	}
	enrolled := roster.IndexByID(n.latest.ListRemainingMembers())
	p.scanMutex.Lock()
	defer p.scanMutex.Unlock()
	for id := range n.isLeaving {
		if p.meters[id].neighborhood == nil {
			p.meters[id] = meterEntry{key: cmp.Or(enrolled[id].Key, p.meters[id].key), isWaiting: true}
		}
	}
}

// indexAlteredMeters returns the enrolled IDs that a spreadsheet may have turned into those of the file. It reads every
// roster again, and only improves an error, so it ignores its own.
func (p *changePlanner) indexAlteredMeters() inventory.AlteredIDs {
	isForm, altered := map[string]bool{}, inventory.AlteredIDs{}
	for _, change := range p.file.All() {
		for _, form := range inventory.ListAlteredForms(cmp.Or(change.Replaces, change.Meter)) {
			isForm[form] = true
		}
	}
	_ = p.scanMembers(func(_ *neighborhood, members []roster.Member) {
		found := inventory.NewAlteredIDs(maps.Keys(roster.IndexByID(members)))
		p.scanMutex.Lock()
		defer p.scanMutex.Unlock()
		for form, id := range found {
			if isForm[form] {
				altered[form] = strings.Clone(id)
			}
		}
	})
	return altered
}

// PlanChanges proposes the waiting operations, and those that result from every row of file. If any
// row is invalid, the error names it and there is no plan.
func PlanChanges(fleet *Fleet, file *inventory.ChangeFile, options Options) (*Plan, error) {
	p, err := newChangePlanner(fleet, file, options)
	if err != nil {
		return nil, err
	}
	if err := p.normalizeLabels(len(p.listNeighborhoods((*neighborhood).hasLabels)) > 0); err != nil {
		return nil, err
	}
	isReplaced, hasKey := map[string]bool{}, map[keys.Public]bool{}
	for _, change := range file.All() {
		isReplaced[change.Replaces], hasKey[change.Key] = true, true
	}
	if err := p.scanMembers(func(n *neighborhood, members []roster.Member) {
		for _, member := range members {
			if index, _ := file.FindMeter(member.ID); index >= 0 || isReplaced[member.ID] || hasKey[member.Key] {
				p.indexMeter(n, member)
			}
		}
		p.indexRemovals(n)
	}); err != nil {
		return nil, err
	}
	return p.planRows(func(_ int, change *inventory.Change) error { return p.applyChange(change) })
}

// planRows calls apply for each row, and plans the result unless one fails.
func (p *changePlanner) planRows(apply func(index int, change *inventory.Change) error) (*Plan, error) {
	p.getAlteredMeters = sync.OnceValue(p.indexAlteredMeters)
	var rowErrors inventory.ErrorList
	for index, change := range p.file.All() {
		if err := apply(index, &change); err != nil {
			rowErrors.Add(fmt.Errorf("%s row %d: %w", p.file.Path, change.RowNumber, err))
		}
	}
	if err := rowErrors.Join(); err != nil {
		return nil, err
	}
	return p.finishPlan()
}

func (p *changePlanner) finishPlan() (*Plan, error) {
	if err := p.confirmFeeders(); err != nil {
		return nil, err
	}
	plan, err := p.buildPlan()
	if err != nil {
		return nil, err
	}
	if p.file.LabelWarning != "" {
		plan.Warnings = append(plan.Warnings, p.file.LabelWarning)
	}
	if p.fileNaming != p.PhaseNaming {
		plan.PhaseNaming = p.fileNaming
	}
	return plan, nil
}

// describeUnknownMeter returns the error for an ID that is not enrolled, which a spreadsheet may have altered.
func (p *changePlanner) describeUnknownMeter(id, problem string) error {
	return cmp.Or(p.getAlteredMeters().CheckID("meter", id), fmt.Errorf("meter %q %s", id, problem))
}

// isRepeated reports whether the queue already has the result of change, whose neighborhood has the ID id.
func (p *changePlanner) isRepeated(change *inventory.Change, id string) bool {
	entry, replaced := p.meters[change.Meter], p.meters[change.Replaces]
	switch {
	case !entry.isWaiting:
		return false
	case entry.neighborhood == nil || change.Action == inventory.ActionRetire:
		return entry.neighborhood == nil && change.Action == inventory.ActionRetire
	case change.Action == inventory.ActionSwap:
		return entry.key == change.Key && replaced.isWaiting &&
			(change.Replaces == change.Meter || entry.neighborhood.isLeaving[change.Replaces])
	}
	return entry.neighborhood.id == id && (change.Action == inventory.ActionMove || entry.key == change.Key)
}

func (p *changePlanner) applyChange(change *inventory.Change) (err error) {
	site, member := change.Site, roster.Member{ID: change.Meter, Key: change.Key}
	if site.Neighborhood = p.resolveName(site.Neighborhood); change.Action == inventory.ActionLabel ||
		change.Action != inventory.ActionRetire && p.isRepeated(change, site.Neighborhood) {
		return p.labelMeter(change, site.Neighborhood)
	} else if p.isRepeated(change, site.Neighborhood) {
		return nil
	}
	formerID := cmp.Or(change.Replaces, change.Meter)
	input := p.meters[formerID].neighborhood.inheritLabels(formerID, change.Labels)
	switch change.Action {
	case inventory.ActionRetire:
		if _, site.Neighborhood, err = p.removeMeter(change.Meter, site.Neighborhood, change.RowNumber); err == nil {
			_, err = p.findOrCreateNeighborhood(site)
		}
		return err
	case inventory.ActionSwap:
		_, site.Neighborhood, err = p.removeMeter(change.Replaces, site.Neighborhood, change.RowNumber)
	case inventory.ActionMove:
		var source string
		if member, source, err = p.removeMeter(change.Meter, "", change.RowNumber); source == site.Neighborhood {
			err = fmt.Errorf("meter %q is already in neighborhood %q", change.Meter, source)
		}
	}
	if err != nil {
		return err
	}
	destination, err := p.findOrCreateNeighborhood(site)
	if err != nil {
		return err
	}
	destination.recordLabels(member.ID, input)
	return p.addMeter(destination, member, change.RowNumber)
}

// labelMeter records the labels of a meter that stays where it is. It checks that unless expectedID is "".
func (p *changePlanner) labelMeter(change *inventory.Change, expectedID string) error {
	n := p.meters[change.Meter].neighborhood
	switch {
	case n == nil:
		return p.describeUnknownMeter(change.Meter, "is not enrolled")
	case change.Action != inventory.ActionLabel:
	case expectedID != "" && n.id != expectedID:
		return fmt.Errorf("meter %q is in neighborhood %q, not %q", change.Meter, n.id, expectedID)
	default:
		n.isListed, n.isRequested = true, true
	}
	input := n.labelInputs[change.Meter]
	input.Labels = change.Labels
	n.recordLabels(change.Meter, input)
	return nil
}

// removeMeter checks the meter's neighborhood unless expectedID is "".
func (p *changePlanner) removeMeter(
	id, expectedID string, rowNumber int,
) (member roster.Member, neighborhoodID string, err error) {
	entry := p.meters[id]
	n := entry.neighborhood
	switch {
	case n == nil && entry.rowNumber != 0:
		return member, "", fmt.Errorf("meter %q is already removed by row %d", id, entry.rowNumber)
	case n == nil && entry.isWaiting:
		return member, "", fmt.Errorf("meter %q is already removed by a waiting change; see fogsum roster queue", id)
	case n == nil:
		return member, "", p.describeUnknownMeter(id, "is not enrolled")
	case expectedID != "" && n.id != expectedID:
		return member, "", fmt.Errorf("meter %q is in neighborhood %q, not %q", id, n.id, expectedID)
	}
	p.recordRemoval(n, id)
	n.isRequested, p.meters[id] = true, meterEntry{rowNumber: rowNumber}
	return roster.Member{ID: id, Key: entry.key}, n.id, nil
}

func (p *changePlanner) addMeter(n *neighborhood, member roster.Member, rowNumber int) error {
	switch entry := p.meters[member.ID]; {
	case entry.neighborhood != nil && entry.rowNumber != 0:
		return fmt.Errorf("meter %q is also in row %d", member.ID, entry.rowNumber)
	case entry.neighborhood != nil:
		return fmt.Errorf("meter %q is already enrolled in neighborhood %q", member.ID, entry.neighborhood.id)
	}
	if owner, ok := p.meterByKey[member.Key]; ok && owner != member.ID {
		return fmt.Errorf("meter %q has the public_key of meter %q", member.ID, owner)
	}
	p.recordJoin(n, member)
	n.isRequested, p.meterByKey[member.Key] = true, member.ID
	p.meters[member.ID] = meterEntry{neighborhood: n, key: member.Key, rowNumber: rowNumber}
	return nil
}

// findOrCreateNeighborhood fails if site contradicts a neighborhood that exists.
func (p *changePlanner) findOrCreateNeighborhood(site inventory.Site) (*neighborhood, error) {
	n := p.neighborhoods[site.Neighborhood]
	_, hasFogNode := p.fogByName[site.Substation]
	site.Feeder = p.Feeders.GetCurrentName(site.Feeder)
	switch {
	case n == nil && (site.Feeder == "" || site.Substation == ""):
		return nil, fmt.Errorf("neighborhood %q does not exist; to create it, give its feeder and substation",
			site.Neighborhood)
	case site.Substation != "" && !hasFogNode && (n == nil || n.isNew):
		return nil, cmp.Or(p.alteredSubstations.CheckID("substation", site.Substation),
			fmt.Errorf("substation %q has no fog node", site.Substation))
	case n == nil:
		if err := cmp.Or(p.neighborhoodSpellings.addID("neighborhood", site.Neighborhood, p.alteredNeighborhoods),
			p.feederSpellings.addID("feeder", site.Feeder, p.alteredFeeders)); err != nil {
			return nil, err
		}
		n = p.addNeighborhood(site.Neighborhood, p.nextNumber)
		n.waiting.Feeder, n.waiting.Substation = site.Feeder, site.Substation
		n.waiting.ReplicaCount, p.isCreated[n] = uint32(p.ReplicaCount), true
		n.isListed = true
		p.applySettings(n)
	case site.Feeder != "" && site.Feeder != p.Feeders.GetCurrentName(n.waiting.Feeder):
		return nil, fmt.Errorf("neighborhood %q is on feeder %q, not %q", n.id, n.waiting.Feeder, site.Feeder)
	case site.Substation == "" || site.Substation == n.waiting.Substation || n.waiting.Substation == "":
	case n.isNew:
		return nil, fmt.Errorf("neighborhood %q has substation %q here, and another in an earlier row",
			n.id, site.Substation)
	default:
		return nil, fmt.Errorf("neighborhood %q is at substation %q, not %q", n.id, n.waiting.Substation,
			site.Substation)
	}
	return n, nil
}
