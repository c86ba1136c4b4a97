package diagnosis

import (
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// migrateRecord returns a copy of record in which StaleOffsets has the slots of RepairedOffsets.
// The center has not checked those.
func migrateRecord(record *rpc.Diagnosis, slotCount int) *rpc.Diagnosis {
	record = proto.CloneOf(record)
	for _, repaired := range record.RepairedOffsets {
		if repaired.Slot < uint32(slotCount) {
			(*slotset.Set)(&record.StaleOffsets).Add(int(repaired.Slot))
		}
	}
	record.RepairedOffsets = nil
	return record
}

// BuildNextRecord returns the first record of the epoch after that of previous, or nil if there is
// no finding to carry over. findSlot returns a meter's slot in that epoch, or -1. previous may be nil.
func BuildNextRecord(previous *rpc.Diagnosis, epoch uint32, findSlot func(previousSlot int) int) *rpc.Diagnosis {
	if len(previous.ListSlots()) == 0 {
		return nil
	}
	convert := func(slots slotset.Set) (converted slotset.Set) {
		for slot := range slots.All() {
			if slot = findSlot(slot); slot >= 0 {
				converted.Add(slot)
			}
		}
		return converted
	}
	return &rpc.Diagnosis{
		Epoch: epoch, Suspects: convert(previous.Suspects), Failed: convert(previous.Failed),
		Malformed: convert(previous.Malformed), Unresponsive: convert(previous.Unresponsive),
		Probation: convert(previous.Probation), ProbationIntervals: previous.ProbationIntervals,
		FailureInterval: previous.FailureInterval, FailureMeterCount: previous.FailureMeterCount,
		Unproven: convert(previous.Unproven),
	}
}

// recordFailure tells the next leader which suspects may have caused the newest unexplained failure.
func (s *Session) recordFailure() {
	r := s.record
	r.FailureInterval, r.FailureMeterCount, r.Unproven = 0, 0, nil
	for interval, f := range s.failures {
		if interval > r.FailureInterval && f.isUnexplained() && f.unresolved.Intersects(r.Suspects) {
			r.FailureInterval, r.FailureMeterCount = interval, uint32(f.meterCount)
			r.Unproven = f.included.Subtract(s.verdicts[interval].passed)
		}
	}
}

// restoreFailure is the inverse of recordFailure.
func (s *Session) restoreFailure() {
	r := s.record
	if suspects := slotset.Set(r.Unproven).Intersect(r.Suspects); len(suspects) > 0 {
		s.failures[r.FailureInterval] = &failure{
			included: r.Unproven, meterCount: int(r.FailureMeterCount), suspected: suspects, unresolved: suspects,
		}
	}
}
