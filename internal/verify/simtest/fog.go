package simtest

import (
	"errors"
	"log/slog"
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/fog/node"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// fogNode replaces the I/O shell of package fog.
type fogNode struct {
	process
	number  uint32
	key     *keys.Private
	address netip.AddrPort
	disk    fogDisk
	// isDecommissioned means that the node never starts again.
	isDecommissioned bool
	// wasReplaced means that the node has been told to delete the records of a mesh.
	wasReplaced bool
	// unavailableUntil is the end of the last pause, or the time at which the node got its
	// first assignment after a restart.
	unavailableUntil time.Duration
	// The ends of FogFalseSuspicion and FogDelayedRequests.
	suspiciousUntil, requestsHeldUntil time.Duration

	machine *node.Node
	log     *store.Log
	// pendingWrite has been issued, and has not reached the disk.
	pendingWrite    *store.Write
	preferredCenter int
	copies          outcomeCopies
	// unread delivers the datagrams in the socket, which stay there while canDatagramsWait.
	unread           []func()
	canDatagramsWait bool
}

func (f *fogNode) startProgram() bool {
	s := f.sim
	f.disk.prepareWrite(s)
	log, state, err := store.Open(&f.disk, dataDirectory, f.name)
	if errors.Is(err, errWriteFailed) {
		return false
	}
	requireNoError(err)
	if log.WasDamaged() {
		s.counts["fog_damage_detected"]++
		if f.disk.damagedAt == 0 {
			s.failf(NoFailure, "%s reports a damaged log after a crash that kept its disk", f.name)
		}
	}
	f.log = log
	f.machine = node.New(node.Config{
		Node: f.number, Deployment: s.deployment, Key: f.key, Logger: s.newLogger(f.name, slog.LevelDebug),
		MaxReportSize: s.MaxReportSize,
	}, state)
	f.stepMachine()
	return true
}

func (f *fogNode) stopProgram() {
	s := f.sim
	if f.pendingWrite != nil {
		f.disk.injectWriteFailure(s.random)
		if err := f.log.Apply(f.pendingWrite); err != nil {
			s.counts["fog_interrupted_writes"]++
		}
	}
	f.machine, f.log, f.pendingWrite, f.unavailableUntil = nil, nil, nil, never
	f.unread = nil
	f.disk.dropUnsyncedData()
	// A killed process closes its connections. A machine that loses power does not.
	if drawChance(s.random, 50) {
		for _, peer := range s.fogs {
			s.sendMessage(&f.process, &peer.process, func() {
				peer.handleInput(func() { peer.machine.HandleDisconnect(f.number) })
			})
		}
	}
}

// handleInput calls input, and then Step. Like the real shell, it sometimes lets
// several inputs share one Step.
func (f *fogNode) handleInput(input func()) {
	f.machine.SetTime(f.getWallTime(), f.getMonotonicTime())
	input()
	if drawChance(f.sim.random, 10) {
		f.setTimer(f.getMonotonicTime()+drawDuration(f.sim.random, 2*time.Millisecond), f.stepMachine)
	} else {
		f.stepMachine()
	}
}

func (f *fogNode) receiveDatagram(deliver func()) {
	if f.canDatagramsWait {
		f.unread = append(f.unread, deliver)
	} else {
		f.handleInput(deliver)
	}
}

// maxCheckedMeterCount keeps the checks of every meter in every step out of the full-size radio cases.
const maxCheckedMeterCount = 100

func (f *fogNode) stepMachine() {
	f.machine.SetTime(f.getWallTime(), f.getMonotonicTime())
	for _, deliver := range f.unread {
		deliver()
	}
	output := f.machine.Step()
	requireValue(0, f.machine.CheckInvariants())
	if len(f.sim.meters) <= maxCheckedMeterCount {
		requireValue(0, f.machine.CheckMeterInvariants())
	}
	f.unread, f.canDatagramsWait = nil, output.DatagramsCanWait
	for _, exchange := range output.Exchanges {
		f.startExchange(exchange)
	}
	for _, envelope := range output.Envelopes {
		f.sendEnvelope(f.sim.fogs[envelope.Node], envelope.Message)
	}
	for _, datagram := range output.Datagrams {
		f.sendDownlink(datagram.Address, datagram.Data)
	}
	if output.Write != nil {
		f.pendingWrite = output.Write
		f.sim.scheduleAt(f.disk.drawSyncTime(f.sim), f.bindCallback(f.completeWrite))
	}
	f.setTimer(output.WakeAt, f.stepMachine)
}

func (f *fogNode) sendEnvelope(peer *fogNode, envelope *rpc.Envelope) {
	if intercept := f.sim.network.interceptEnvelope; intercept != nil {
		intercept(f, envelope)
	}
	if len(envelope.Messages) > 0 && f.sim.isTracing() {
		f.sim.tracef("%s -> %s: %.300s", f.name, peer.name, envelope)
	}
	sendProto(&f.process, &peer.process, envelope, func(received *rpc.Envelope) {
		if f.sim.now < peer.suspiciousUntil {
			received.Reachable = nil
		}
		peer.handleInput(func() { peer.machine.HandleEnvelope(f.number, received) })
	})
}

func (f *fogNode) completeWrite() {
	write := f.pendingWrite
	f.pendingWrite = nil
	f.disk.prepareWrite(f.sim)
	err := f.log.Apply(write)
	if errors.Is(err, errWriteFailed) {
		f.sim.tracef("%s exits after a failed write", f.name)
		f.crashFor(time.Second)
		return
	}
	requireNoError(err)
	f.handleInput(f.machine.HandleSynced)
}
