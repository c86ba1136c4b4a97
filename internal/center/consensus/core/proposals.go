package core

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// An envelope is version (1 byte), session (8), request ID (8) and payload. It
// lets the node that made a request recognize it in the log.
const (
	envelopeVersion    = 1
	envelopeHeaderSize = 17
)

func (c *Core) encodeEnvelope(id uint64, payload []byte) []byte {
	data := append(make([]byte, 0, envelopeHeaderSize+len(payload)), envelopeVersion)
	data = binary.BigEndian.AppendUint64(data, c.session)
	data = binary.BigEndian.AppendUint64(data, id)
	return append(data, payload...)
}

// decodeEnvelope returns an id of zero for a request of another session.
func (c *Core) decodeEnvelope(data []byte) (id uint64, payload []byte, err error) {
	if len(data) < envelopeHeaderSize || data[0] != envelopeVersion {
		return 0, nil, fmt.Errorf("header %x is not that of a version %d envelope",
			data[:min(len(data), envelopeHeaderSize)], envelopeVersion)
	}
	if binary.BigEndian.Uint64(data[1:]) == c.session {
		id = binary.BigEndian.Uint64(data[9:])
	}
	return id, data[envelopeHeaderSize:], nil
}

// GetCommand returns the state machine's command in entry, or nil if it has none.
func GetCommand(entry *raftpb.Entry) []byte {
	if data := entry.GetData(); entry.GetType() == raftpb.EntryNormal && len(data) > envelopeHeaderSize {
		return data[envelopeHeaderSize:]
	}
	return nil
}

// Propose submits one or more commands in a single message. They get
// consecutive IDs from firstID, which reappear in Command.Proposal.
func (c *Core) Propose(commands ...[]byte) (firstID uint64, err error) {
	entries := make([]*raftpb.Entry, len(commands))
	for i, command := range commands {
		entries[i] = &raftpb.Entry{Data: c.encodeEnvelope(c.lastProposal+1+uint64(i), command)}
	}
	return c.proposeEntries(entries...)
}

func (c *Core) proposeEntries(entries ...*raftpb.Entry) (firstID uint64, err error) {
	if !c.hasLeader() {
		return 0, ErrNoLeader
	}
	if c.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(toRaftID(c.node)), Entries: entries}) != nil {
		return 0, ErrOverloaded
	}
	firstID = c.lastProposal + 1
	c.lastProposal += uint64(len(entries))
	return firstID, nil
}
