package inventory

// Some letters mean different conductors in different utilities: B is the second of A, B, C, and the third of R, Y, B.
// The first file that shows the utility's naming sets it, and the planner stores it.
//
// Invariant: under a stored naming, the other rows of a file can make a spelling ambiguous, but never change its label.

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

const (
	// minPhaseCountRows is the number of rows with the phase 1 or 3, and no other, that shows a column of phase counts.
	minPhaseCountRows = 50
	// countNaming is the naming of such a column.
	countNaming PhaseNaming = "13"
)

// PhaseNaming has the letters or digits with which a utility names its phases, in ascending order. It is "" if no file
// has shown them yet.
type PhaseNaming string

// phaseMeaning is the label of a character in a naming that has all the characters of one of evidence.
type phaseMeaning struct {
	label    string
	evidence []string
}

// parsedPhase has no label if the cell is empty, or if err says why it has none.
type parsedPhase struct {
	label string
	err   error
}

var (
	punctuationPattern = regexp.MustCompile(`[\pP\pZ\s+|]`)
	// phasePattern matches a phase in upper case and without punctuation, with an optional neutral.
	phasePattern = regexp.MustCompile(`^(?:PHASE|FASE|PH|Φ|Ø)?(.+?)N?(?:PHASE)?$`)
	// polyphasePattern matches several phases, or their number.
	polyphasePattern = regexp.MustCompile(`^([ABC]{2,3}|[RST]{2,3}|[UVW]{2,3}|[RYWB]{2,3}|(L?[123]){2,3})N?$|` +
		`^(PHASE)?(ABC|RST|L1L2L3|123)$|^(3|THREE|POLY|2|TWO)(P|PH|PHASES?|Φ|Ø)$|^(THREE|ALL)$`)
	singlePhasePattern = regexp.MustCompile(`^(1|SINGLE|ONE)(P|PH|PHASE|Φ|Ø)$`)

	// phaseByName has the names that mean one conductor everywhere.
	phaseByName = map[string]string{
		"A": "A", "L1": "A", "R": "A", "RED": "A",
		"2": "B", "L2": "B", "V": "B", "Y": "B", "YELLOW": "B", "WHITE": "B",
		"C": "C", "L3": "C", "BLUE": "C", Polyphase: Polyphase,
	}
	// meaningsByName has the others. S and T also stand for single-phase and three-phase, as 1 and 3 do, and U for
	// unknown.
	meaningsByName = map[string][]phaseMeaning{
		"B": {{"B", []string{"A", "C"}}, {"C", []string{"R", "Y"}}},
		"W": {{"B", []string{"RB"}}, {"C", []string{"V"}}},
		"S": {{"B", []string{"R"}}}, "T": {{"C", []string{"RS"}}}, "U": {{"A", []string{"V"}}},
		"1": {{"A", []string{"2"}}}, "3": {{"C", []string{"2"}}},
	}

	errAmbiguousPhase = errors.New("write L1, L2 or L3, or ABC for several phases")
)

// simplifyPhase returns the name of a single phase without its decoration, Polyphase, or "".
func simplifyPhase(text string) string {
	text = strings.TrimSuffix(strings.ToUpper(text), ".0")
	text = punctuationPattern.ReplaceAllString(text, "")
	switch match := phasePattern.FindStringSubmatch(text); {
	case polyphasePattern.MatchString(text):
		return Polyphase
	case match == nil || singlePhasePattern.MatchString(text):
		return ""
	default:
		return match[1]
	}
}

func isPhaseName(name string) bool { return phaseByName[name] != "" || meaningsByName[name] != nil }

// mergePhases returns the phase of a meter that has two rows. Some systems list a meter once for each phase.
func mergePhases(first, second string) string {
	switch firstName, secondName := simplifyPhase(first), simplifyPhase(second); {
	case first == "" || !isPhaseName(firstName) && isPhaseName(secondName):
		return second
	case !isPhaseName(secondName) || firstName == secondName ||
		phaseByName[firstName] != "" && phaseByName[firstName] == phaseByName[secondName]:
		return first
	}
	return Polyphase
}

// listLabels returns each label that name, which is in meaningsByName, can have under n.
func (n PhaseNaming) listLabels(name string) (labels []string) {
	for _, meaning := range meaningsByName[name] {
		if slices.ContainsFunc(meaning.evidence, func(required string) bool {
			return strings.Trim(required, string(n)) == ""
		}) {
			labels = append(labels, meaning.label)
		}
	}
	return labels
}

// findNaming returns the naming that the rows of one file show by themselves, and whether they count the phases.
func findNaming(rowCounts map[string]int) (_ PhaseNaming, countsPhases bool) {
	counts := map[string]int{}
	for text, rowCount := range rowCounts {
		if name := simplifyPhase(text); len(name) == 1 && isPhaseName(name) {
			counts[name] += rowCount
		} else if name == "L2" {
			counts["2"] += rowCount
		}
	}
	naming := PhaseNaming(strings.Join(slices.Sorted(maps.Keys(counts)), ""))
	return naming, strings.Trim(string(naming), string(countNaming)) == "" &&
		counts["1"]+counts["3"] >= minPhaseCountRows
}

// selectPhases returns the phase of each spelling in rowCounts, and the naming after that file.
func (n PhaseNaming) selectPhases(rowCounts map[string]int) (map[string]parsedPhase, PhaseNaming) {
	shown, countsPhases := findNaming(rowCounts)
	if n == "" && countsPhases {
		n = countNaming
	}
	phases, isUsed, isAmbiguous := map[string]parsedPhase{}, map[string]bool{}, false
	for text := range rowCounts {
		phase, name := n.parsePhase(text, shown, countsPhases), simplifyPhase(text)
		if phases[text] = phase; len(name) == 1 && phase.label != "" {
			isUsed[name] = true
		}
		isAmbiguous = isAmbiguous || errors.Is(phase.err, errAmbiguousPhase)
	}
	if n == "" && len(isUsed) > 1 && !isAmbiguous {
		n = PhaseNaming(strings.Join(slices.Sorted(maps.Keys(isUsed)), ""))
	}
	return phases, n
}

// parsePhase reads a cell of a file for which findNaming has returned shown and countsPhases.
func (n PhaseNaming) parsePhase(text string, shown PhaseNaming, countsPhases bool) parsedPhase {
	name, known := simplifyPhase(text), n+shown
	labels, storedLabels := known.listLabels(name), n.listLabels(name)
	isCount := (name == "1" || name == "3") && len(storedLabels) == 0 &&
		(countsPhases || n == countNaming && len(labels) == 0)
	switch {
	case text == "" || phaseByName[name] != "":
		return parsedPhase{label: phaseByName[name]}
	case isCount && name == "3":
		return parsedPhase{label: Polyphase}
	case len(labels) == 1:
		return parsedPhase{label: labels[0]}
	case len(labels) > 1:
		return parsedPhase{err: fmt.Errorf("phase %.40q is ambiguous, because this file and the earlier ones (%q) mix "+
			"namings; %w", text, n, errAmbiguousPhase)}
	// Beside the letters of a naming, a letter such as U is no conductor.
	case !isPhaseName(name) || isCount || len(meaningsByName[name]) == 1 && strings.ContainsAny(string(known), "ACRY"):
		return parsedPhase{err: fmt.Errorf("phase is %.40q, expected a conductor such as A or L2, or ABC", text)}
	}
	return parsedPhase{err: fmt.Errorf("phase %.40q is ambiguous, because utilities differ in what it means; %w",
		text, errAmbiguousPhase)}
}
