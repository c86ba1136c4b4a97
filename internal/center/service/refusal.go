package service

import (
	"fmt"
	"slices"
	"strings"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// explainRefusal keeps response from blaming meters that have been missing since the epoch of r began. A running meter
// that refuses its roster sends no report, so only its own log tells it from a dead one. r may be nil.
func (s *Service) explainRefusal(
	reader keyvalue.Reader, group *ledger.Group, record *ledger.Record, r *roster.Roster, response *rpc.ExplainResponse,
) {
	if r == nil || !strings.Contains(response.Remedy, "Repair") {
		return
	}
	records := []*ledger.Record{record}
	// Without the epoch's first record, which may be pending or unreadable, every missing meter is in doubt.
	if first, _ := ledger.ReadRecord(reader, group.Number, r.FirstInterval); first != nil &&
		first.Epoch == record.Epoch && hasReportedSlots(first) {
		records = append(records, first)
	}
	if slots := slices.Collect(findMissingSlots(r, records...).All()); len(slots) > 0 {
		response.Remedy = fmt.Sprintf("Meters that may have been missing since their epoch began: %d, such as %q. "+
			"If their logs have the event refused, they are running, and need a new epoch (fogsum roster rotate). "+
			"Otherwise: %s", len(slots), r.Members[slots[0]].ID, response.Remedy)
	}
}
