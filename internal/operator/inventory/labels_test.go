package inventory

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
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
		phases, _ := PhaseNaming("").selectPhases(rowCounts)
		for index, text := range labels {
			labels[index] = phases[text].label
		}
		if actual := strings.Join(labels, "|"); actual != expected {
			t.Errorf("%s gives %s, expected %s", file, actual, expected)
		}
	}
}

func TestColumnOfPhaseCountsGivesNoPhase(t *testing.T) {
	phases, naming := PhaseNaming("").selectPhases(map[string]int{"1": 400, "3": 100})
	later, _ := naming.selectPhases(map[string]int{"3": 1})
	if phases["1"].label != "" || phases["3"].label != Polyphase || later["3"].label != Polyphase {
		t.Errorf("phases are %v and then %v, expected none for 1, and several for 3", phases, later)
	}
}

// Each case is a sequence of files. In the labels of the last, "?" stands for an ambiguous cell.
func TestPhaseLetterKeepsItsMeaningAcrossFiles(t *testing.T) {
	for files, expected := range map[string]string{
		"R|Y|B B": "C", "A|B|C B": "B", "R|W|B W": "B", "U|V|W W": "C", "R|S|T S|T": "B|C", "1|2|3 3": "C",
		"L1|L2|L3 B": "?", "A B": "?", "B": "?", "W": "?", "3": "?", "S|T": "?|?",
		"R|Y|B R|Y|B|A": "A|B|?|A", "R|Y|B A|B|C": "A|?|C", "R|Y|B A|C B": "C", "A|B|C|R|Y": "A|?|C|A|B",
		"A|B|U": "A|B|", "A|B|C 1|3": "|",
	} {
		var naming PhaseNaming
		var labels []string
		for file := range strings.FieldsSeq(files) {
			rowCounts := map[string]int{}
			labels = strings.Split(file, "|")
			for _, text := range labels {
				rowCounts[text]++
			}
			phases, next := naming.selectPhases(rowCounts)
			naming = next
			for index, text := range labels {
				if labels[index] = phases[text].label; errors.Is(phases[text].err, errAmbiguousPhase) {
					labels[index] = "?"
				}
			}
		}
		if actual := strings.Join(labels, "|"); actual != expected {
			t.Errorf("%s gives %s, expected %s", files, actual, expected)
		}
	}
}

func TestRepeatedRowsGiveOneLabelInAnyOrder(t *testing.T) {
	for cells, expected := range map[string]Labels{
		"L1,flat|L1,heat|L1,flat": {"A", ""}, "L1,|A,flat|x,FLAT": {"A", "flat"}, "L1,flat|L2,": {Polyphase, "flat"},
	} {
		rows := strings.Split(cells, "|")
		for range 2 {
			slices.Reverse(rows)
			text := "meter,neighborhood,phase,tariff\nm,n," + strings.Join(rows, "\nm,n,")
			file := schemetest.Must(ReadExport(writeCSV(t, text), ""))
			schemetest.Must(file.NormalizeLabels("", true))
			labels := file.Get(0).Labels
			labels.TariffClass = strings.ToLower(labels.TariffClass)
			if labels != expected || (len(file.LabelConflicts) > 0) != (expected.TariffClass == "") {
				t.Errorf("%q give %v and the conflicts %q, expected %v", rows, labels, file.LabelConflicts, expected)
			}
		}
	}
}

func TestPlaceholderIsNoTariffClass(t *testing.T) {
	for cell, expected := range map[string]string{
		"NA": "", "#N/A": "", "None": "", "N/A": "", "Null": "", "-": "", "#REF!": "", "NA-1": "NA-1", "E7": "E7",
	} {
		file := schemetest.Must(ReadExport(writeCSV(t, "meter,neighborhood,tariff\nm,n,"+cell+"\n"), ""))
		schemetest.Must(file.NormalizeLabels("", false))
		if class := file.Get(0).Labels.TariffClass; class != expected || (file.LabelWarning != "") != (expected == "") {
			t.Errorf("%q gives the class %q and the warning %q, expected %q", cell, class, file.LabelWarning, expected)
		}
	}
}
