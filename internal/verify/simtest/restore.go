package simtest

// The loss of every center disk, and the restore from an archive. The replay, the restore and the center's
// handling of outcome copies are the production code. The archive's files and the fog's store of copies are models.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/archive"
	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/consensus/memnode"
	"fogsum.example/fogsum/internal/center/keyvalue/keyvaluetest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/restore"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// maxImportIntervals bounds the phase in which a restored center waits for copies.
const maxImportIntervals = 6

// recoveryPhase is the state of the center, as its operator sees it.
type recoveryPhase int

const (
	// recoveryArchived means that the archive has a snapshot of the running center.
	recoveryArchived recoveryPhase = iota
	recoveryDestroyed
	// recoveryCopying lasts from a restore until every node has copied the state. The empty disks
	// count as lost meanwhile, so no further one is.
	recoveryCopying
	// recoveryUnarchived means that the archive still ends with the previous center, so no change is confirmed.
	recoveryUnarchived
)

type recovery struct {
	sim   *simulation
	phase recoveryPhase
	// isScripted means that the test calls destroyCenter.
	isScripted bool
	// The archive has snapshot, which ends at snapshotIndex, and entries. history is its counter.
	snapshot      *keyvaluetest.MemoryStore
	snapshotIndex uint64
	entries       []archivedEntry
	history       uint64
	segments      *segment.Store
	// requiresEveryTotal disables the exception of isOutcomeUnrecoverable.
	requiresEveryTotal bool
}

type archivedEntry struct {
	archive.Entry
	committedAt time.Duration
	isChange    bool
}

// outcomeCopies is a fog node's store of copies.
type outcomeCopies struct {
	// history is the highest that the node has seen, and returnedHistory that of the center which has its copies.
	history, returnedHistory uint64
	cursor                   *rpc.CopyCursor
	stored                   []storedCopy
}

type storedCopy struct {
	*rpc.OutcomeCopy
	storedAt time.Duration
}

// scheduleRestores destroys the center RestoreCount times, mostly while it publishes.
func (rec *recovery) scheduleRestores() {
	s := rec.sim
	if s.RestoreCount == 0 {
		return
	}
	rec.takeSnapshots()
	for index := 0; index < s.RestoreCount && !rec.isScripted; index++ {
		at := s.getCloseTime(firstInterval+uint32(s.random.IntN(s.IntervalCount-1))) +
			drawDuration(s.random, drawElement(s.random, s.Timing.Cutoff*5/4, s.Timing.Cutoff*5/4, s.Timing.Interval))
		s.scheduleAt(at, func() {
			rec.destroyCenter(
				drawElement(s.random, 0, drawLogDuration(s.random, time.Millisecond, 2*s.Timing.Interval)),
				min(s.drawFaultDuration(), s.getHealTime()-s.now))
		})
	}
	for _, f := range s.fogs {
		rec.returnCopies(f)
	}
}

// takeSnapshots also advances the phase after a restore.
func (rec *recovery) takeSnapshots() {
	s := rec.sim
	r := &s.recovery
	s.scheduleAfter(drawDuration(s.random, s.Timing.Cutoff), rec.takeSnapshots)
	if r.phase == recoveryCopying && !slices.ContainsFunc(s.centers,
		func(c *centerNode) bool { return c.disk.IsEmpty() }) {
		r.phase = recoveryUnarchived
	}
	snapshotPercent := 10
	if s.SealsHistory {
		snapshotPercent = 2 // A replay should often include the commit of a segment.
	}
	isDue := r.phase == recoveryUnarchived || r.phase == recoveryArchived &&
		(r.snapshot == nil || drawChance(s.random, snapshotPercent))
	for _, c := range s.centers {
		if isDue && c.isRunning && c.raft.GetStatus().Applied >= s.history.lastIndex && rec.archiveSegments(c) {
			r.snapshot, r.snapshotIndex = c.raft.CopyState()
			r.phase, r.entries = recoveryArchived, nil
			return
		}
	}
}

func (rec *recovery) archiveEntry(index uint64, entry []byte) {
	s := rec.sim
	if r := &s.recovery; r.snapshot != nil && r.phase == recoveryArchived {
		var command ledgerpb.Command
		requireNoError(proto.Unmarshal(entry[1:], &command))
		r.entries = append(r.entries, archivedEntry{
			archive.Entry{Index: index, Command: entry}, s.now, command.GetChange() != nil ||
				command.GetFinalize() != nil,
		})
	}
}

