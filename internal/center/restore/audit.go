package restore

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"fogsum.example/fogsum/internal/center/audit"
	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// salvageAudit adds the records of later that follow after, so that an undone change stays in the audit log.
func (r *Replica) salvageAudit(after *rpc.AuditPosition, later *Replica, result *Result) error {
	for after != nil {
		page, err := ledger.ReadAudit(later.tx, &rpc.ListAuditRequest{After: after})
		if errors.Is(err, ledger.ErrSegmentUnavailable) {
			result.Warnings = append(result.Warnings,
				fmt.Sprintf("the audit records after number %d are unreadable: %v", after.Sequence, err))
			return nil
		} else if err != nil {
			return err
		} else if err := r.service.Ledger().ImportAuditRecords(r.tx, page.Records); err != nil {
			return err
		}
		after = page.Next
	}
	return nil
}

// importAuditFile adds the audit records of a segment, also those before a failed read.
func (r *Replica) importAuditFile(file keyvalue.Reader) error {
	var records []*rpc.AuditRecord
	scanErr := ledger.ScanAuditRecords(file, func(record *rpc.AuditRecord) error {
		records = append(records, record)
		return nil
	})
	if len(records) == 0 {
		return scanErr
	} else if err := r.service.Ledger().ImportAuditRecords(r.tx, records); err != nil {
		return err
	}
	return scanErr
}

// recordRestore appends the last record before those of the restored center.
func (r *Replica) recordRestore(options Options, restoration ledger.Restoration, result *Result) error {
	event := audit.Event{Actor: audit.FormatLocalActor(options.User), Action: "restore", Values: []string{
		audit.FormatValue("last_index", strconv.FormatUint(result.LastIndex, 10)),
		audit.FormatValue("stopped_at", restoration.Stopped.UTC().Format(time.RFC3339)),
	}}
	addValue := func(isSet bool, name, text string) {
		if isSet {
			event.Values = append(event.Values, audit.FormatValue(name, text))
		}
	}
	addValue(options.sourcePath != "", "source", options.sourcePath)
	addValue(options.UntilIndex != 0, "until", strconv.FormatUint(options.UntilIndex, 10))
	addValue(options.UntilGeneration != 0, "until_generation", strconv.Itoa(options.UntilGeneration))
	addValue(options.AfterHistory != 0, "after_history", strconv.FormatUint(options.AfterHistory, 10))
	addValue(options.KeepsTokens, "keep_tokens", "true")
	addValue(options.IsDrill, "drill", "true")
	for _, file := range options.SignedFiles {
		addValue(true, "rosters", file.Path)
	}
	for _, parent := range options.SegmentParents {
		addValue(true, "segments", parent)
	}
	for _, token := range result.RevokedTokens {
		addValue(true, "revoked_token_names", token.Name)
	}
	return r.service.Ledger().AppendRestoreRecords(r.tx, event.BuildRecords(), restoration.Now)
}
