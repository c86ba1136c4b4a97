package service

import (
	"fmt"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	supplyOutageKind   = "supply_outage"
	supplyOutageRemedy = "Waiting will not help: a home without supply has no reading. The meters have returned, " +
		"and need no repair. Such a total becomes finally withheld when it expires."
)

// explainSupply adds to response what the meters of record, a provisional total, have stated about their supply.
func explainSupply(record *ledger.Record, response *rpc.ExplainResponse) {
	if record.NoSupplyCount == 0 {
		return
	}
	response.NoSupplyCount, response.SupplyOutage = record.NoSupplyCount, record.IsSupplyOutage
	response.Detail += fmt.Sprintf(" Missing meters that state a loss of supply, and have no reading: %d.",
		record.NoSupplyCount)
	if record.IsSupplyOutage {
		response.Detail += " They alone put the total below its floor."
		response.Remedy = supplyOutageRemedy
	}
}

// checkSupply reports the supply outages of group for as long as their totals are provisional. It names no meter.
func (b *statusBuilder) checkSupply(group *ledger.Group, openInterval uint32) {
	intervals := group.ListSupplyOutages(openInterval)
	if b.response.SupplyOutageCount += uint64(len(intervals)); len(intervals) > 0 {
		b.appendFinding(&rpc.Finding{
			Kind: supplyOutageKind, NeighborhoodId: group.Id,
			Detail: fmt.Sprintf("Totals that a loss of supply keeps below the floor: %d, from %s to %s.",
				len(intervals), b.formatStart(intervals[0]), b.formatStart(intervals[len(intervals)-1]+1)),
		})
	}
}
