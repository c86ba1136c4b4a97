package wire

import (
	"math"
	"reflect"
	"testing"
)

func TestStatementIsParsedOnlyAlone(t *testing.T) {
	statement := NoSupply{First: 100, Count: 3}
	valid := Answer{Interval: 103, NoSupply: statement}
	if parsed, err := ParseAnswer(valid.Append(nil), 1); err != nil || !reflect.DeepEqual(parsed, valid) {
		t.Errorf("the statement is parsed as %+v with error %v", parsed, err)
	}
	for name, answer := range map[string]Answer{
		"a sequence":       {Sequence: 1, Interval: 103, NoSupply: statement},
		"another flag":     {Interval: 103, AwaitsRoster: true, NoSupply: statement},
		"a report":         {Interval: 103, NoSupply: statement, Reports: []Report{{103, []byte{1}}}},
		"another interval": {Interval: 104, NoSupply: statement},
		"an overflow":      {Interval: 1, NoSupply: NoSupply{First: math.MaxUint32, Count: 2}},
	} {
		if _, err := ParseAnswer(answer.Append(nil), 1); err == nil {
			t.Errorf("a statement with %s is accepted", name)
		}
	}
}
