package audit_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"unicode"

	"github.com/google/go-cmp/cmp"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/audit"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

var describer = audit.Describer{
	Timing:             deployment.DefaultTiming(),
	FindNeighborhoodID: func(number uint32) string { return map[uint32]string{0: "elm"}[number] },
}

func TestValuesNameEverythingButSecrets(t *testing.T) {
	for _, c := range []struct {
		request  proto.Message
		expected []string
	}{
		{&rpc.ApplyRequest{
			FogNodes: []*rpc.FogNode{{Name: "north 1", Key: []byte{1, 2}}},
			Rosters:  [][]byte{centertest.NewFleet().SignRoster(centertest.NewSpec(0, 10)), {1}},
			Tokens: []*rpc.Token{
				{Name: "billing", Hash: []byte("secret"), Scopes: []string{"totals", "meters"}, ExpiryUnixMs: 1000},
			},
			SiteChanges:    []*rpc.SiteChange{{FirstInterval: 4, Feeder: "f-2"}},
			DismissedHolds: []uint32{0, 7}, ExpectedChangeCount: new(uint64(3)), HasArchive: new(false),
			Standby: &rpc.AddressList{}, AuditRecords: []*rpc.AuditRecord{{Actor: "forged"}},
		}, []string{
			`fog_nodes={node=0 name="north 1" key=0102}`,
			"rosters={neighborhood=elm epoch=1 version=1 first_interval=1970-01-02T01:00:00Z member_count=10}",
			"rosters=invalid", "tokens={name=billing scopes=[totals meters] expiry_unix_ms=1970-01-01T00:00:01Z}",
			"site_changes={neighborhood=elm first_interval=1970-01-01T01:00:00Z feeder=f-2}",
			"dismissed_holds=elm", "dismissed_holds=#7", "has_archive=false", "standby={}",
		}},
		{&rpc.RemoveCenterNodeRequest{ExpectedMembershipIndex: 9}, []string{"node=0"}},
	} {
		if diff := cmp.Diff(c.expected, describer.ListValues(c.request)); diff != "" {
			t.Errorf("%T (-expected +actual):\n%s", c.request, diff)
		}
	}
}

func TestTextIsBoundedAndCannotPassForOtherValues(t *testing.T) {
	for _, text := range []string{"a b=c", "a\nb", "a\n", "\x1b[2J", "\xff", "\u202e", "", strings.Repeat("a", 1<<20)} {
		value := audit.FormatValue("id", text)
		isUnprintable := func(r rune) bool { return !unicode.IsPrint(r) || r == unicode.ReplacementChar }
		if !strings.HasPrefix(value, `id="`) || len(value) > 400 || strings.ContainsFunc(value, isUnprintable) {
			t.Errorf("%.20q gives %.100q, expected short, quoted and printable text", text, value)
		}
	}
}

func TestLargeChangeKeepsEveryValueAndALargeReadItsKey(t *testing.T) {
	event := audit.Event{Actor: "operator-0"}
	for index := range 50_000 {
		event.Values = append(event.Values, fmt.Sprint("node=", index))
	}
	var values []string
	for _, record := range event.BuildRecords() {
		if values = append(values, record.Values...); proto.Size(record) > 100_000 || record.Actor != event.Actor {
			t.Errorf("a record has %d bytes and the actor %q", proto.Size(record), record.Actor)
		}
	}
	read, other := event.BuildReadRecord(event.Values), event.BuildReadRecord(event.Values[:49_999])
	if !slices.Equal(values, event.Values) || read.Values[len(read.Values)-1] != "omitted_value_count=49900" ||
		bytes.Equal(read.ReadKey, other.ReadKey) {
		t.Errorf("the change has %d values and the read %d, expected all and 101", len(values), len(read.Values))
	}
}

func TestOneLargeValueIsSplitAndAStoredOneIsCut(t *testing.T) {
	change := &rpc.FeederChange{Name: "feeder-1"}
	for index := range uint32(200_000) {
		change.Ratings = append(change.Ratings, &rpc.FeederRating{FirstInterval: index + 1, Watts: 2_000_000})
	}
	event := audit.Event{Values: describer.ListValues(&rpc.ApplyRequest{FeederChanges: []*rpc.FeederChange{change}})}
	var parts []string
	for _, record := range event.BuildRecords() {
		if parts = append(parts, record.Values...); proto.Size(record) > 140_000 {
			t.Fatalf("a record has %d bytes, expected at most 140,000", proto.Size(record))
		}
	}
	if strings.ReplaceAll(strings.Join(parts, " "), "continued=", "") != event.Values[0] {
		t.Errorf("the %d parts differ from the value", len(parts))
	}
	stored := &rpc.AuditRecord{Values: event.Values}
	audit.ShortenRecord(stored)
	if proto.Size(stored) > 5<<20 || !strings.Contains(stored.Values[0], " omitted_byte_count=") {
		t.Errorf("the listed record has %d bytes, expected at most 5 MiB and the omitted count", proto.Size(stored))
	}
}

func TestReadKeepsItsRangeBehindAnyFilter(t *testing.T) {
	for filterCount, expectedCount := range map[int]int{4800: 4801, 50_000: 101} {
		event := audit.Event{Values: append(slices.Repeat([]string{"feeder=feeder-1"}, filterCount), "from=2027")}
		if values := event.BuildReadRecord(nil).Values; len(values) != expectedCount ||
			!slices.Contains(values, "from=2027") {
			t.Errorf("%d feeders give %d values, expected %d with the range", filterCount, len(values), expectedCount)
		}
	}
}

func TestAmendmentHasItsOwnStartAndSize(t *testing.T) {
	fleet, spec := centertest.NewFleet(), centertest.NewSpec(0, 60)
	amended := fleet.SignAmendment(schemetest.Must(roster.Parse(fleet.SignRoster(spec))), roster.Amendment{
		Interval: 120, IssuedInterval: 110, Add: []roster.Member{centertest.NewMember("new")},
		Remove: []string{spec.Members[0].ID, spec.Members[1].ID},
	})
	expected := "rosters={neighborhood=elm epoch=1 version=2 first_interval=1970-01-02T06:00:00Z member_count=59}"
	if values := describer.ListValues(&rpc.ApplyRequest{Rosters: [][]byte{amended}}); values[0] != expected {
		t.Errorf("the value is %s, expected %s", values[0], expected)
	}
}
