package enrollment

// The center learns of an operation only when its file is applied. Until then the planner keeps it, and adds it to
// each proposal. It never learns whether one was signed, and need not: an operation states a result.

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/filelock"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

const (
	// QueueName is the default directory of the queue, beside the operator's configuration file.
	QueueName           = "queue"
	waitingFileName     = "waiting"
	phaseNamingFileName = "phase-naming"
)

// Queue has the waiting operations of each neighborhood that has any. Its methods leave it unchanged.
type Queue []*enrollmentpb.WaitingChange

// LockQueue creates directory if necessary, and locks it for ReadQueue and WriteFile. A reader alone needs no lock.
func LockQueue(directory string) (*filelock.Lock, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	return filelock.LockDirectory(directory)
}

// ReadQueue reads the queue in directory, which is empty if that does not exist.
func ReadQueue(directory string) (Queue, error) {
	stored := &enrollmentpb.WaitingChanges{}
	_, err := enrollmentpb.ReadFile(filepath.Join(directory, waitingFileName), stored)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return stored.Changes, nil
}

// WriteFile stores q in directory.
func (q Queue) WriteFile(directory string) error {
	_, err := enrollmentpb.WriteFile(filepath.Join(directory, waitingFileName),
		&enrollmentpb.WaitingChanges{Changes: q})
	return err
}

