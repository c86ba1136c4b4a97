package ledger

import (
	"errors"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// maxInterval bounds a command's time, so that interval arithmetic cannot overflow.
const maxInterval = math.MaxUint32 - 1<<20

var errUnknownCommand = Rejectf("command has no known kind")

// update is the execution of one command. It works on a copy of the state and
// buffers its writes, so that a rejection discards both. Reads from tx therefore
// do not see the command's own writes.
type update struct {
	*State
	// original is the state before the command.
	original *State
	tx       keyvalue.Transaction
	signer   outcome.Signer
	timing   deployment.Timing
	// now is the center's time at the proposer, and metersTime that of the meters, or zero.
	now, metersTime time.Time
	// recordsFormerReplicas is that of the command's Upload.
	recordsFormerReplicas bool
	hooks                 replayHooks

	writes []write
	// writtenRosters has those of writes.
	writtenRosters map[*RosterSummary]*roster.Roster
	// feedEntries lists the outcomes of this command, in feed record format.
	feedEntries []byte
	result      Result
}

type write struct {
	key, value []byte
	isDeletion bool
	// upper, unless nil, makes a deletion cover the keys in [key, upper).
	upper []byte
}

// AsRejection returns the Rejection that err wraps, or nil.
func AsRejection(err error) *Rejection {
	rejection, _ := errors.AsType[*Rejection](err)
	return rejection
}

func (u *update) applyEntry(entry []byte) error {
	// An entry that was proposed just before a finalization is applied after it, under the new version.
	command, err := decodeCommand(entry, uint32(clusterversion.Oldest))
	if err != nil {
		return err
	}
	if err := u.adoptDeployment(command); err != nil {
		return err
	}
	if err := u.setTime(command); err != nil {
		return err
	}
	if err := u.checkProposer(command); err != nil {
		return err
	}
	if command.GetAudit() == nil { // A read must not start the time in which fog nodes return their copies.
		u.activateRestore()
	}
	if err := u.applyCommand(command); err != nil {
		return err
	}
	return auditUpdate{u}.appendRecords(command.AuditRecords...)
}

func decodeCommand(entry []byte, minFormat uint32) (*ledgerpb.Command, error) {
	if len(entry) == 0 || uint32(entry[0]) < minFormat {
		return nil, Rejectf("command has no valid format version")
	}
	command := &ledgerpb.Command{}
	if err := proto.Unmarshal(entry[1:], command); err != nil {
		return nil, Rejectf("command is malformed: %v", err)
	}
	return command, nil
}

func (u *update) setTime(command *ledgerpb.Command) error {
	if u.now, u.metersTime = time.UnixMilli(command.NowUnixMs), (time.Time{}); command.MetersUnixMs != 0 {
		u.metersTime = time.UnixMilli(command.MetersUnixMs)
	}
	if command.NowUnixMs < 0 || u.timing.IntervalAt(u.now) > maxInterval {
		return Rejectf("now_unix_ms %d is out of range", command.NowUnixMs)
	}
	return nil
}

func (u *update) applyCommand(command *ledgerpb.Command) error {
	switch kind := command.Kind.(type) {
	case *ledgerpb.Command_Exchange:
		return u.applyExchange(kind.Exchange)
	case *ledgerpb.Command_Stage:
		u.setValue(makeUploadKey(kind.Stage.Id, kind.Stage.Index), kind.Stage.Part)
		return nil
	case *ledgerpb.Command_Change:
		u.recordsFormerReplicas = kind.Change.GetRecordsFormerReplicas()
		change, err := u.assembleChange(kind.Change)
		if err != nil {
			return err
		}
		u.result.Additions = selectAdditions(change)
		if err := (auditUpdate{u}).appendRecords(change.AuditRecords...); err != nil {
			return err
		} else if err := u.changeRecovery(change); err != nil {
			return err
		} else if err := (segmentUpdate{u}).changeHistoryPolicy(change.HistoryPolicy); err != nil {
			return err
		}
		if u.HasVersion(clusterversion.V6) {
			u.removeOperators(change.RemovedOperators)
		}
		return u.applyChangeWithNotice(change)
	case *ledgerpb.Command_Expire:
		return u.expireOverdue()
	case *ledgerpb.Command_ImportOutcomes:
		return u.importOutcomes(kind.ImportOutcomes)
	}
	if !u.HasVersion(clusterversion.V5) {
		return errUnknownCommand
	}
	return u.applyV5Command(command)
}

// applyV5Command applies the kinds of command that cluster version 5 adds.
func (u *update) applyV5Command(command *ledgerpb.Command) error {
	switch command.Kind.(type) {
	case *ledgerpb.Command_Finalize:
		return nil // The version of its entry has already converted the records.
	case *ledgerpb.Command_Audit:
		return nil
	case *ledgerpb.Command_Segment:
		return segmentUpdate{u}.applySegmentCommand(command.GetSegment())
	case *ledgerpb.Command_Repair:
		return repairUpdate{u}.applyRepair(command.GetRepair())
	default:
		return errUnknownCommand
	}
}

func (u *update) setValue(key, value []byte) {
	u.writes = append(u.writes, write{key: key, value: value})
}

func (u *update) setMessage(key []byte, m proto.Message) { u.setValue(key, appendMessage(nil, m)) }

func (u *update) deleteKey(key []byte) {
	u.writes = append(u.writes, write{key: key, isDeletion: true})
}

func (u *update) deleteRange(lower, upper []byte) {
	u.writes = append(u.writes, write{key: lower, upper: upper, isDeletion: true})
}

func (u *update) flushWrites() (err error) {
	if err := checkDeployment(u.signer.Deployment, u.Metadata); err != nil {
		return err
	}
	if len(u.feedEntries) > 0 {
		u.setValue(makeFeedKey(u.CountOutcomes()), u.feedEntries)
	}
	u.setMessage(metadataKey, u.Metadata)
	for _, w := range u.writes {
		if w.upper != nil {
			err = u.tx.DeleteRange(w.key, w.upper)
		} else if w.isDeletion {
			err = u.tx.Delete(w.key)
		} else {
			err = u.tx.Set(w.key, w.value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// issueNodeCounter returns a new incarnation or assignment version. One counter
// serves all nodes, so a node that is removed and added again repeats no value.
func (u *update) issueNodeCounter() uint64 {
	u.Metadata.NodeCounter++
	return u.Metadata.NodeCounter
}

func (u *update) storeFogNode(record *ledgerpb.FogNode) {
	u.fogNodes.ReplaceOrInsert(record.Definition.Node, record)
	u.setMessage(makeKey(prefixFogNode, record.Definition.Node), record)
}

func (u *update) raiseAssignmentVersions(nodes []uint32) {
	for _, node := range nodes {
		record := proto.CloneOf(u.GetFogNode(node))
		record.AssignmentVersion = u.issueNodeCounter()
		u.storeFogNode(record)
	}
}

// storeGroup replaces a group with a modified clone, and updates what derives
// from it. The caller does not modify group afterwards.
func (u *update) storeGroup(group *Group) {
	previous := u.GetGroup(group.Number)
	if u.hooks.prepareGroup != nil {
		u.hooks.prepareGroup(group, previous)
	}
	group.dropObsolete()
	group.State.Revision++
	u.setMessage(makeKey(prefixGroup, group.Number), group.Group)
	u.groups.ReplaceOrInsert(group.Number, group)

	nodes := group.listAssignedNodes()
	if previous != nil { // A new group has no former replicas.
		u.indexFormerReplicas(group.Number, previous.FormerReplicas, group.FormerReplicas)
		u.announceFormerReplicas(previous, group)
		previousNodes := previous.listAssignedNodes()
		if previous.ConfigVersion == group.ConfigVersion && slices.Equal(previousNodes, nodes) {
			return
		}
		removed := slices.DeleteFunc(previousNodes, func(node uint32) bool { return containsSorted(nodes, node) })
		for _, node := range removed {
			u.groupsByNode.deletePair(node, group.Number)
		}
		u.groupsByMesh.deletePair(previous.Mesh, group.Number)
		u.raiseAssignmentVersions(removed)
	}
	for _, node := range nodes {
		u.groupsByNode.addPair(node, group.Number)
	}
	u.groupsByMesh.addPair(group.Mesh, group.Number)
	u.raiseAssignmentVersions(nodes)
}