// destroyCenter erases every center disk, and restores the center after outage. The archive lacks
// the entries of the last lag, but no operator's change, because that waits for the archive.
func (rec *recovery) destroyCenter(lag, outage time.Duration) {
	s := rec.sim
	r := &s.recovery
	if r.phase == recoveryDestroyed {
		return
	}
	for count := len(r.entries); count > 0 && r.entries[count-1].committedAt > s.now-lag &&
		!r.entries[count-1].isChange; count-- {
		r.entries = r.entries[:count-1]
		s.counts["restore/lost_entries"]++
	}
	s.tracef("fault: every center disk is destroyed for %s, and the archive lags by %s", outage, lag)
	r.phase = recoveryDestroyed
	s.scheduleAfter(outage, rec.restoreCenter)
	for _, c := range s.centers {
		c.crashFor(outage + 1)
		c.disk, c.images = memnode.NewDisk(), nil
	}
}

func (rec *recovery) restoreCenter() {
	s := rec.sim
	r, h, target := &s.recovery, &s.history, s.centers[len(s.centers)-1]
	records := r.snapshot.Clone()
	files := vfs.NewCrashableMem()
	segments := restore.Segments{Store: segment.NewStore(files, ""), Import: r.importSegment}
	replica := requireValue(restore.LoadReplica(
		service.Config{Deployment: s.deployment, Secrets: s.centerSecrets}, records, r.snapshotIndex, segments))
	requireNoError(replica.Replay(func(yield func(archive.Entry, error) bool) {
		for _, entry := range r.entries {
			if !yield(entry.Entry, nil) {
				return
			}
		}
	}, 0))
	issueHistory := func(findNext func(uint64) uint64) (uint64, error) {
		r.history = findNext(r.history)
		return r.history, nil
	}
	result := requireValue(replica.Finish(restore.Options{}, nil, issueHistory, target.getWallTime()))
	s.tracef("operator: restored %d outcomes, with %d held intervals", result.State.CountOutcomes(), result.Count)
	s.counts["restore/count"]++
	if len(result.Warnings) > 0 {
		s.failf(Finality, "the restore warns: %q", result.Warnings)
	}
	rec.observeRestore(ledger.AttachSegments(records, segments.Store), result.State)
	h.lastIndex += 1 << 10 // An entry that no node had applied may still be in a message.
	target.disk = memnode.Restore(records, s.random.Uint64()|1, h.lastIndex, s.listCenterNumbers())
	target.segments = centerSegments{disk: target.disk, files: files}
	r.phase = recoveryCopying
}

func (s *simulation) listCenterNumbers() (numbers []uint32) {
	for _, c := range s.centers {
		numbers = append(numbers, c.number)
	}
	return numbers
}

