package inventory

import (
	"fmt"
	"regexp"
	"strings"

	"fogsum.example/fogsum/internal/platform/table"
	"fogsum.example/fogsum/internal/protocol/partition"
)

// Polyphase is the phase of a meter that is connected to several.
const Polyphase = "ABC"

// minPhaseCountRows is the number of rows with the phase 1 or 3, and no other, that shows a column of phase counts.
const minPhaseCountRows = 50

var (
	// The header "phases" usually has their number, so it stays a description.
	labelColumns = []table.Column{
		{
			Name: "phase", Synonyms: []string{"meter_phase", "phase_code", "phase_id", "connected_phase", "phasing"},
			Optional: true,
		},
		{
			Name: "tariff_class", Optional: true,
			Synonyms: []string{"tariff", "tariff_code", "tariff_type", "tariff_name", "rate_class", "rate_code"},
		},
	}

	punctuationPattern = regexp.MustCompile(`[\pP\pZ\s+|]`)
	// phasePattern matches a phase in upper case and without punctuation, with an optional neutral.
	phasePattern = regexp.MustCompile(`^(?:PHASE|FASE|PH|Φ|Ø)?(.+?)N?(?:PHASE)?$`)
	// polyphasePattern matches several phases, or their number.
	polyphasePattern = regexp.MustCompile(`^([ABC]{2,3}|[RST]{2,3}|[UVW]{2,3}|[RYWB]{2,3}|(L?[123]){2,3})N?$|` +
		`^(PHASE)?(ABC|RST|L1L2L3|123)$|^(3|THREE|POLY|2|TWO)(P|PH|PHASES?|Φ|Ø)$|^(THREE|ALL)$`)
	singlePhasePattern = regexp.MustCompile(`^(1|SINGLE|ONE)(P|PH|PHASE|Φ|Ø)$`)

	phaseByName = map[string]string{
		"A": "A", "1": "A", "L1": "A", "R": "A", "U": "A", "RED": "A",
		"B": "B", "2": "B", "L2": "B", "S": "B", "V": "B", "YELLOW": "B", "Y": "B", "WHITE": "B",
		"C": "C", "3": "C", "L3": "C", "T": "C", "W": "C", "BLUE": "C",
	}
)

// Labels are the cells of a row that may become its meter's label. Each is "" if its cell is empty or invalid.
type Labels struct {
	// Phase is "A", "B", "C" or Polyphase.
	Phase, TariffClass string
}

// Get returns the label of kind.
func (l Labels) Get(kind partition.Kind) string {
	if kind == partition.Phase {
		return l.Phase
	}
	return l.TariffClass
}

// mergeRepeated takes the labels of another row of the same meter. Some systems list a meter once for each phase.
func (l *Labels) mergeRepeated(other Labels) {
	if l.Phase == "" {
		l.Phase = other.Phase
	} else if other.Phase != "" && simplifyPhase(other.Phase) != simplifyPhase(l.Phase) {
		l.Phase = Polyphase
	}
}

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

// selectPhases returns the label of each spelling in rowCounts. The file as a whole says what B, W, 1 and 3 mean.
func selectPhases(rowCounts map[string]int) map[string]string {
	counts, phases := map[string]int{}, map[string]string{}
	for text, rowCount := range rowCounts {
		counts[simplifyPhase(text)] += rowCount
	}
	hasColors := counts["A"]+counts["C"] == 0 && counts["R"]+counts["Y"] > 0
	hasPhaseCounts := counts["1"]+counts["3"] >= minPhaseCountRows
	for name := range counts {
		hasPhaseCounts = hasPhaseCounts && (name == "1" || name == "3" || phaseByName[name] == "")
	}
	for text := range rowCounts {
		switch name := simplifyPhase(text); {
		case name == Polyphase || name == "3" && hasPhaseCounts:
			phases[text] = Polyphase
		case name == "1" && hasPhaseCounts:
		case name == "B" && hasColors:
			phases[text] = phaseByName["BLUE"]
		case name == "W" && hasColors && counts["U"]+counts["V"] == 0:
			phases[text] = phaseByName["WHITE"]
		default:
			phases[text] = phaseByName[name]
		}
	}
	return phases
}

// normalizeLabels replaces each cell by its label. An invalid one is an error only in a row of ActionLabel.
func (f *ChangeFile) normalizeLabels() error {
	rowCounts := map[string]int{}
	for index, count := range f.countSharedRows() {
		if count > 0 {
			rowCounts[f.shared[index].labels.Phase] += count
		}
	}
	phases, errs := selectPhases(rowCounts), make([]error, len(f.shared))
	for index := range f.shared {
		labels := &f.shared[index].labels
		written := *labels
		if labels.Phase = phases[written.Phase]; labels.Phase == "" && written.Phase != "" {
			errs[index] = fmt.Errorf("phase is %.40q, expected a conductor such as A, L2 or T, or ABC", written.Phase)
		}
		if written.TariffClass != "" {
			if problem := partition.ValidateLabel(written.TariffClass); problem != nil {
				labels.TariffClass, errs[index] = "", fmt.Errorf("tariff_class: %w", problem)
			}
		}
	}
	var rowErrors ErrorList
	invalidCount := 0
	for index := range f.count {
		err := errs[f.getRow(index).sharedIndex]
		if err == nil {
			continue
		}
		change := f.Get(index)
		if err = fmt.Errorf("%s row %d: %w", f.Path, change.RowNumber, err); change.Action == ActionLabel {
			rowErrors.Add(err)
		} else if invalidCount++; invalidCount == 1 {
			f.LabelWarning = err.Error()
		}
	}
	if invalidCount > 0 {
		f.LabelWarning = fmt.Sprintf("rows whose label is ignored: %d; the first is %s", invalidCount, f.LabelWarning)
	}
	return rowErrors.Join()
}
