package service

import (
	"fmt"
	"strings"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const noReactiveRemedy = "Update or swap the meters that do not measure reactive energy, or end it with " +
	"fogsum roster rotate --reactive=false."

// explainReactive adds to response the reactive energy of record, and its missing meters that do not measure any.
// r is the roster of record.Slots, or nil.
func explainReactive(
	reader keyvalue.Reader, record *ledger.Record, r *roster.Roster, response *rpc.ExplainResponse,
) error {
	appendSentence := func(text *string, sentence string) { *text = strings.TrimSpace(*text + " " + sentence) }
	if record.Reactive.IsPresent {
		appendSentence(&response.Detail, fmt.Sprintf("The reactive energy is %d varh.", record.Reactive.TotalVarh))
	}
	if r == nil || !r.HasReactive {
		return nil
	}
	stated, err := ledger.ReadCapabilities(reader, r.Neighborhood)
	var lackingIDs []string
	for slot := range findMissingSlots(r, record).All() {
		if c := stated.Get(r.Members[slot].Key); c != 0 && !c.Has(wire.CapabilityReactive) {
			lackingIDs = append(lackingIDs, r.Members[slot].ID)
		}
	}
	if len(lackingIDs) > 0 {
		appendSentence(&response.Detail, fmt.Sprintf("Missing meters that do not measure the reactive energy which "+
			"the roster asks for: %d, such as %q.", len(lackingIDs), lackingIDs[0]))
		appendSentence(&response.Remedy, noReactiveRemedy)
	}
	return err
}
