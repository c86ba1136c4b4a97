// Package audit builds the records of the audit log, which package ledger stores. docs/audit.md describes them.
//
// Invariant: a value is printable text. It has no field of bytes other than a public key, so no secret and no hash of
// one enters the log when a message gains such a field.
package audit

import (
	"crypto/sha256"
	"fmt"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	// maxRecordBytes is the size of the values at which a change continues in another record.
	maxRecordBytes = 64 << 10
	// maxReadValueCount bounds the record of a read, which is committed in one small log entry.
	maxReadValueCount = 100
)

// Event is what an actor has done. The fields are those of rpc.AuditRecord.
type Event struct {
	Actor, Certificate, Address, Action string
	Values                              []string
}

// FormatTokenActor returns the actor of an API token.
func FormatTokenActor(name string) string { return "token:" + name }

// FormatLocalActor returns the actor of a command that needs no certificate. Nothing verifies user.
func FormatLocalActor(user string) string { return "local:" + quoteText(user) }

func (e Event) newRecord() *rpc.AuditRecord {
	return &rpc.AuditRecord{Actor: e.Actor, Certificate: e.Certificate, Address: e.Address, Action: e.Action}
}

// BuildRecords returns at least one record. Together they have every value, so that no large change can hide one.
func (e Event) BuildRecords() []*rpc.AuditRecord {
	records, size := []*rpc.AuditRecord{e.newRecord()}, 0
	for _, value := range e.Values {
		if size >= maxRecordBytes {
			records, size = append(records, e.newRecord()), 0
		}
		last := records[len(records)-1]
		last.Values, size = append(last.Values, value), size+len(value)
	}
	return records
}

// BuildReadRecord returns the record of a read. It also stands for the later reads of that hour
// that have the same actor, address, action and subject.
func (e Event) BuildReadRecord(subject []string) *rpc.AuditRecord {
	record := e.newRecord()
	key := sha256.Sum256(fmt.Appendf(nil, "%q%q", []string{e.Actor, e.Certificate, e.Address, e.Action}, subject))
	if record.ReadKey, record.Values = key[:16], e.Values; len(e.Values) > maxReadValueCount {
		record.Values = append(e.Values[:maxReadValueCount:maxReadValueCount],
			fmt.Sprintf("omitted_value_count=%d", len(e.Values)-maxReadValueCount))
	}
	return record
}
