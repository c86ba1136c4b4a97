package export

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"fogsum.example/fogsum/client"
)

func TestRollupLinesEqualThoseOfTheJSONLibrary(t *testing.T) {
	var actual, expected bytes.Buffer
	writer := newRollupLinesWriter(&actual)
	reference := newJSONLinesWriter[client.Rollup](&expected, func(string) bool { return true })
	for _, zone := range []*time.Location{time.FixedZone("", 0), time.UTC, time.FixedZone("", 20_700)} {
		start := time.Date(2027, 1, 4, 0, 0, 0, 500_000_000, zone)
		gaps := []client.Gap{
			{Neighborhood: "n0", Start: start, End: start.Add(time.Hour), Status: "pending"},
			{Neighborhood: "\"é\\<\n", Start: start, End: start.Add(time.Minute), Reason: "dropout", Final: true},
		}
		for _, missing := range [][]client.Gap{gaps, gaps[1:], gaps[:0], nil} {
			row := client.Rollup{Feeder: string(gapListStart), Start: start, Missing: missing}
			if err := errors.Join(writer.Write(&row), reference.Write(&row)); err != nil {
				t.Fatal(err)
			}
		}
	}
	if actual.String() != expected.String() {
		t.Errorf("the lines are\n%s, expected\n%s", &actual, &expected)
	}
}
