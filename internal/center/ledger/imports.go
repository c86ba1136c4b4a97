package ledger

// Invariants:
//   - An import never replaces an outcome, or changes the site of one.
//   - An imported outcome has the site of its copy, which the restored state may predate.
//   - Outside an open hold, roll-ups may be final, so an import moves no past total into another's roll-up.

import (
	"cmp"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// outcomeImport is the execution of one ImportOutcomes command.
type outcomeImport struct {
	*update
	// imported holds, by outcome key, the records that tx does not have yet.
	imported map[string]*Record
}

// importOutcomes stores outcomes whose signatures the proposer has verified.
func (u *update) importOutcomes(request *ledgerpb.ImportOutcomes) error {
	u.extendImportDeadline()
	return applyEach(request.Outcomes, outcomeImport{u, make(map[string]*Record)}.importOutcome)
}

// findRecord reports whether an interval has an outcome. It returns no record for a sealed one.
func (i outcomeImport) findRecord(neighborhood, interval uint32) (record *Record, exists bool, err error) {
	if record := i.imported[string(makeOutcomeKey(neighborhood, interval))]; record != nil {
		return record, true, nil
	} else if isSealed, err := i.isSealed(neighborhood, interval); isSealed || err != nil {
		return nil, isSealed, err
	}
	record, err = ReadRecord(i.tx, neighborhood, interval)
	return record, record != nil, err
}

// ParseImportedRecord decodes item.Record.
func ParseImportedRecord(item *ledgerpb.ImportedOutcome) (*Record, error) {
	return parseRecord(item.Neighborhood, item.Interval, item.Record)
}

func (i outcomeImport) importOutcome(item *ledgerpb.ImportedOutcome) error {
	record, err := ParseImportedRecord(item)
	if err != nil {
		return Rejectf("%v", err)
	}
	stored, exists, err := i.findRecord(item.Neighborhood, item.Interval)
	group, startTime := i.GetGroup(item.Neighborhood), i.timing.StartTime(item.Interval).Format(time.RFC3339)
	switch {
	case err != nil:
		return err
	case group == nil:
		return Rejectf("neighborhood %d does not exist", item.Neighborhood)
	case len(group.Rosters) == 0 || item.Interval < group.FirstInterval || item.Interval > maxInterval:
		return Rejectf("neighborhood %q has no roster for the interval at %s", group.Id, startTime)
	case stored != nil && stored.Signature != record.Signature:
		return Rejectf("neighborhood %q already has a different outcome for the interval at %s", group.Id, startTime)
	case exists:
		return nil
	}
	group = group.clone()
	if err := i.importSite(group, item); err != nil {
		return err
	}
	i.importDiagnosis(group, item)
	if record.Status == outcome.Published && group.IsHeld(item.Interval) && i.HasVersion(clusterversion.V6) {
		// The restore has lost this progress. Self-repair moves only the replicas of a mesh that has reported.
		group.raisePassed(item.Interval)
	}
	if group.State.IsSettled(item.Interval) {
		group.HeldCount--
	}
	i.storeOutcome(group, item.Interval, item.Record)
	i.storeGroup(group)
	i.imported[string(makeOutcomeKey(item.Neighborhood, item.Interval))] = record
	i.result.Count++
	return nil
}

// importSite gives group the site of item, from its interval until the next outcome, the next site change,
// or the end of the hold if totals have settled since. After a restore that has undone changes, that site may be one
// of them, so only its interval gets it. An empty field of item, as in an earlier release's entry, changes nothing.
func (i outcomeImport) importSite(group *Group, item *ledgerpb.ImportedOutcome) error {
	if err := i.importFeederName(item); err != nil {
		return err
	}
	history := site.BuildHistory(i.ListSiteChanges(group))
	current := *history.FindSite(item.Interval)
	exported := site.Site{
		FirstInterval: current.FirstInterval, Name: cmp.Or(item.Name, current.Name),
		Feeder: cmp.Or(item.Feeder, current.Feeder), Substation: cmp.Or(item.Substation, current.Substation),
	}
	exported.Feeder = i.Feeders.FindName(exported.Feeder, item.Interval)
	if exported.Name != current.Name && i.isNameOfAnother(group, exported.Name) {
		exported.Name = current.Name
	}
	if exported == current {
		return nil
	}
	change := subtractSite(group, item.Interval, exported, current)
	if err := validateSiteChange(group, change); err != nil {
		return err
	} else if (group.IsHoldDismissed || item.Interval < group.HeldFrom) && i.joinsAnother(change) {
		return nil
	}
	i.insertSiteChange(group, change)
	changedHistory := site.BuildHistory(i.ListSiteChanges(group))
	endSite := func(interval uint32) {
		i.insertSiteChange(group,
			subtractSite(group, interval, *history.FindSite(interval), *changedHistory.FindSite(interval)))
	}
	if i.Metadata.HasUndoneChanges {
		endSite(item.Interval + 1)
		if changedHistory.FindSite(item.Interval).FirstInterval < item.Interval { // It extends the previous import's.
			group.SiteChanges = slices.DeleteFunc(group.SiteChanges,
				func(entry *rpc.SiteChange) bool { return entry.FirstInterval == item.Interval })
		}
		return nil
	}
	for interval := item.Interval + 1; interval <= i.Metadata.LatestInterval; interval++ {
		if _, exists, err := i.findRecord(group.Number, interval); err != nil {
			return err
		} else if exists || !group.IsHeld(interval) {
			endSite(interval)
			break
		}
	}
	return nil
}

// importFeederName gives the feeder of item the name that item has, in that interval alone, because the restored state
// may lack a rename. It does nothing if another outcome already has the restored name.
func (i outcomeImport) importFeederName(item *ledgerpb.ImportedOutcome) error {
	restoredName := i.Feeders.FindName(item.Feeder, item.Interval)
	if restoredName == item.Feeder {
		return nil
	}
	for number, other := range i.Groups() {
		if site.BuildHistory(i.ListSiteChanges(other)).FindSite(item.Interval).Feeder != restoredName {
			continue
		} else if _, exists, err := i.findRecord(number, item.Interval); exists || err != nil {
			return err
		}
	}
	i.Feeders = i.Feeders.WithNameInInterval(item.Feeder, item.Interval)
	i.Metadata.DirectoryRevision++
	storeFeeders(i.update)
	return nil
}

// joinsAnother reports whether another neighborhood has ever had the feeder or the substation that change sets.
func (s *State) joinsAnother(change *rpc.SiteChange) bool {
	for number, other := range s.Groups() {
		if number != change.Neighborhood && slices.ContainsFunc(s.ListSiteChanges(other), func(c *rpc.SiteChange) bool {
			return c.Feeder != "" && c.Feeder == change.Feeder ||
				c.Substation != "" && c.Substation == change.Substation
		}) {
			return true
		}
	}
	return false
}

// subtractSite returns the change at interval that turns previous into next.
func subtractSite(group *Group, interval uint32, next, previous site.Site) *rpc.SiteChange {
	selectChanged := func(next, previous string) string {
		if next == previous {
			return ""
		}
		return next
	}
	return &rpc.SiteChange{
		Neighborhood: group.Number, FirstInterval: interval, Name: selectChanged(next.Name, previous.Name),
		Feeder: selectChanged(next.Feeder, previous.Feeder), ClearsFeeder: next.Feeder == "" && previous.Feeder != "",
		Substation: selectChanged(next.Substation, previous.Substation),
	}
}

func (s *State) isNameOfAnother(group *Group, name string) bool {
	for number, other := range s.Groups() {
		if number != group.Number && slices.Contains(other.ListNames(), name) {
			return true
		}
	}
	return false
}
