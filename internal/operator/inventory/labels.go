package inventory

import (
	"cmp"
	"errors"
	"fmt"

	"fogsum.example/fogsum/internal/platform/table"
	"fogsum.example/fogsum/internal/protocol/partition"
)

// Polyphase is the phase of a meter that is connected to several.
const Polyphase = "ABC"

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

// NormalizeLabels replaces each cell by its label, and returns the naming that later files are read with. An invalid
// label is an error only in a row of ActionLabel. So is an ambiguous one, unless refusesAmbiguous.
func (f *ChangeFile) NormalizeLabels(naming PhaseNaming, refusesAmbiguous bool) (PhaseNaming, error) {
	rowCounts := map[string]int{}
	for index, count := range f.countSharedRows() {
		if count > 0 {
			rowCounts[f.shared[index].labels.Phase] += count
		}
	}
	phases, naming := naming.selectPhases(rowCounts)
	errs := make([]error, len(f.shared))
	for index := range f.shared {
		labels := &f.shared[index].labels
		phase := phases[labels.Phase]
		if labels.Phase, errs[index] = phase.label, phase.err; labels.TariffClass != "" {
			if problem := checkTariffClass(labels.TariffClass); problem != nil {
				labels.TariffClass, errs[index] = "", cmp.Or(phase.err, fmt.Errorf("tariff_class: %w", problem))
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
		if err = fmt.Errorf("%s row %d: %w", f.Path, change.RowNumber, err); change.Action == ActionLabel ||
			refusesAmbiguous && errors.Is(err, errAmbiguousPhase) {
			rowErrors.Add(err)
		} else if invalidCount++; invalidCount == 1 {
			f.LabelWarning = err.Error()
		}
	}
	if invalidCount > 0 {
		f.LabelWarning = fmt.Sprintf("rows whose label is ignored: %d; the first is %s", invalidCount, f.LabelWarning)
	}
	return naming, rowErrors.Join()
}

// checkTariffClass fails if class is no valid label, or is what a program writes in place of a value.
func checkTariffClass(class string) error {
	if placeholderPattern.MatchString(class) {
		return fmt.Errorf("label %q stands for an empty cell; if it is a class, give it another name", class)
	}
	return cmp.Or(checkUnaltered("label", class), partition.ValidateLabel(class))
}
