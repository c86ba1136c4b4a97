package simtest

// The center's segments, with Plan.SealsHistory. The keeper and the files are the production code. The transfers
// between nodes and to the archive are models.

import (
	"bytes"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/consensus/memnode"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/center/segmentkeeper"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

const (
	keeperPeriod  = 500 * time.Millisecond
	segmentLength = 4
)

type centerSegments struct {
	// files belong to disk, and are lost with it.
	disk   *memnode.Disk
	files  *vfs.MemFS
	keeper *segmentkeeper.Keeper
}

func (c *centerNode) getReader() consensus.Reader {
	if !c.sim.SealsHistory {
		return c.raft.Reader()
	}
	return ledger.AttachSegments(c.raft.Reader(), c.segments.keeper.Store)
}

// getKeeper returns the keeper with the current state machine, which a snapshot replaces.
func (c *centerNode) getKeeper() *segmentkeeper.Keeper {
	c.segments.keeper.Database = c.raft.Reader()
	return c.segments.keeper
}

func (c *centerNode) startKeeper() {
	if !c.sim.SealsHistory {
		return
	}
	files := vfs.NewCrashableMem()
	if c.segments.disk == c.disk {
		files = cloneSyncedData(c.segments.files)
	}
	c.segments = centerSegments{c.disk, files, &segmentkeeper.Keeper{
		Node: c.number, Timing: c.sim.Timing, Ledger: c.service.Ledger(), Store: segment.NewStore(files, ""),
		Pace: segment.Unpaced, Delay: new(uint32(0)),
	}}
	c.runPeriodically(keeperPeriod, c.advanceKeeper)
	c.runPeriodically(keeperPeriod, c.repairSegments)
}

// advanceKeeper ignores a refused proposal, because the next period repeats it.
func (c *centerNode) advanceKeeper() {
	state := c.service.Ledger().GetState()
	if !c.isReady() || !state.HasVersion(clusterversion.V5) || state.CountGroups() == 0 {
		return
	}
	role := segmentkeeper.Role{IsLeader: c.raft.GetStatus().IsLeader, Voters: c.sim.listCenterNumbers()}
	if role.IsLeader && state.Metadata.Recovery.GetHasArchive() {
		role.ArchivedSegment = c.sim.recovery.archiveProposal(c)
	}
	command := requireValue(c.getKeeper().Advance(role, c.clock.Now()))
	if role.IsLeader && state.GetSegmentLength(c.sim.Timing) != segmentLength {
		change := &rpc.ApplyRequest{HistoryPolicy: &rpc.HistoryPolicy{SegmentLength: segmentLength}}
		command = &ledgerpb.Command{
			Kind: &ledgerpb.Command_Change{Change: &ledgerpb.Upload{Part: requireValue(proto.Marshal(change))}},
		}
	}
	if command != nil {
		_ = c.raft.Propose(c.service.Ledger().EncodeCommand(command, c.clock.Now()), func(any, error) {})
	}
	c.raft.ReadBarrier(func(err error) {
		if err == nil {
			requireValue(c.getKeeper().DeleteUnlisted())
		}
	})
	c.flushOutput()
}

// repairSegments damages, scrubs and fetches one file each.
func (c *centerNode) repairSegments() {
	s, store, inventory := c.sim, c.segments.keeper.Store, requireValue(c.getKeeper().ReadInventory())
	if len(inventory.Intact) > 0 {
		if c.canLoseDisk() && s.now < s.getHealTime() && drawChance(s.random, 3) {
			c.damageSegment(drawElement(s.random, inventory.Intact...))
		}
		if drawChance(s.random, 20) {
			_ = store.Verify(drawElement(s.random, inventory.Intact...), segment.Unpaced)
		}
	}
	if len(inventory.Missing) == 0 || !c.isReady() {
		return
	}
	digest, peer := drawElement(s.random, inventory.Missing...), drawElement(s.random, s.centers...)
	s.sendMessage(&c.process, &peer.process, func() {
		var content bytes.Buffer
		if source := peer.segments.keeper.Store; !source.HasIntact(digest) || source.CopyTo(digest, &content) != nil {
			return
		}
		s.sendMessage(&peer.process, &c.process, func() {
			if c.segments.keeper.Store.Receive(digest, func(output io.Writer) error {
				_, err := output.Write(bytes.Clone(content.Bytes()))
				return err
			}, segment.Unpaced) == nil {
				s.counts["segments/fetched"]++
			}
		})
	})
}

func (c *centerNode) damageSegment(digest segment.Digest) {
	c.sim.tracef("fault: %s has a damaged segment", c.name)
	file := requireValue(c.segments.files.OpenReadWrite(c.segments.keeper.Store.GetPath(digest),
		vfs.WriteCategoryUnspecified))
	requireValue(file.WriteAt([]byte("damage"), c.sim.random.Int64N(requireValue(file.Stat()).Size())))
	requireNoError(file.Sync())
	requireNoError(file.Close())
	c.sim.counts["segments/damaged"]++
}

// observeSegments follows the first application of each log entry. The outcomes that it takes from the database
// must be on a synced disk that no fault erases.
func (s *simulation) observeSegments(reader consensus.Reader, state *ledger.State) {
	if previous := s.history.state; previous == nil ||
		previous.GetSegmentState().Proposal == nil || state.GetSegmentState().Proposal != nil {
		return
	}
	s.counts["segments/committed"]++
	segments := listSegments(reader)
	for index, listed := range segments {
		if !slices.ContainsFunc(s.centers[(s.CenterCount-1)/2:], func(c *centerNode) bool {
			return c.segments.disk == c.disk && segment.NewStore(cloneSyncedData(c.segments.files), "").
				Verify(segment.Digest(listed.Digest), segment.Unpaced) == nil
		}) && s.recovery.phase != recoveryDestroyed {
			s.failf(Finality, "no durable disk has the segment of the intervals from %d to %d", listed.From, listed.To)
		}
		if ledger.IsRosterSegment(listed) {
			s.counts["segments/rosters"]++
		} else if index > 0 && segments[index-1].To == listed.To {
			s.counts["segments/late"]++
		}
	}
}

func listSegments(reader consensus.Reader) []*ledgerpb.Segment {
	return requireValue(ledger.ListSegments(reader))
}

// archiveSegments copies the segments that the ledger of c lists, and reports whether the archive has all.
func (rec *recovery) archiveSegments(c *centerNode) bool {
	return !slices.ContainsFunc(listSegments(c.raft.Reader()),
		func(listed *ledgerpb.Segment) bool { return !rec.archiveSegment(c, listed) })
}

// archiveProposal copies the segment that the ledger of c proposes, and returns its digest if the archive has it.
func (rec *recovery) archiveProposal(c *centerNode) []byte {
	if proposed := requireValue(ledger.ReadProposedSegment(c.raft.Reader())); proposed != nil &&
		rec.archiveSegment(c, proposed) {
		return proposed.Digest
	}
	return nil
}

func (rec *recovery) archiveSegment(c *centerNode, listed *ledgerpb.Segment) (isStored bool) {
	if rec.segments == nil {
		rec.segments = segment.NewStore(vfs.NewMem(), "")
	}
	digest, sources := segment.Digest(listed.Digest), []segment.Source{c.segments.keeper.Store.CopyTo}
	return rec.segments.HasIntact(digest) || rec.segments.Fetch(digest, sources, segment.Unpaced) == nil
}

func (rec *recovery) importSegment(digest segment.Digest, target *segment.Store) error {
	return target.Fetch(digest, []segment.Source{rec.segments.CopyTo}, segment.Unpaced)
}

// checkSegments follows the healing. Every node must come to have every segment, and the whole feed.
func (pc *promiseChecker) checkSegments() {
	s := pc.sim
	if !s.SealsHistory {
		return
	}
	isComplete := func(c *centerNode) bool {
		inventory := requireValue(c.getKeeper().ReadInventory())
		return c.isReady() && c.raft.GetStatus().Applied >= s.history.lastIndex && len(inventory.Missing) == 0 &&
			s.history.state.GetSegmentState().Proposal == nil &&
			!slices.ContainsFunc(inventory.Intact, func(digest segment.Digest) bool {
				return c.segments.keeper.Store.Verify(digest, segment.Unpaced) != nil
			})
	}
	for timeout := s.now + 3*s.Timing.Interval + time.Minute; slices.ContainsFunc(s.centers,
		func(c *centerNode) bool { return !c.isRunning || !isComplete(c) }); s.runUntil(s.now + keeperPeriod) {
		if s.now > timeout {
			s.failf(Liveness, "a center node lacks a segment after the faults healed: %v",
				s.history.state.GetSegmentState())
		}
	}
	for _, c := range s.centers {
		isListed := map[totalID]bool{}
		for _, o := range requireValue(ledger.ReadFeed(c.getReader(), 0, math.MaxInt)) {
			id := totalID{o.Neighborhood, o.Interval}
			if !s.history.isSettled(id) || s.history.totals[id].record.Outcome != o || isListed[id] {
				s.failf(Finality, "the feed of %s has the outcome %+v, which is wrong or repeated", c.name, o)
			}
			isListed[id] = true
		}
		if expected := s.history.state.CountOutcomes(); uint64(len(isListed)) != expected {
			s.failf(Finality, "the feed of %s has %d outcomes, expected %d", c.name, len(isListed), expected)
		}
	}
}

// checkMeterList compares the list of a published record with its hash. It reports false if c lacks the
// roster's segment.
func (c *centerNode) checkMeterList(record *ledger.Record) bool {
	if record.Status != outcome.Published {
		return true
	}
	ids, err := c.service.ListIncluded(c.getReader(), record.Neighborhood, record.Interval)
	if errors.Is(err, ledger.ErrSegmentUnavailable) {
		return false
	}
	salt := c.service.Signer().FindSalt(&record.Outcome, requireValue(ids, err))
	if outcome.HashIncluded(salt, slices.Values(ids)) != record.IncludedHash {
		c.sim.failf(Finality, "%s lists the meters %q for the outcome %+v", c.name, ids, record)
	}
	return true
}
