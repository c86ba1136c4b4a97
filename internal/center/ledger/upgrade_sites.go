package ledger

// Cluster version 4 has no SiteWithdrawal, and infers a withdrawal from a SiteChange. Its log entries must have the
// same effect as on a node of that release, so nothing here may change. admin.Client sends no entry that it affects.

import (
	"slices"

	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// inferFormat4Withdrawal clears, in change and in the stored change of its interval, each field that change sets back
// to the previous value. Otherwise that field would undo any change that precedes it. Another field with the previous
// value is kept, because it may postpone a change from the interval earliest on.
func (g *Group) inferFormat4Withdrawal(change *rpc.SiteChange, earliest uint32) {
	index := slices.IndexFunc(g.SiteChanges, func(stored *rpc.SiteChange) bool {
		return stored.FirstInterval == change.FirstInterval
	})
	if index <= 0 {
		return
	}
	stored, history := g.SiteChanges[index], site.BuildHistory(g.SiteChanges)
	// Without a withdrawn change before it, an equal change is a repeated command, and no withdrawal of a return.
	wasWithdrawn, followsWithdrawal := isWithdrawn(stored), slices.ContainsFunc(g.SiteChanges[1:index], isWithdrawn)
	withdrawField := func(value, storedValue *string, getField func(*site.Site) string) {
		if *value == "" || *value != getField(history.FindSite(change.FirstInterval-1)) {
			return
		}
		mayPostpone := slices.ContainsFunc(history, func(s site.Site) bool {
			return earliest <= s.FirstInterval && s.FirstInterval < change.FirstInterval &&
				getField(history.FindSite(s.FirstInterval-1)) != *value
		})
		if *storedValue != "" && *storedValue != *value ||
			!mayPostpone && (wasWithdrawn || followsWithdrawal && *storedValue == *value) {
			*value, *storedValue = "", ""
		}
	}
	withdrawField(&change.Name, &stored.Name, func(s *site.Site) string { return s.Name })
	withdrawField(&change.Feeder, &stored.Feeder, func(s *site.Site) string { return s.Feeder })
	withdrawField(&change.Substation, &stored.Substation, func(s *site.Site) string { return s.Substation })
}

func isWithdrawn(stored *rpc.SiteChange) bool {
	return stored.Name+stored.Feeder+stored.Substation == "" && !stored.ClearsFeeder
}
