// Package restore turns a backup or an archive into the first node of a new center. It is the only caller of
// ledger.Restore. A restore passes through these steps, and a failure in any of them leaves no usable node:
//
//	load     The snapshot becomes the state machine.
//	replay   The archived entries that follow it are applied, up to Options.UntilIndex.
//	restore  The ledger gets a new history, and holds every interval that the previous center may have settled.
//	salvage  The later rosters, outcomes and audit records are added, which cannot be undone: with Options.UntilIndex
//	         those of the rest of the archive, and the rosters of Options.SignedFiles. Then come
//	         the records of any segment that the restored ledger does not list.
//
// The ledger is then in ledger.PhaseRestored, and the running center takes it through the other phases.
package restore

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/archive"
	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// Options holds the operator's choices. The zero value suits an archive.
type Options struct {
	// Stopped is a time after which the previous center had no quorum. The default is that of the last entry.
	Stopped time.Time
	// UntilIndex is the last entry to replay, or 0 for all.
	UntilIndex uint64
	// UntilGeneration is that of UntilIndex, or 0 if only one generation has such an entry.
	UntilGeneration int
	// AfterHistory is a history that the new one must exceed, for a source that does not know of that restore.
	AfterHistory uint64
	KeepsTokens  bool
	// RemovedOperators are the numbers of operators whose removal the source may lack.
	RemovedOperators []uint32
	// IsDrill makes a center that serves no fog node and no archive, and leaves the source unchanged.
	IsDrill bool
	// Previous is the configuration of a node of the previous center. Unless it is nil or this is a drill, the
	// restore and the first start fail while that center is in service.
	Previous *config.Center
	// SignedFiles are those that were applied after the source's last entry, in order.
	SignedFiles []SignedFile
	// SegmentParents are further directories whose segments/ may have outcomes that the source lacks.
	SegmentParents []string
	// User, such as "root@host", and sourcePath are for the audit log.
	User       string
	sourcePath string
}

// SignedFile is a file of signed rosters.
type SignedFile struct {
	Path string
	// BuildChange returns what the ledger of center lacks of the file.
	BuildChange func(center *service.Service) (*rpc.ApplyRequest, error)
}

// Result describes a restored center.
type Result struct {
	// Result.Count is the number of intervals held.
	*ledger.Result
	// LastIndex is that of the last entry applied. LastTime is zero if none was replayed.
	LastIndex uint64
	LastTime  time.Time
	// SalvagedCount is the number of outcomes from after Options.UntilIndex, and from unlisted segments.
	SalvagedCount int
	// Warnings describes the damage that the restore has worked around.
	Warnings []string
}

// Replica is a ledger that follows an archived log. It does no I/O other than through its transaction and Segments.
type Replica struct {
	service *service.Service
	tx      segmentedTransaction
	// lastIndex is that of the last entry applied, and lastTime the time of the last accepted command.
	lastIndex uint64
	lastTime  time.Time
	// Changes has the additions of each accepted change of an operator, if KeepsChanges is set.
	Changes      []*rpc.ApplyRequest
	KeepsChanges bool
	// earlier has the last states of the generations before this one, which it may not continue.
	earlier []*Replica
}

func (r *Replica) getState() *ledger.State { return r.service.Ledger().GetState() }

// LoadReplica returns the ledger of the snapshot in tx, which includes the entries up to index.
func LoadReplica(config service.Config, tx keyvalue.Transaction, index uint64, segments Segments) (*Replica, error) {
	r := &Replica{service: service.New(config), tx: segmentedTransaction{tx, segments}, lastIndex: index}
	return r, r.service.Ledger().Reload(tx)
}

// Replay applies entries, which follow the last one applied, up to untilIndex unless that is 0.
func (r *Replica) Replay(entries iter.Seq2[archive.Entry, error], untilIndex uint64) error {
	defer func() { r.service.Ledger().Committed(r.lastIndex) }()
	if untilIndex != 0 && r.lastIndex == untilIndex {
		return nil
	}
	for entry, err := range entries {
		if err == nil && len(entry.Command) > 0 {
			err = r.applyCommand(entry)
		}
		if err != nil {
			return fmt.Errorf("%w; --until %d restores the state before that", err, r.lastIndex)
		}
		if r.lastIndex = entry.Index; r.lastIndex == untilIndex {
			return nil
		}
	}
	if untilIndex > r.lastIndex {
		return fmt.Errorf("--until is %d, and the archive ends at entry %d", untilIndex, r.lastIndex)
	}
	return nil
}

func (r *Replica) applyCommand(entry archive.Entry) error {
	command := parseCommand(entry)
	if command.GetSegment().GetCommit() != nil {
		if err := r.buildProposedSegment(); err != nil {
			return err
		}
	}
	applied, err := r.service.Ledger().Apply(r.tx.Transaction, entry.Index, entry.Command)
	if err != nil {
		return err
	}
	result := applied.(*ledger.Result)
	if result.Rejection != nil {
		return nil
	}
	r.lastTime = time.UnixMilli(command.GetNowUnixMs())
	if result.Additions != nil && r.KeepsChanges {
		r.Changes = append(r.Changes, result.Additions)
	}
	return nil
}

// parseCommand returns nil if entry has no valid command.
func parseCommand(entry archive.Entry) *ledgerpb.Command {
	command := &ledgerpb.Command{}
	if len(entry.Command) == 0 || proto.Unmarshal(entry.Command[1:], command) != nil {
		return nil
	}
	return command
}