// observeRestore requires every counter to have risen, and marks the totals that the restored ledger lacks.
func (rec *recovery) observeRestore(reader consensus.Reader, state *ledger.State) {
	s := rec.sim
	h := &s.history
	for number, mesh := range h.state.Meshes() {
		if state.GetMesh(number).Fence <= mesh.Fence {
			s.failf(Finality, "the restore has not raised the fence %d of mesh %d", mesh.Fence, number)
		}
	}
	for number, group := range h.state.Groups() {
		if restored := state.GetGroup(number); restored.State.Revision <= group.State.Revision ||
			restored.RouteVersion <= group.RouteVersion || restored.ConfigVersion <= group.ConfigVersion {
			s.failf(Finality, "the restore has not raised every counter of neighborhood %d", number)
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(h.totals), func(a, b totalID) int {
		return cmp.Or(cmp.Compare(a.neighborhood, b.neighborhood), cmp.Compare(a.interval, b.interval))
	}) {
		t := h.totals[id]
		if t.record != nil {
			t.isLost = requireValue(ledger.ReadRecord(reader, id.neighborhood, id.interval)) == nil
		} else {
			t.isLost = !state.GetGroup(id.neighborhood).State.IsDecided(id.interval)
		}
		if t.isLost {
			s.tracef("the restored center lacks %s; settled: %t", id, t.record != nil)
			s.counts["restore/lost_totals"]++
		}
	}
	h.state = state
}

// observeLostTotal follows a log entry that may have decided t again. It reports whether the caller
// must treat t as a new total, because the previous center had only frozen it.
func (rec *recovery) observeLostTotal(reader consensus.Reader, t *total) (isNew bool) {
	s := rec.sim
	if t.record == nil {
		return true
	}
	record := requireValue(ledger.ReadRecord(reader, t.neighborhood, t.interval))
	if record == nil {
		return false
	}
	if record.Signature != t.record.Signature {
		s.failf(Finality, "%s: the restored center has the outcome %+v, expected %+v", t, record, t.record)
	}
	if record.SettledUnixMs == t.record.SettledUnixMs {
		s.counts["restore/imported"]++
	} else {
		s.counts["restore/published_again"]++
	}
	t.record, t.isLost = record, false
	return false
}

// isHeld reports whether id can be neither withheld nor expired, because of a restore.
func (rec *recovery) isHeld(id totalID) bool {
	s := rec.sim
	// A hold excuses a pending total, so the ledger's word counts only in a run with a restore.
	return s.RestoreCount > 0 && s.history.state.GetGroup(id.neighborhood).IsHeld(id.interval)
}

// isOutcomeUnrecoverable reports whether fog nodes have received the copy of an outcome
// that the archive lacks, and every one of them has lost its disk since.
func (rec *recovery) isOutcomeUnrecoverable(id totalID) (isReceived bool) {
	for _, f := range rec.sim.fogs {
		for _, stored := range f.copies.stored {
			if (totalID{stored.Neighborhood, stored.Interval}) != id {
				continue
			} else if f.keepsCopy(stored) {
				return false
			}
			isReceived = true
		}
	}
	return isReceived && !rec.requiresEveryTotal
}

func (f *fogNode) keepsCopy(stored storedCopy) bool {
	return !f.isDecommissioned && f.disk.damagedAt < stored.storedAt
}

// receiveCopies reports false for the late response of a center that a restore has superseded.
func (f *fogNode) receiveCopies(response *rpc.ExchangeResponse) bool {
	if response.History < f.copies.history {
		return false
	}
	f.copies.history = response.History
	if page := response.CopyPage; page != nil {
		f.copies.cursor = page.NextCursor
		for _, sealed := range page.Copies {
			f.copies.stored = append(f.copies.stored, storedCopy{sealed, f.sim.now})
		}
	}
	return true
}

// returnCopies repeats the return of the copies of f until a restored center has imported them.
func (rec *recovery) returnCopies(f *fogNode) {
	s := rec.sim
	s.scheduleAfter(time.Second, func() { rec.returnCopies(f) })
	history, c := f.copies.history, drawElement(s.random, s.centers...)
	if !f.isRunning || history == f.copies.returnedHistory {
		return
	}
	var copies []*rpc.OutcomeCopy
	for _, stored := range f.copies.stored {
		isSame := func(other *rpc.OutcomeCopy) bool { // Concurrent exchanges carry the same page.
			return other.Neighborhood == stored.Neighborhood && other.Interval == stored.Interval
		}
		if f.keepsCopy(stored) && !slices.ContainsFunc(copies, isSame) {
			copies = append(copies, stored.OutcomeCopy)
		}
	}
	confirm := func(_ any, err error) {
		if err == nil {
			s.sendMessage(&c.process, &f.process, func() { f.copies.returnedHistory = history })
		}
	}
	s.sendMessage(&f.process, &c.process, func() {
		if c.isReady() {
			c.raft.ReadBarrier(func(err error) {
				if err == nil {
					c.importCopies(copies, confirm)
				}
			})
			c.flushOutput()
		}
	})
}

func (c *centerNode) importCopies(copies []*rpc.OutcomeCopy, done func(any, error)) {
	isProposed := false
	propose := func(_ context.Context, command *ledgerpb.Command) (*ledger.Result, error) {
		isProposed = true
		_ = c.raft.Propose(c.service.Ledger().EncodeCommand(command, c.clock.Now()), func(applied any, err error) {
			if err == nil {
				_, err = ledger.UnwrapResult(applied)
			}
			done(nil, err)
		})
		return &ledger.Result{}, nil
	}
	result := requireValue(c.service.ImportCopies(context.Background(), propose, c.getReader(), copies))
	if len(result.Failures) > 0 {
		c.sim.failf(NoFailure, "%s refuses a copy: %v", c.name, result.Failures[0])
	} else if !isProposed {
		done(nil, nil)
	}
}
