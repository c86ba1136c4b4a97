package admin

import (
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestChangeAtV4OmitsOnlyFieldsThatItCannotWithdraw(t *testing.T) {
	stored := []*rpc.SiteChange{{Name: "oak", Feeder: "f1", Substation: "north"}, {FirstInterval: 20, Feeder: "f2"}}
	for name, test := range map[string]struct {
		change   *rpc.SiteChange
		expected []string
	}{
		"new feeder": {&rpc.SiteChange{FirstInterval: 10, Feeder: "f3", Substation: "north"}, []string{"f3"}},
		"repetition": {&rpc.SiteChange{FirstInterval: 30, Feeder: "f2", Substation: "north"}, nil},
		"withdrawal": {&rpc.SiteChange{FirstInterval: 20, Feeder: "f1", Substation: "north"}, []string{"f1"}},
	} {
		var values []string
		remaining := omitUnchangedFields(stored, test.change)
		for _, entry := range site.ListEntries(remaining...) {
			values = append(values, entry.Value)
		}
		if !slices.Equal(values, test.expected) || len(remaining) != len(test.expected) {
			t.Errorf("%s: the remaining changes are %v, expected the values %v", name, remaining, test.expected)
		}
	}
}