// findStopTime returns the time of the last command, within the interval after the latest outcome. The clocks of
// the previous center may have been far ahead, and a restore abandons the intervals that expired before its stop.
func (r *Replica) findStopTime() time.Time {
	timing := r.service.Signer().Deployment.Timing
	closeTime := timing.CloseTime(r.getState().Metadata.LatestInterval)
	return closeTime.Add(min(max(r.lastTime.Sub(closeTime), 0), timing.Interval))
}

// HistoryIssuer is the restore counter of an archive. See archive.Catalog.IssueHistory.
type HistoryIssuer func(findNext func(previous uint64) uint64) (uint64, error)

// Finish executes the steps restore and salvage. later is nil, or the latest state of the archive, with
// the Changes since r.
// issueHistory is nil if the source is a backup file.
func (r *Replica) Finish(options Options, later *Replica, issueHistory HistoryIssuer, now time.Time) (*Result, error) {
	latest := cmp.Or(later, r)
	restoration := ledger.Restoration{
		Stopped: options.Stopped, Now: now, LaterChanges: latest.Changes, KeepsTokens: options.KeepsTokens,
		IsDrill: options.IsDrill, RemovedOperators: options.RemovedOperators,
		AwaitsChanges:  len(options.SignedFiles) > 0,
		HasEveryChange: issueHistory != nil && later == nil && len(options.SignedFiles) == 0,
		HasArchive:     issueHistory != nil && latest.getState().Metadata.Recovery.GetHasArchive(),
	}
	// Each of these is the last known state of a generation.
	lastStates := append(slices.Clone(latest.earlier), latest)
	for _, last := range lastStates {
		if later != nil {
			restoration.LaterStates = append(restoration.LaterStates, last.getState())
		}
		if stopped := last.findStopTime(); options.Stopped.IsZero() && stopped.After(restoration.Stopped) {
			restoration.Stopped = stopped
		}
	}
	if options.Stopped.IsZero() && restoration.Stopped.After(now) {
		restoration.Now = restoration.Stopped // The clock of this machine is behind.
	}
	findNext := func(previous uint64) (next uint64) {
		for _, last := range lastStates {
			next = max(next, last.getState().FindNextHistory(max(previous, options.AfterHistory), now))
		}
		return next
	}
	warnings, err := r.importSegments()
	if err != nil {
		return nil, err
	}
	result := &Result{LastIndex: r.lastIndex, LastTime: r.lastTime, Warnings: warnings}
	before := r.getState()
	if restoration.History = findNext(0); issueHistory != nil && !options.IsDrill {
		if restoration.History, err = issueHistory(findNext); err != nil {
			return nil, err
		}
	}
	if result.Result, err = r.service.Restore(r.tx, restoration); err != nil {
		return nil, err
	} else if restoration.AwaitsChanges {
		err = r.addSignedFiles(options.SignedFiles, result, now)
	}
	for _, last := range lastStates {
		if err == nil && later != nil {
			err = r.salvageOutcomes(before, last, result)
		}
	}
	if err != nil {
		return nil, err
	} else if err := r.importUnlisted(result); err != nil {
		return nil, err
	} else if err := r.recordRestore(options, restoration, result); err != nil {
		return nil, err
	}
	if result.State = r.getState(); later != nil || result.SalvagedCount > 0 {
		result.Count = 0
		for _, group := range result.State.Groups() {
			result.Count += int(group.CountHeld())
		}
	}
	if version := result.State.GetVersion(); version > before.GetVersion() {
		result.Warnings = append(result.Warnings, fmt.Sprintf("the previous center had finalized an upgrade since, so "+
			"the restored one has cluster version %d, and not %d", version, before.GetVersion()))
	}
	return result, nil
}

func (r *Replica) salvageOutcomes(before *ledger.State, later *Replica, result *Result) error {
	if err := r.checkRosters(later.getState()); err != nil {
		return err
	} else if err := r.salvageAudit(before.GetAuditHead(), later, result); err != nil {
		return err
	}
	salvaged, err := r.service.SalvageOutcomes(r.tx, before, later.service, later.tx)
	if result.SalvagedCount += salvaged.NewCount; len(salvaged.Failures) > 0 {
		result.Warnings = append(result.Warnings, fmt.Sprintf(
			"%d later outcomes are invalid, and stay held; the first: %v",
			len(salvaged.Failures), salvaged.Failures[0]))
	}
	return err
}

func (r *Replica) addSignedFiles(files []SignedFile, result *Result, now time.Time) error {
	for _, file := range files {
		change, err := file.BuildChange(r.service)
		if err == nil {
			_, err = r.service.AddRestoredChange(r.tx, change, now)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", file.Path, err)
		}
	}
	expired, err := r.service.Ledger().ExpireRestored(r.tx)
	if err == nil {
		result.Count = expired.Count
	}
	return err
}

// checkRosters fails unless r has the latest rosters of later, or their successors. Meters would report under no other.
func (r *Replica) checkRosters(later *ledger.State) error {
	for number, group := range later.Groups() {
		expected := group.GetLatestRoster()
		if expected == nil {
			continue
		} else if isStored, err := r.getState().HasStoredRoster(r.tx, number, expected); err != nil {
			return err
		} else if !isStored {
			return fmt.Errorf("the archive's log lacks the change that applied roster version %d of neighborhood %q: "+
				"pass its file with --rosters, or an --until that does not precede the snapshot that has it",
				expected.Version, group.Id)
		}
	}
	return nil
}
