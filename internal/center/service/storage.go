package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

const (
	// maxStorageAge is the time for which the status of a peer that no longer answers is still shown.
	maxStorageAge = 15 * time.Second
	// A disk is low with less than a fifth free, once that is also below minFreeBytes or the outcomes of
	// noticeIntervalCount intervals: 90 days by default.
	minFreeBytes        = 2 << 30
	noticeIntervalCount = 8640
	// outcomeBytes is about the size of an outcome with subtotals.
	outcomeBytes = 250
	// A segment's copies are overdue after maxSealingWait, or after maxSealingWaitIntervals if that is shorter.
	maxSealingWait          = 10 * time.Minute
	maxSealingWaitIntervals = 4

	lowDiskRemedy = "Enlarge the disk, or shorten a retention (fogsum history set). All center nodes store the " +
		"same data, so equal disks fill together."
	missingSegmentsRemedy = "Wait while the node copies them, and erase or remove no other center node meanwhile. " +
		"For those that no peer has, start the archive, or copy the files from a backup into the node's segments/."
	sealingStalledRemedy = "Start the archive and every center node, and check their disks. If the archive is gone " +
		"for good, start a new one, or run fogsum backup forget-archive."
	unlistedSegmentsRemedy = "They may be the only copy of the history that followed a backup. Copy them, and " +
		"restore from a later source, or with fogsum center restore --segments. Delete them only if that history " +
		"is not needed."
)

type storageReport struct {
	status     *rpc.StorageStatus
	receivedAt time.Time
}

// storageReports has the latest storageReport of each center node, by its number.
type storageReports struct{ sync.Map }

// RecordStorage takes the status of this node or of a peer, which is nil from an earlier release.
func (s *Service) RecordStorage(status *rpc.StorageStatus, now time.Time) {
	if status != nil {
		s.storage.Store(status.Node, storageReport{status, now})
	}
}

// GetStorage returns the latest status of a center node, or nil.
func (s *Service) GetStorage(node uint32) *rpc.StorageStatus {
	value, _ := s.storage.Load(node)
	report, _ := value.(storageReport)
	return report.status
}

// ListStorage returns the recent status of each center node, ascending.
func (s *Service) ListStorage(now time.Time) (nodes []*rpc.StorageStatus) {
	for _, value := range s.storage.Range {
		if report := value.(storageReport); now.Sub(report.receivedAt).Abs() <= maxStorageAge {
			nodes = append(nodes, report.status)
		}
	}
	slices.SortFunc(nodes, func(a, b *rpc.StorageStatus) int { return cmp.Compare(a.Node, b.Node) })
	return nodes
}

// IsDiskLow reports whether a node's disk needs attention.
func (s *Service) IsDiskLow(status *rpc.StorageStatus) bool {
	growthBytes := uint64(s.ledger.GetState().CountGroups()) * noticeIntervalCount * outcomeBytes
	return status.GetFreeBytes() < min(status.GetTotalBytes()/5, max(growthBytes, minFreeBytes))
}

// isHistoryLost reports whether err is from a read of records that are deleted, or that no peer may have. A fog node
// then does without them. It repeats a request that has failed with any other ledger.ErrSegmentUnavailable.
func (s *Service) isHistoryLost(err error) bool {
	storage := s.GetStorage(s.config.Node)
	return errors.Is(err, ledger.ErrDeleted) || errors.Is(err, ledger.ErrSegmentUnavailable) &&
		storage.GetMissingSegmentCount() > 0 && storage.UnavailableSegmentCount == storage.MissingSegmentCount
}

// ignoreUnavailable keeps a missing segment from failing an exchange, which may also publish totals.
func ignoreUnavailable(err error) error {
	if errors.Is(err, ledger.ErrSegmentUnavailable) {
		return nil
	}
	return err
}

func describeHistory(state *ledger.State, nodes []*rpc.StorageStatus) *rpc.HistoryStatus {
	segments := state.GetSegmentState()
	return &rpc.HistoryStatus{
		Policy: segments.Policy, SealedBefore: segments.SealedBefore, SealedOutcomeCount: segments.SealedOutcomeCount,
		OutcomesDeletedBefore:   segments.OutcomesDeletedBefore,
		MeterListsDeletedBefore: segments.MeterListsDeletedBefore,
		Nodes:                   nodes,
	}
}

func (b *statusBuilder) checkStorage() {
	b.response.History = describeHistory(b.state, b.ListStorage(b.now))
	timeout := min(maxSealingWait, maxSealingWaitIntervals*b.config.Deployment.Timing.Interval)
	if proposal := b.state.GetSegmentState().Proposal; proposal != nil && b.state.Metadata.Recovery.GetHasArchive() &&
		b.state.GetProposalAge(b.now) > timeout {
		b.appendFinding(&rpc.Finding{Kind: "sealing_stalled", Subject: "center", Detail: fmt.Sprintf(
			"The next segment waits for the archive's copy, and %d center nodes have theirs. Meanwhile the database "+
				"grows, and the retention deletes no meter list.", len(proposal.ConfirmedNodes))})
	}
	for _, node := range b.response.History.Nodes {
		name := pki.Identity{Role: pki.RoleCenter, Node: node.Node}.String()
		if b.IsDiskLow(node) {
			b.appendFinding(&rpc.Finding{Kind: "low_disk", Subject: name, Detail: fmt.Sprintf(
				"The disk of its data directory has %d MB free of %d MB (%d%%).",
				node.FreeBytes/1e6, node.TotalBytes/1e6, 100*node.FreeBytes/node.TotalBytes)})
		}
		if node.MissingSegmentCount > 0 {
			b.appendFinding(&rpc.Finding{Kind: "missing_segments", Subject: name, Detail: fmt.Sprintf(
				"It lacks an intact copy of %d of the history's %d segments. No peer has supplied %d of them.",
				node.MissingSegmentCount, node.SegmentCount, node.UnavailableSegmentCount)})
		} else if node.UnlistedSegmentCount > 0 { // A file also stays while its replacement is missing.
			b.appendFinding(&rpc.Finding{Kind: "unlisted_segments", Subject: name, Detail: fmt.Sprintf(
				"%d files in its segments/ have records that the ledger lacks, or are unreadable.",
				node.UnlistedSegmentCount)})
		}
	}
}

// UnsealRosters precedes a change with rosters. It returns to the database the past ones that a revocation among
// them needs, because the ledger applies its commands without segments.
func (s *Service) UnsealRosters(
	ctx context.Context, propose ProposeFunc, reader keyvalue.Reader, rosters [][]byte,
) error {
	if !s.ledger.GetState().GetSegmentState().HasSealedRosters {
		return nil
	}
	for index, encoded := range rosters {
		next, err := roster.Parse(encoded)
		if err != nil {
			return ledger.Rejectf("rosters[%d]: %v", index, err)
		}
		needed, err := s.ledger.GetState().ReadRevocationNeeds(reader, next)
		for ; len(needed) > 0 && err == nil; needed = needed[1:] {
			command := &ledgerpb.SegmentCommand{Kind: &ledgerpb.SegmentCommand_UnsealRoster{UnsealRoster: needed[0]}}
			_, err = propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_Segment{Segment: command}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
