package restore

// A restore with Options.UntilIndex replays the rest of the archive in scratch databases, for what cannot be undone.
// A later generation may come from an older backup, and then lacks the end of its predecessor. So the last state of
// each generation stays open until the restore has finished.

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"

	"fogsum.example/fogsum/internal/center/archive"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// scratchName is the subdirectory of the data directory that has a scratch database for each generation.
const scratchName = "restore-scratch"

// errScratchUsed discards a scratch database.
var errScratchUsed = errors.New("the scratch database is no longer needed")

// selectGeneration returns the generation that has until, or the latest one with a snapshot if its index is 0.
func selectGeneration(
	catalog *archive.Catalog, until archive.Position,
) (selected *archive.Generation, warnings []string, err error) {
	var matchingNumbers []int
	for _, g := range slices.Backward(catalog.Generations) {
		switch {
		case until.Index == 0 && len(g.SnapshotIndexes) > 0:
			return g, warnings, nil
		case until.Index == 0:
			warnings = append(warnings,
				fmt.Sprintf("generation %d has no snapshot, so nothing of it is restored", g.Number))
		case len(g.SnapshotIndexes) == 0 || g.SnapshotIndexes[0] > until.Index ||
			until.Generation != 0 && until.Generation != g.Number:
		case until.Index <= g.FindLastIndex():
			selected, matchingNumbers = g, append(matchingNumbers, g.Number)
		case selected == nil: // Its replay fails, and names its last entry.
			selected = g
		}
	}
	switch {
	case len(matchingNumbers) > 1:
		return nil, nil, fmt.Errorf("the generations %v each have an entry %d: pass --until GENERATION:%[2]d",
			matchingNumbers, until.Index)
	case selected != nil:
		return selected, nil, nil
	case until.Index != 0:
		return nil, nil, fmt.Errorf("the archive has no snapshot up to entry %d: see fogsum backup list", until.Index)
	}
	return nil, nil, errors.New("the archive has no snapshot yet")
}

// findNext returns the first valid snapshot after lastIndex of the generation of s, or in a later generation.
func (s source) findNext(lastIndex uint64) (next source, found bool, damage error) {
	for _, g := range s.catalog.Generations[slices.Index(s.catalog.Generations, s.generation):] {
		for _, index := range g.SnapshotIndexes {
			if g == s.generation && index <= lastIndex {
				continue
			} else if err := g.VerifySnapshot(index); err != nil {
				damage = errors.Join(damage, err)
				continue
			}
			return newArchiveSource(s.catalog, g, index), true, nil
		}
	}
	return source{}, false, damage
}

// salvage is the replay of the entries that follow those of restored.
type salvage struct {
	job
	restored *Replica
	// earlier has the last state of each generation so far, and changes the Replica.Changes of all their entries.
	earlier []*Replica
	changes []*rpc.ApplyRequest
	result  *Result
}

func (j job) finishWithSalvage(s source, replica *Replica) (*Result, error) {
	v := &salvage{job: j, restored: replica}
	err := v.replayGeneration(s, j.options.UntilIndex)
	return v.result, errors.Join(err, j.host.FS.RemoveAll(filepath.Join(j.config.DataDirectory, scratchName)))
}

// replayGeneration keeps the changes after skippedIndex. Where the log ends or is damaged, it continues from the next
// snapshot. It finishes the restore while the state of the last one is open.
func (v *salvage) replayGeneration(s source, skippedIndex uint64) (err error) {
	scratchPath := filepath.Join(v.config.DataDirectory, scratchName, strconv.Itoa(s.generation.Number))
	for ; err == nil && v.result == nil; skippedIndex = 0 {
		err = v.loadSnapshot(s, scratchPath, func(later *Replica) (err error) {
			if skippedIndex != 0 {
				if err := later.Replay(s.generation.ReadLog(s.snapshotIndex), skippedIndex); err != nil {
					return err
				}
			}
			later.Changes, later.KeepsChanges = v.changes, true
			replayErr := later.Replay(s.generation.ReadLog(later.lastIndex), 0)
			next, hasNext, damage := s.findNext(later.lastIndex)
			switch v.changes = later.Changes; {
			case !hasNext:
				err = v.finish(s, later, errors.Join(errors.Unwrap(replayErr), damage))
			case next.generation != s.generation:
				v.earlier = append(v.earlier, later)
				err = v.replayGeneration(next, 0)
			}
			s = next
			return cmp.Or(err, errScratchUsed)
		})
		if errors.Is(err, errScratchUsed) {
			err = nil
		}
		err = errors.Join(err, v.host.FS.RemoveAll(scratchPath))
	}
	return err
}

// finish takes the last state of the archive. damage, unless nil, says why that is not the last one that it had.
func (v *salvage) finish(s source, later *Replica, damage error) (err error) {
	later.earlier = v.earlier
	if v.result, err = v.restored.Finish(v.options, later, s.catalog.IssueHistory, v.host.Now()); err != nil {
		return err
	}
	if damage == nil && s.checkEnd(later) != nil {
		damage = archive.ErrIncompleteLog
	}
	if damage != nil {
		v.result.Warnings = append(v.result.Warnings, fmt.Sprintf("the rosters and outcomes after entry %d are "+
			"unreadable, so only fog nodes can return those outcomes: %v", later.lastIndex, damage))
	}
	return nil
}
