package enrollment

// The center learns of a change only when it is applied. Until then the planner keeps a copy of
// its proposal, so that it can check each later one against it.

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/filelock"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

const (
	queueFileSuffix = ".proposal"
	// proposalIDLength is the number of hexadecimal digits of a proposal's digest that identify it.
	proposalIDLength = 12
)

// Queue is a directory of the proposals that are not applied yet. Close releases its lock.
type Queue struct {
	io.Closer
	path string
	// IDs and Proposals have the same indexes, oldest first. A proposal lacks its applied rosters.
	IDs       []string
	Proposals []*enrollmentpb.RosterProposal
}

// OpenQueue reads the directory at path, which it creates if necessary. It deletes what is
// applied in rosters, the center's current and scheduled ones.
func OpenQueue(path string, rosters []*roster.Roster) (*Queue, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	lock, err := filelock.LockDirectory(path)
	if err != nil {
		return nil, err
	}
	q := &Queue{Closer: lock, path: path}
	if err := q.readProposals(rosters); err != nil {
		return nil, errors.Join(err, q.Close())
	}
	return q, nil
}

func (q *Queue) readProposals(rosters []*roster.Roster) error {
	entries, err := os.ReadDir(q.path)
	if err != nil {
		return err
	}
	schedules, proposalByID := map[string]roster.Schedule{}, map[string]*enrollmentpb.RosterProposal{}
	for _, r := range rosters {
		schedules[r.NeighborhoodID] = append(schedules[r.NeighborhoodID], r)
	}
	for _, entry := range entries {
		id, isProposal := strings.CutSuffix(entry.Name(), queueFileSuffix)
		if !isProposal {
			continue
		}
		proposal, err := q.readOutstanding(id, schedules)
		if err != nil {
			return err
		}
		if len(proposal.Rosters) > 0 {
			q.IDs, proposalByID[id] = append(q.IDs, id), proposal
		}
	}
	slices.SortStableFunc(q.IDs, func(a, b string) int {
		return cmp.Compare(proposalByID[a].PlannedInterval, proposalByID[b].PlannedInterval)
	})
	for _, id := range q.IDs {
		q.Proposals = append(q.Proposals, proposalByID[id])
	}
	return nil
}

// readOutstanding also removes the applied rosters from the file, because a later change may undo their effect.
func (q *Queue) readOutstanding(id string, schedules map[string]roster.Schedule) (*enrollmentpb.RosterProposal, error) {
	proposal := &enrollmentpb.RosterProposal{}
	_, err := enrollmentpb.ReadFile(q.getPath(id), proposal)
	if err != nil {
		return nil, err
	}
	storedCount := len(proposal.Rosters)
	isStaying := findMetersOfSpentSplits(proposal, schedules)
	proposal.Rosters = slices.DeleteFunc(proposal.Rosters, func(proposed *enrollmentpb.ProposedRoster) bool {
		return isApplied(proposal, proposed, schedules[proposed.NeighborhoodId]) ||
			slices.ContainsFunc(proposed.ListChanges(), func(step *enrollmentpb.MeterChange) bool {
				return isStaying[step.JoiningId] || isStaying[step.LeavingId]
			})
	})
	if len(proposal.Rosters) == 0 {
		err = os.Remove(q.getPath(id))
	} else if len(proposal.Rosters) < storedCount {
		_, err = enrollmentpb.WriteFile(q.getPath(id), proposal)
	}
	return proposal, err
}

// findMetersOfSpentSplits returns the IDs of the meters that proposal moves into a neighborhood that it can no longer
// create, because later epochs of their sources have spent too many of their keys. A cancellation is such an epoch.
func findMetersOfSpentSplits(
	proposal *enrollmentpb.RosterProposal, schedules map[string]roster.Schedule,
) map[string]bool {
	epochByNumber, isStaying := map[uint32]uint16{}, map[string]bool{}
	for _, schedule := range schedules {
		epochByNumber[schedule.GetLatest().Neighborhood] = schedule.GetLatest().Epoch
	}
	for _, proposed := range proposal.Rosters {
		if len(schedules[proposed.NeighborhoodId]) > 0 {
			continue
		}
		unspentCount := len(proposed.MeterIds)
		for _, encoded := range proposed.EpochKeys {
			if key, err := identity.ParseEpochKey(encoded); err == nil && key.Epoch <= epochByNumber[key.Neighborhood] {
				unspentCount--
			}
		}
		for _, id := range proposed.MeterIds {
			isStaying[id] = unspentCount < roster.CountRequiredKeys(len(proposed.MeterIds))
		}
	}
	return isStaying
}

// isApplied reports whether schedule is newer than proposed, and has its joins, removals and epoch.
func isApplied(
	proposal *enrollmentpb.RosterProposal, proposed *enrollmentpb.ProposedRoster, schedule roster.Schedule,
) bool {
	latest := schedule.GetLatest()
	if latest == nil || uint32(latest.Version) <= proposed.BaseVersion {
		return false
	}
	// A postponed rotation cannot be told from another one, so it stays until a later epoch has begun.
	first, _ := proposal.GetPeriod(proposed)
	if proposed.Rotate && !latest.IsClosing() && schedule[0].FirstInterval <= proposal.PlannedInterval &&
		!slices.ContainsFunc(schedule, func(r *roster.Roster) bool { return r.FirstInterval == first }) {
		return false
	}
	keyByID := map[string]string{}
	for _, member := range latest.ListRemainingMembers() {
		keyByID[member.ID] = string(member.Key[:])
	}
	proposedKeys := roster.ParseKeys(proposed.MeterKeys)
	isMissing := func(step *enrollmentpb.MeterChange) bool {
		if index := slices.Index(proposed.MeterIds, step.JoiningId); index >= 0 {
			return keyByID[step.JoiningId] != string(proposedKeys[index][:])
		}
		return keyByID[step.LeavingId] != ""
	}
	return latest.IsClosing() || !slices.ContainsFunc(proposed.ListChanges(), isMissing)
}

func (q *Queue) getPath(id string) string { return filepath.Join(q.path, id+queueFileSuffix) }

// AddProposal records the proposal whose file has digest.
func (q *Queue) AddProposal(proposal *enrollmentpb.RosterProposal, digest enrollmentpb.Digest) error {
	_, err := enrollmentpb.WriteFile(q.getPath(fmt.Sprintf("%x", digest)[:proposalIDLength]), proposal)
	return err
}

// CheckNameUnused fails if an outstanding proposal creates a neighborhood with name. The center never
// releases a name, so after a rename to it, it would refuse that proposal's file.
func (q *Queue) CheckNameUnused(name string) error {
	for index, proposal := range q.Proposals {
		for _, proposed := range proposal.Rosters {
			if proposed.BaseVersion == 0 && proposed.NeighborhoodId == name {
				return fmt.Errorf("the outstanding proposal %s creates a neighborhood %q; choose another name",
					q.IDs[index], name)
			}
		}
	}
	return nil
}

// WithdrawProposal forgets the proposal whose ID is digestPrefix, or starts it.
func (q *Queue) WithdrawProposal(digestPrefix string) error {
	id := digestPrefix[:min(len(digestPrefix), proposalIDLength)]
	if !slices.Contains(q.IDs, id) {
		return fmt.Errorf("no outstanding proposal has the ID %q; see fogsum roster queue", id)
	}
	if err := os.Remove(q.getPath(id)); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(q.path)
}
