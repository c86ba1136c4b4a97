package segmentkeeper_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/audit"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

func (f *fixture) commitRecords(records ...*rpc.AuditRecord) error {
	return f.commitCommand(
		&ledgerpb.Command{Kind: &ledgerpb.Command_Audit{Audit: &ledgerpb.Audit{}}, AuditRecords: records})
}

// listActions reads every page.
func listActions(reader keyvalue.Reader, request *rpc.ListAuditRequest) (actions []string) {
	for request.After = (&rpc.AuditPosition{}); request.After != nil; {
		page := schemetest.Must(ledger.ReadAudit(reader, request))
		for _, record := range page.Records {
			actions = append(actions, record.Action)
		}
		request.After = page.Next
	}
	return actions
}

// Records arrive also during a proposal, and commands are delayed and repeated.
func TestSealingBoundsTheAuditLogAndChangesNoRead(t *testing.T) {
	const recordCount, padding = 200, 30_000
	for seed := range uint64(4) {
		f := newFixture(seed)
		f.addIntervals(first, first+13)
		var expected []string
		var commands []*ledgerpb.Command
		for startTime := f.Now; len(expected) < recordCount; {
			switch choice := f.random.IntN(40); {
			case choice < 10:
				f.Now = startTime.Add(time.Duration(len(expected)) * time.Second)
				expected = append(expected, fmt.Sprint(len(expected)))
				schemetest.Must(0, f.commitRecords(&rpc.AuditRecord{
					Action: expected[len(expected)-1], Values: []string{strings.Repeat("a", padding)},
				}))
			case choice == 10:
				from := f.random.IntN(len(expected) + 1)
				to := from + f.random.IntN(len(expected)-from+1)
				if actual := listActions(f.getReader(0), &rpc.ListAuditRequest{
					FromUnixMs: startTime.UnixMilli() + 1000*int64(from),
					ToUnixMs:   startTime.UnixMilli() + 1000*int64(to),
				}); !slices.Equal(actual, expected[from:to]) {
					t.Fatalf("seed %d: the records from %d to %d are %v", seed, from, to, actual)
				}
			case choice < 25:
				if command := f.planCommand(f.random.Uint32N(3)); command != nil {
					commands = append(commands, command)
				}
			case len(commands) > 0:
				command := commands[max(len(commands)-1-f.random.IntN(3), 0)]
				if err := f.commitCommand(command); err != nil && !ledger.AsRejection(err).IsTransient {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
		}
		f.runKeepers(voters...)
		storedBytes := 0
		schemetest.Must(0, f.Store.Scan([]byte{0x38}, []byte{0x39}, func(_, value []byte) bool {
			storedBytes += len(value)
			return true
		}))
		if counted := f.Ledger().GetState().Metadata.Audit.UnsealedBytes; storedBytes >= ledger.AuditSealBytes ||
			counted != uint64(storedBytes) || schemetest.Must(f.keepers[0].DeleteUnlisted()) > 0 {
			t.Errorf("seed %d: the database has %d bytes of records and counts %d, or an unlisted file remains",
				seed, storedBytes, counted)
		}
		if actual := listActions(f.getReader(1), &rpc.ListAuditRequest{}); !slices.Equal(actual, expected) {
			t.Errorf("seed %d: the records are %v, expected all in order", seed, actual)
		}
		if _, err := ledger.ReadAudit(f.Store, &rpc.ListAuditRequest{}); !errors.Is(err, ledger.ErrSegmentUnavailable) {
			t.Errorf("seed %d: without segments, a read returned %v", seed, err)
		}
	}
}

func TestRetentionKeepsTheAuditLog(t *testing.T) {
	const end = first + deployment.DefaultRetainedIntervals + 120
	f := newFixture(1)
	f.setPolicy(&rpc.HistoryPolicy{SegmentLength: 108, OutcomeRetention: deployment.DefaultRetainedIntervals})
	schemetest.Must(0, f.commitRecords(
		&rpc.AuditRecord{Action: "first", Values: []string{strings.Repeat("a", ledger.AuditSealBytes)}}))
	f.addIntervals(first, end)
	f.runKeepers(voters...)
	f.passTime(end)
	f.runKeepers(voters...)
	if actual := listActions(f.getReader(2), &rpc.ListAuditRequest{}); len(actual) != 1 ||
		f.getSegmentState().OutcomesDeletedBefore == 0 || f.listSegments()[0].Audit == nil {
		t.Errorf("the records are %v and the state %v, expected a sealed record and a deletion", actual,
			f.getSegmentState())
	}
}

func TestEqualReadsHaveOneRecordInEachHour(t *testing.T) {
	f := newFixture(1)
	f.Now = f.Now.Truncate(time.Hour).Add(time.Hour)
	for range 3 * 6 {
		for _, action := range []string{"a", "b"} {
			schemetest.Must(0, f.commitRecords(audit.Event{Action: action}.BuildReadRecord(nil)))
		}
		f.Now = f.Now.Add(10 * time.Minute)
	}
	keyCount := 0
	schemetest.Must(0, f.Store.Scan([]byte{0x39}, []byte{0x3a}, func(_, _ []byte) bool {
		keyCount++
		return true
	}))
	if actual := strings.Join(listActions(f.Store, &rpc.ListAuditRequest{}), ""); actual != "ababab" || keyCount != 2 {
		t.Errorf("the records are %q with %d stored keys, expected ababab and 2", actual, keyCount)
	}
}

func TestNothingIsRecordedBeforeTheFinalization(t *testing.T) {
	f := newFixture(1)
	f.Center = centertest.NewUnfinalizedCenter(centertest.NewSpec(0, 10))
	schemetest.Must(f.CommitChange(&rpc.ApplyRequest{AuditRecords: []*rpc.AuditRecord{{Action: "change"}}}))
	if f.commitRecords(&rpc.AuditRecord{}) == nil || f.Ledger().GetState().Metadata.Audit != nil ||
		listActions(f.Store, &rpc.ListAuditRequest{}) != nil {
		t.Errorf("cluster version 4 has the state %v, expected none", f.Ledger().GetState().Metadata.Audit)
	}
}