// ReadPhaseNaming reads the naming in the queue's directory, which is "" if none is stored.
func ReadPhaseNaming(directory string) (inventory.PhaseNaming, error) {
	text, err := os.ReadFile(filepath.Join(directory, phaseNamingFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return inventory.PhaseNaming(bytes.ToUpper(bytes.TrimSpace(text))), err
}

// StorePhaseNaming stores p.PhaseNaming, unless that is "", in the queue's directory, which it creates if necessary.
func (p *Plan) StorePhaseNaming(directory string) error {
	if p.PhaseNaming == "" {
		return nil
	} else if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(directory, phaseNamingFileName), []byte(p.PhaseNaming+"\n"), 0o644)
}

// RemoveApplied returns q without what rosters, the center's current and scheduled ones, have. An operation that
// undoes an unapplied one has no effect on them, so it waits until its neighborhood gets a roster signed after it.
func (q Queue) RemoveApplied(rosters []*roster.Roster) (remaining Queue) {
	schedules := indexSchedules(rosters)
	for _, waiting := range q {
		waiting = proto.CloneOf(waiting)
		operations := waiting.Operations
		schedule := schedules[operations.NeighborhoodId]
		latest := schedule.GetLatest()
		if digest := latest.ComputeDigest(); latest != nil && !slices.Equal(digest, operations.BaseDigest) {
			removeApplied(waiting, schedule)
			operations.BaseDigest = digest
		}
		if operations.HasOperations() {
			remaining = append(remaining, waiting)
		}
	}
	return remaining
}

// refreshQueue returns the queue without what the center has applied. It reads only the rosters that have changed.
func (f *Fleet) refreshQueue() (remaining Queue, err error) {
	var changedIDs []string
	schedules, refreshed := indexSchedules(f.Rosters), map[string]Queue{}
	for _, waiting := range f.Queue {
		id := waiting.Operations.NeighborhoodId
		refreshed[id] = Queue{waiting}.RemoveApplied(nil)
		if latest := schedules[id].GetLatest(); latest != nil &&
			!slices.Equal(latest.ComputeDigest(), waiting.Operations.BaseDigest) {
			changedIDs = append(changedIDs, id)
		}
	}
	err = f.scanRosters(changedIDs, rpc.RosterSelection_ROSTER_SELECTION_ALL, func(schedule roster.Schedule) {
		id := schedule.GetLatest().NeighborhoodID
		refreshed[id] = refreshed[id].RemoveApplied(schedule)
	})
	for _, waiting := range f.Queue {
		remaining = append(remaining, refreshed[waiting.Operations.NeighborhoodId]...)
	}
	return remaining, err
}

func removeApplied(waiting *enrollmentpb.WaitingChange, schedule roster.Schedule) {
	latest := schedule.GetLatest()
	operations, members := waiting.Operations, roster.IndexByID(latest.ListRemainingMembers())
	if latest.IssuedInterval >= waiting.UndoInterval {
		operations.Joining = slices.DeleteFunc(operations.Joining, func(meter *enrollmentpb.ProposedMeter) bool {
			member := members[meter.Id]
			return slices.Equal(member.Key[:], meter.Key)
		})
		operations.LeavingIds = slices.DeleteFunc(operations.LeavingIds,
			func(id string) bool { return members[id].ID == "" })
	}
	if operation, err := operations.ParseOperation(); err == nil && operations.Labels != nil &&
		latest.IssuedInterval >= waiting.UndoInterval {
		labels, remaining := operations.ApplyLabels(latest), operation.ApplyToMembers(latest.ListRemainingMembers())
		// If the rule groups has ended the subtotals, the labels of a few meters cannot restore them.
		isPartial := labels.Kind != latest.Partition.Kind && labels.CheckSizes(remaining, nil) != nil
		if operations.Labels = nil; len(remaining) > 0 && !isPartial {
			operations.Labels = enrollmentpb.DiffLabels(labels, latest, remaining)
		}
	}
	if id, limits := operations.ApplySettings(latest); latest.IsClosing() || hasRotated(waiting, schedule) &&
		id == latest.Scheme && limits == latest.Limits && operations.ApplyReactive(latest) == latest.HasReactive {
		operations.Rotate, operations.Scheme, operations.Reactive = false, nil, nil
		operations.MinIncluded, operations.MaxMissingPermille = nil, nil
	}
}

// hasRotated reports whether an epoch of schedule is the rotation of waiting. The queue may not have been written since
// it was applied, so renewals may have followed it, and the center may have dropped it.
func hasRotated(waiting *enrollmentpb.WaitingChange, schedule roster.Schedule) bool {
	return slices.ContainsFunc(schedule, func(r *roster.Roster) bool {
		// A renewal that is scheduled beyond any notice is no rotation, until it has replaced all earlier epochs.
		isScheduled := r != schedule[0] && enrollmentpb.IsScheduled(r)
		return uint32(r.Epoch) > waiting.BaseEpoch && !isScheduled && uint32(r.Center.Serial) >= waiting.CenterSerial
	})
}

// findLinked returns ids, and the ID of each neighborhood that a chain of waiting moves connects with one of them.
func (q Queue) findLinked(ids ...string) map[string]bool {
	isFound := map[string]bool{}
	for _, id := range ids {
		isFound[id] = true
	}
	for _, group := range groupByMeter(len(q), func(index int) []string {
		meterIDs := slices.Clone(q[index].Operations.LeavingIds)
		for _, meter := range q[index].Operations.Joining {
			meterIDs = append(meterIDs, meter.Id)
		}
		return meterIDs
	}) {
		if slices.ContainsFunc(group, func(index int) bool { return isFound[q[index].Operations.NeighborhoodId] }) {
			for _, index := range group {
				isFound[q[index].Operations.NeighborhoodId] = true
			}
		}
	}
	return isFound
}

// groupByMeter is enrollmentpb.GroupLinked for the neighborhoods that join or lose one meter.
func groupByMeter(count int, listMeterIDs func(index int) []string) [][]int {
	var links [][2]int
	indexByMeter := map[string]int{}
	for index := range count {
		for _, id := range listMeterIDs(index) {
			if other, isShared := indexByMeter[id]; isShared {
				links = append(links, [2]int{index, other})
			}
			indexByMeter[id] = index
		}
	}
	return enrollmentpb.GroupLinked(count, links)
}

func (q Queue) findChange(id string) *enrollmentpb.WaitingChange {
	for _, waiting := range q {
		if waiting.Operations.NeighborhoodId == id {
			return waiting
		}
	}
	return nil
}

// CheckNameUnused fails if q creates a neighborhood with name. The center never releases a name, so after a rename to
// it, it would refuse that neighborhood's file.
func (q Queue) CheckNameUnused(name string) error {
	if waiting := q.findChange(name); waiting != nil && len(waiting.Operations.BaseDigest) == 0 {
		return fmt.Errorf("a waiting change creates a neighborhood %q; choose another name", name)
	}
	return nil
}

// Withdraw returns q without the operations of the neighborhoods with ids, and of the other sides of their moves.
func (q Queue) Withdraw(ids []string) (Queue, error) {
	for _, id := range ids {
		if q.findChange(id) == nil {
			return nil, fmt.Errorf("neighborhood %q has no waiting change; see fogsum roster queue", id)
		}
	}
	isWithdrawn := q.findLinked(ids...)
	return slices.DeleteFunc(slices.Clone(q), func(waiting *enrollmentpb.WaitingChange) bool {
		return isWithdrawn[waiting.Operations.NeighborhoodId]
	}), nil
}

func indexSchedules(rosters []*roster.Roster) map[string]roster.Schedule {
	schedules := map[string]roster.Schedule{}
	for _, r := range rosters {
		schedules[r.NeighborhoodID] = append(schedules[r.NeighborhoodID], r)
	}
	return schedules
}
