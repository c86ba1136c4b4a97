package simtest

// One program stands in for both releases. An outdated node has the behavior by which the release of
// clusterversion.Oldest differs for its peers: it states no support, a fog node learns no cluster version and
// sends no leader report, and a center node passes none on and cannot apply a later entry or snapshot. operationstest
// runs the real release.

import (
	"context"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// upgrade is the operator's progress in a plan with HasUpgrade.
type upgrade struct {
	sim *simulation
	// isScripted means that the test schedules the steps.
	isScripted bool
	// hasProposedFinalization rules out the rollback of a center node, which would stop that node.
	hasProposedFinalization bool
}

// scheduleUpgrade restarts the servers at random times with either release, and upgrades the remaining
// ones before the faults heal. The operator keeps trying to finalize, so a fog node may be rolled back too late.
func (u *upgrade) scheduleUpgrade() {
	s := u.sim
	if !s.HasUpgrade || u.isScripted {
		return
	}
	const maxDowntime = time.Second
	end := s.getHealTime() - maxDowntime
	for _, server := range s.listServers() {
		upgradeTime := s.now + drawDuration(s.random, (end-s.now)*2/3)
		s.scheduleAt(upgradeTime, func() { u.installRelease(server, false, drawDuration(s.random, maxDowntime)) })
		if drawChance(s.random, 40) {
			rollbackTime := upgradeTime + drawDuration(s.random, (end-upgradeTime)/2)
			s.scheduleAt(rollbackTime, func() { u.installRelease(server, true, drawDuration(s.random, maxDowntime)) })
			s.scheduleAt(rollbackTime+drawDuration(s.random, end-rollbackTime), func() {
				u.installRelease(server, false, drawDuration(s.random, maxDowntime))
			})
		}
	}
	u.scheduleFinalization()
}

// installRelease restarts server with the previous release, or with the current one.
func (u *upgrade) installRelease(server *process, isOutdated bool, downtime time.Duration) {
	s := u.sim
	if _, isCenter := server.program.(*centerNode); server.isOutdated == isOutdated ||
		isCenter && u.hasProposedFinalization {
		return
	}
	s.tracef("%s changes its release, outdated: %t", server.name, isOutdated)
	s.counts["release_changes"]++
	server.crashFor(downtime)
	server.isOutdated = isOutdated
}

// scheduleFinalization repeats fogsum upgrade finalize at random center nodes until it has succeeded.
func (u *upgrade) scheduleFinalization() {
	s := u.sim
	if s.history.state.HasVersion(clusterversion.Latest) {
		s.counts["finalizations"]++
		return
	}
	s.scheduleAfter(s.Timing.Cutoff/4, u.scheduleFinalization)
	c := drawElement(s.random, s.centers...)
	if !c.isReady() || c.isOutdated || s.recovery.phase != recoveryArchived {
		return
	}
	members := make([]service.CenterSupport, len(s.centers))
	for index, member := range s.centers {
		if members[index].Node = member.number; member.isRunning && s.now >= member.resumeAt {
			members[index].Latest = member.getLatestVersion()
		}
	}
	propose := func(_ context.Context, command *ledgerpb.Command) (*ledger.Result, error) {
		u.hasProposedFinalization = true
		_ = c.raft.Propose(c.service.Ledger().EncodeCommand(command, c.clock.Now()), func(any, error) {})
		return &ledger.Result{}, nil
	}
	if c.service.RaiseVersion(context.Background(), propose, members) != nil {
		s.counts["finalizations_refused"]++
	}
	c.flushOutput()
}

func (p *process) getLatestVersion() clusterversion.Version {
	if p.isOutdated {
		return clusterversion.Oldest
	}
	return clusterversion.Latest
}

// commitOutdatedEntry gives the empty ledger the version of the previous release.
func (u *upgrade) commitOutdatedEntry() {
	s := u.sim
	for timeout := s.now + s.Timing.Interval; slices.ContainsFunc(s.centers, func(c *centerNode) bool {
		return c.service.Ledger().GetState().HasVersion(clusterversion.Latest)
	}); {
		if s.now > timeout {
			s.failf(Liveness, "a new center without faults committed nothing in a whole interval")
		}
		if c := drawElement(s.random, s.centers...); c.isReady() {
			_ = c.raft.Propose([]byte{byte(clusterversion.Oldest)}, func(any, error) {})
			c.flushOutput()
		}
		s.runUntil(s.now + 20*time.Millisecond)
	}
}

// checkSupport fails if c would stop at an entry or at records of version.
func (c *centerNode) checkSupport(version clusterversion.Version) {
	if version > c.getLatestVersion() {
		c.sim.failf(NoFailure, "%s runs the previous release, and has data of cluster version %d", c.name, version)
	}
}

func (l observedLedger) Reload(reader consensus.Reader) error {
	err := l.Ledger.Reload(reader)
	if state := l.GetState(); err == nil && state.Metadata.NodeCounter > 0 {
		l.node.checkSupport(state.GetVersion())
	}
	return err
}
