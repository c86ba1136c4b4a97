package ledger

// A restored ledger lacks what the previous center committed between the backup and its
// stop. That stop precedes the first command of this center, whatever the operator states.
// Invariants:
//   - Every interval that the previous center could have settled is held. See holds.go.
//   - Every counter and fence exceeds any value that the previous center issued.
//   - No mesh has a leader.
//   - No token of the backup is valid, because any may have been revoked since, unless the operator knows better.

import (
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

const (
	// historyShift converts a history to its 32-bit route version, and a Unix time in seconds to a history.
	historyShift = 20
	// generationCount is the modulus under which meters see a route version.
	generationCount = 256
	// historyStep is the least distance from the highest known counter to the next history. It leaves room for
	// keepGenerations, and for 64 route versions that the source of a restore lacks.
	historyStep = (generationCount + 64) << historyShift
	// maxHistorySeconds, in 2097, keeps a wrong clock from using up the route versions.
	maxHistorySeconds = 1<<32 - 1<<28
	// MaxHistory bounds the argument of FindNextHistory that an operator states.
	MaxHistory uint64 = (maxHistorySeconds + 1<<27) << historyShift
)

// RestorePhase is the state of a center with respect to its latest restore.
type RestorePhase string

// The phases, in their order. A center that was never restored is in PhaseServing.
const (
	// PhaseRestored lasts until the first command, which extends the holds to its own time.
	PhaseRestored RestorePhase = "restored"
	// PhaseImporting lasts until Metadata.ImportDeadlineUnixMs. Fog nodes return their copies, and no
	// interval below Metadata.StoppedBefore is frozen. Later intervals are published as usual.
	PhaseImporting RestorePhase = "importing"
	// PhaseServing publishes held intervals too, and still imports a copy that arrives.
	PhaseServing RestorePhase = "serving"
)

// GetRestorePhase returns the phase at the time now.
func (s *State) GetRestorePhase(now time.Time) RestorePhase {
	switch {
	case s.Metadata.IsRestorePending:
		return PhaseRestored
	case now.UnixMilli() < s.Metadata.ImportDeadlineUnixMs:
		return PhaseImporting
	}
	return PhaseServing
}

// resyncTotalCount is the number of totals by which the meters have seen the route version of a restore.
const resyncTotalCount = 2

// GetRestoreUnixMs returns the history as a time, which is at least that of the latest restore, or 0.
func (s *State) GetRestoreUnixMs() int64 { return 1000 * int64(s.Metadata.History>>historyShift) }

// FindNextHistory returns the history of a restore of s. It exceeds previous and every counter of s, whatever
// now is. now only orders restores that cannot know of each other, such as two of one backup file.
func (s *State) FindNextHistory(previous uint64, now time.Time) uint64 {
	highest := max(previous, s.Metadata.History, s.Metadata.NodeCounter)
	for _, mesh := range s.Meshes() {
		highest = max(highest, mesh.Fence)
	}
	for _, group := range s.Groups() {
		highest = max(highest, group.State.Revision, group.ConfigVersion, uint64(group.RouteVersion)<<historyShift)
	}
	return addClock(highest+historyStep, time.UnixMilli(min(max(now.UnixMilli(), 0), 1000*maxHistorySeconds)))
}

// addClock raises history to the time now. The milliseconds also separate two restores of a history from the future.
func addClock(history uint64, now time.Time) uint64 {
	return max(history, uint64(now.Unix())<<historyShift) + uint64(now.UnixMilli())%(1<<(historyShift-1))
}

// Restoration holds the parameters of Restore.
type Restoration struct {
	// History is from FindNextHistory.
	History uint64
	// The previous center committed nothing after Stopped, as far as is known.
	Stopped, Now time.Time
	// LaterChanges are those that the previous center accepted after the restored state, in order. Restore
	// takes their rosters and their new definitions, because meters never return to an earlier roster.
	LaterChanges []*rpc.ApplyRequest
	// LaterStates has the last state of each center that has accepted LaterChanges, if they are known.
	LaterStates []*State
	// AwaitsChanges means that calls of AddRestoredChange follow, and then one of ExpireRestored.
	AwaitsChanges bool
	// HasEveryChange means that the state has the rosters and routes that the meters hold.
	HasEveryChange bool
	// HasArchive is false if the archive may be lost, so that changes must not wait for it until it reports.
	HasArchive  bool
	KeepsTokens bool
	// RemovedOperators are removed besides those of the restored state and of LaterStates.
	RemovedOperators []uint32
	// IsDrill is as in rpc.Recovery.
	IsDrill bool
}

// Restore turns the state in tx into the initial state of a new center, in PhaseRestored.
// Result.Count is the number of intervals held.
func (l *Ledger) Restore(tx keyvalue.Transaction, restoration Restoration) (*Result, error) {
	if err := l.Reload(tx); err != nil {
		return nil, err
	}
	return l.runUpdate(tx, func(u *update) error {
		version := u.GetVersion()
		for _, later := range restoration.LaterStates { // A finalization cannot be undone.
			version = max(version, later.GetVersion())
		}
		if err := (migration{u}).convertRecords(uint32(version)); err != nil {
			return err
		}
		u.now = restoration.Now
		return u.finishRestore(restoration)
	})
}

// AddRestoredChange follows Restore, and takes change as an element of Restoration.LaterChanges.
func (l *Ledger) AddRestoredChange(tx keyvalue.Transaction, change *rpc.ApplyRequest, now time.Time) (*Result, error) {
	return l.runUpdate(tx, func(u *update) error {
		u.now = now
		return u.restoreChange(change, nil)
	})
}

// ExpireRestored follows the last AddRestoredChange. Result.Count is the number of intervals held.
func (l *Ledger) ExpireRestored(tx keyvalue.Transaction) (*Result, error) {
	defer l.Committed(0)
	return l.runUpdate(tx, func(u *update) error {
		u.holdStoppedIntervals()
		return nil
	})
}

// raiseRestoredVersion finalizes a restored ledger, once its input shows that the previous center had version.
func (u *update) raiseRestoredVersion(version clusterversion.Version) error {
	if u.HasVersion(version) {
		return nil
	}
	err := migration{u}.convertRecords(uint32(version))
	u.holdIntervals(u.Metadata.StoppedBefore)
	return err
}

// ImportRestored is the command ImportOutcomes for a ledger that stays in PhaseRestored.
func (l *Ledger) ImportRestored(tx keyvalue.Transaction, request *ledgerpb.ImportOutcomes) (*Result, error) {
	return l.runUpdate(tx, func(u *update) error { return u.importOutcomes(request) })
}

// RevertSites follows ImportRestored, which has continued the site of each neighborhood's last imported outcome.
// It gives the intervals after the stop the sites that they have in previous, whatever copies follow.
func (l *Ledger) RevertSites(tx keyvalue.Transaction, previous *State) error {
	_, err := l.runUpdate(tx, func(u *update) error {
		u.Metadata.HasUndoneChanges = u.HasVersion(clusterversion.V6)
		interval := max(u.Metadata.StoppedBefore, u.Metadata.LatestInterval+1)
		for number, group := range u.clone().Groups() {
			expected := *site.BuildHistory(previous.ListSiteChanges(previous.GetGroup(number))).FindSite(interval)
			actual := *site.BuildHistory(u.ListSiteChanges(group)).FindSite(interval)
			if actual.FirstInterval = expected.FirstInterval; actual != expected {
				group = group.clone()
				u.insertSiteChange(group, subtractSite(group, interval, expected, actual))
				u.storeGroup(group)
			}
		}
		return nil
	})
	return err
}

func (u *update) finishRestore(restoration Restoration) error {
	heldBefore := u.findHeldBefore(restoration.Stopped)
	switch text := restoration.Stopped.UTC().Format(time.RFC3339); {
	case restoration.Stopped.After(u.now):
		return Rejectf("the stop time %s is in the future", text)
	case heldBefore <= u.Metadata.LatestInterval:
		return Rejectf("the stop time %s is before the backup's latest outcome", text)
	}
	previous := u.clone()
	if u.raiseHistory(restoration.History); restoration.HasEveryChange {
		u.keepGenerations(previous)
	}
	u.Metadata.IsRestorePending, u.Metadata.StoppedBefore = true, heldBefore
	u.Metadata.HasUndoneChanges = u.Metadata.HasUndoneChanges && restoration.HasEveryChange
	u.holdIntervals(heldBefore) // A reset in a later change would withhold the frozen totals.
	if err := u.restoreLaterChanges(restoration); err != nil {
		return err
	}
	if !restoration.AwaitsChanges {
		u.holdStoppedIntervals()
	}
	segmentUpdate{u}.withdrawProposal() // The nodes that have confirmed it are gone.
	u.removeOperators(restoration.RemovedOperators)
	for _, later := range restoration.LaterStates {
		u.removeOperators(later.Metadata.RemovedOperators)
	}
	if !restoration.KeepsTokens {
		u.result.RevokedTokens, u.Tokens = u.Tokens, nil
		u.deleteKey(tokensKey)
	}
	if err := u.changeRecovery(&rpc.ApplyRequest{HasArchive: &restoration.HasArchive}); err != nil {
		return err
	}
	if restoration.IsDrill { // Only this release starts a drill, so every cluster version permits the record.
		u.Metadata.Recovery = &rpc.Recovery{IsDrill: true}
	} else if u.Metadata.Recovery.GetIsDrill() {
		u.Metadata.Recovery.IsDrill = false
	}
	return nil
}

// holdStoppedIntervals holds the intervals before the stop, and abandons those that no meter keeps. It follows the last
// restored roster, which may take effect in one of those.
func (u *update) holdStoppedIntervals() {
	heldBefore := u.Metadata.StoppedBefore
	u.holdIntervals(heldBefore)
	u.result.Count = 0
	for _, group := range u.clone().Groups() {
		u.result.Count += int(group.CountUnsettled(heldBefore))
		group = group.clone()
		u.abandonBefore(group, heldBefore-min(heldBefore, u.CountRetainedIntervals(u.timing)))
		u.storeGroup(group)
	}
}

// findHeldBefore returns the first interval that a center which stopped at stopped cannot have settled.
func (u *update) findHeldBefore(stopped time.Time) uint32 {
	// One tolerance is that of hasElapsed, the other is for the center's own clocks.
	return u.timing.IntervalAt(stopped.Add(2 * u.timing.SkewTolerance()))
}

// activateRestore enters PhaseImporting, before the first command after a restore. The time of that command,
// unlike the arguments of the restore, is from a majority of the clocks.
func (u *update) activateRestore() {
	deadlineUnixMs := u.now.Add(time.Duration(u.countIntervals(u.timing, importDelay)) * u.timing.Interval).UnixMilli()
	if u.GetRestorePhase(u.now) != PhaseRestored {
		// If those clocks were far ahead, the phase would otherwise last until their time.
		if u.HasVersion(clusterversion.V5) &&
			u.Metadata.ImportDeadlineUnixMs > deadlineUnixMs+u.timing.Interval.Milliseconds() {
			u.Metadata.ImportDeadlineUnixMs = deadlineUnixMs
		}
		return
	}
	u.Metadata.IsRestorePending, u.Metadata.ImportDeadlineUnixMs = false, deadlineUnixMs
	if !u.HasVersion(clusterversion.V5) {
		u.raiseHistory(addClock(u.Metadata.History, u.now))
	}
	u.holdIntervals(u.findHeldBefore(u.now))
}

// raiseHistory moves every counter above history, and ends every leadership.
func (u *update) raiseHistory(history uint64) {
	u.Metadata.History = history
	u.Metadata.NodeCounter = max(u.Metadata.NodeCounter, history)
	for _, record := range u.clone().FogNodes() {
		record = proto.CloneOf(record)
		// No process has this incarnation, so every node learns that its own is stale.
		record.Incarnation = u.issueNodeCounter()
		record.AssignmentVersion, record.RegistrationNonce = u.issueNodeCounter(), 0
		u.storeFogNode(record)
	}
	for _, mesh := range u.clone().Meshes() {
		u.storeMesh(&ledgerpb.Mesh{
			Definition: mesh.Definition, Fence: max(mesh.Fence+1, history),
			KeyGeneration: mesh.KeyGeneration, KeyHolders: mesh.KeyHolders,
		})
	}
	for _, group := range u.clone().Groups() {
		group = group.clone()
		raiseCounters(group, history)
		group.ResyncCountdown = resyncTotalCount
		u.storeGroup(group)
	}
}

// keepGenerations lowers each route version to one with the same generation as in previous. A meter that sees
// a distant generation reports nothing until it has synced, and a whole mesh that does so misses its deadline.
func (u *update) keepGenerations(previous *State) {
	for number, group := range u.clone().Groups() {
		group = group.clone()
		group.RouteVersion -= (group.RouteVersion - previous.GetGroup(number).RouteVersion) % generationCount
		u.storeGroup(group)
	}
}

// advanceResync follows each published total. Meters see the route version modulo 256, so that of
// a restore may equal the one that they hold. They then sync, and upload their keys, at the second rise.
func (g *Group) advanceResync(interval uint32) {
	if g.ResyncCountdown == 0 || interval < g.HeldBefore {
		return
	}
	if g.ResyncCountdown--; g.ResyncCountdown == 0 {
		g.RouteVersion++
		g.ConfigVersion++
	}
}

// raiseCounters moves the counters of group above those of the previous center.
func raiseCounters(group *Group, history uint64) {
	group.State.Revision = max(group.State.Revision, history)
	group.ConfigVersion = max(group.ConfigVersion, history)
	group.RouteVersion = max(group.RouteVersion, uint32(history>>historyShift))
}
