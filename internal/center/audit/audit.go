// Package audit builds the records of the audit log, which package ledger stores. docs/audit.md describes them.
//
// Invariant: a value is printable text. It has no field of bytes other than a public key, so no secret and no hash of
// one enters the log when a message gains such a field.
package audit

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	// maxRecordBytes is the size of the values at which a change continues in another record.
	maxRecordBytes = 64 << 10
	// maxReadValueCount bounds the record of a read whose values exceed maxReadBytes. It is committed in one log entry.
	maxReadValueCount = 100
	// maxReadBytes exceeds the values of an API request whose header has the largest size and needs no escapes.
	maxReadBytes = 128 << 10
	// maxListedBytes is the size at which ShortenRecord cuts, so that a page fits into one message.
	maxListedBytes = 4 << 20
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
		for prefix := ""; value != ""; prefix = "continued=" {
			var part string
			if part, value = cutValue(value, maxRecordBytes); size >= maxRecordBytes {
				records, size = append(records, e.newRecord()), 0
			}
			last := records[len(records)-1]
			last.Values, size = append(last.Values, prefix+part), size+len(part)
		}
	}
	return records
}

// cutValue splits value at its last space within maxSize bytes. No text in a value is that long, so there is one.
func cutValue(value string, maxSize int) (part, rest string) {
	if len(value) <= maxSize {
		return value, ""
	} else if index := strings.LastIndexByte(value[:maxSize], ' '); index > 0 {
		return value[:index], value[index+1:]
	}
	return strings.ToValidUTF8(value[:maxSize], ""), value[maxSize:]
}

// ShortenRecord cuts a value that no message can carry. Only the release 2c35205d has stored such values.
func ShortenRecord(record *rpc.AuditRecord) {
	for index, value := range record.Values {
		if part, rest := cutValue(value, maxListedBytes); rest != "" {
			record.Values[index] = fmt.Sprintf("%s omitted_byte_count=%d", part, len(rest))
		}
	}
}

// BuildReadRecord returns the record of a read. It also stands for the later reads of that hour
// that have the same actor, address, action and subject.
func (e Event) BuildReadRecord(subject []string) *rpc.AuditRecord {
	record := e.newRecord()
	key := sha256.Sum256(fmt.Appendf(nil, "%q%q", []string{e.Actor, e.Certificate, e.Address, e.Action}, subject))
	if record.ReadKey, record.Values = key[:16], e.Values; len(e.Values) <= maxReadValueCount ||
		proto.Size(record) <= maxReadBytes {
		return record
	}
	// The longest lists come last, so that the record keeps the range of the read.
	getName := func(value string) string { name, _, _ := strings.Cut(value, "="); return name }
	counts := map[string]int{}
	for _, value := range e.Values {
		counts[getName(value)]++
	}
	values := slices.SortedStableFunc(slices.Values(e.Values),
		func(a, b string) int { return cmp.Compare(counts[getName(a)], counts[getName(b)]) })
	record.Values = append(values[:maxReadValueCount],
		fmt.Sprintf("omitted_value_count=%d", len(values)-maxReadValueCount))
	return record
}
