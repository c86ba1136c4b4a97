package inventory

import (
	"strings"
	"testing"
)

func TestPhaseSpellings(t *testing.T) {
	for file, expected := range map[string]string{
		"A|b|C":                                  "A|B|C",
		"L1|l-2|L 3|1|2.0|3":                     "A|B|C|A|B|C",
		"Phase A|phase_b|Ph. C|C phase|ØA":       "A|B|C|C|A",
		"AN|B-N|L3N":                             "A|B|C",
		"\"A\"|(L2)|L3\u2013N|Phase:\u00a0B|A&B": "A|B|C|B|ABC",
		"R|S|T|U|V|W":                            "A|B|C|A|B|C",
		"R|Y|B":                                  "A|B|C",
		"R|W|B":                                  "A|B|C",
		"Red|yellow|White|BLUE":                  "A|B|B|C",
		"ABC|A,B,C|L1+L2+L3|RST|RYB|AB|123":      "ABC|ABC|ABC|ABC|ABC|ABC|ABC",
		"3P|3-phase|three phase|3ph|ABCN":        "ABC|ABC|ABC|ABC|ABC",
		"|n/a|N|X|L4|1P|single phase|-":          "|||||||",
	} {
		rowCounts, labels := map[string]int{}, strings.Split(file, "|")
		for _, text := range labels {
			rowCounts[text]++
		}
		for index, text := range labels {
			labels[index] = selectPhases(rowCounts)[text]
		}
		if actual := strings.Join(labels, "|"); actual != expected {
			t.Errorf("%s gives %s, expected %s", file, actual, expected)
		}
	}
}

func TestColumnOfPhaseCountsGivesNoPhase(t *testing.T) {
	if phases := selectPhases(map[string]int{"1": 400, "3": 100}); phases["1"] != "" || phases["3"] != Polyphase {
		t.Errorf("phases are %q, expected none for 1, and several for 3", phases)
	}
}
