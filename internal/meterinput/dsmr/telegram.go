package dsmr

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// OBIS references.
const (
	obisTime             = "0-0:1.0.0"
	obisFailureCount     = "0-0:96.7.21"
	obisLongFailureCount = "0-0:96.7.9"
	obisFailureLog       = "1-0:99.97.0"
)

var (
	// obisIdentifiers are the serial numbers and device names of the electricity meter. Those of
	// the channels 0-1 to 0-4 belong to gas and water meters.
	obisIdentifiers = []string{
		"0-0:96.1.1", "0-0:96.1.0", "0-0:96.1.2", "0-0:96.1.255", "0-0:42.0.0", "0-0:0.0.0", "1-0:0.0.0", "1-1:0.0.0",
		"1-0:96.1.0",
	}
	obisBreakers = []string{"0-0:96.3.10", "0-0:96.50.68"}

	objectPattern     = regexp.MustCompile(`(?m)^(\d+-\d+:\d+\.\d+\.\d+)(?:[*.]255)?\((.*)\) *\r$`)
	blockStartPattern = regexp.MustCompile(`^(\d+-\d+:[\d.*]+(\([^()]*\))*)? *\([^)]*\r\n$|^ *\(\d+-\d+:`)
	failurePattern    = regexp.MustCompile(`\((\d{12}[SW]?)\)\((\d{1,10})\*s`)
	zeroVoltPattern   = regexp.MustCompile(`(?i)^[0.]+\*k?V$`)
	// A breaker is 0 if open, 1 if closed, and 2 if open but released for closing.
	closedBreakerPattern = regexp.MustCompile(`(?i)^(0*1|on|connected|)$`)
	openBreakerPattern   = regexp.MustCompile(`(?i)^(0*[02]|off|disconnected)$`)
)

// Telegram is the part of a P1 message that concerns electrical energy and supply.
type Telegram struct {
	// Time is by the meter's clock, which the grid operator sets.
	Time time.Time
	// Model is the identification line, without its slash.
	Model string
	// EquipmentID joins all identifiers of the meter. It is empty if there is none, as in Sweden and Finland.
	EquipmentID string
	// ImportWh and ExportWh have the register of each tariff, or one for all tariffs.
	ImportWh, ExportWh []int64
	// ImportVarh and ExportVarh are those of reactive energy. Both are nil unless the telegram has a complete and
	// valid set.
	ImportVarh, ExportVarh []int64
	// Power and ReactivePower are nil unless the telegram states them.
	Power, ReactivePower *Power
	// FailureCount is the sum of the two counters of power failures in any phase.
	FailureCount int
	// Failures is the log of the latest long power failures.
	Failures []PowerFailure
	// IsDisconnected means that the breaker is open, or that no phase has a voltage.
	IsDisconnected bool
}

// ComputeNetWh returns the import registers minus the export registers.
func (t *Telegram) ComputeNetWh() (netWh int64) {
	for _, wh := range t.ImportWh {
		netWh += wh
	}
	for _, wh := range t.ExportWh {
		netWh -= wh
	}
	return netWh
}

// PowerFailure is an entry of the log, by the meter's clock.
type PowerFailure struct {
	End      time.Time
	Duration time.Duration
}

// objects maps an OBIS reference to the text between its outermost parentheses, once for each line.
type objects map[string][]string

func (o objects) getValue(reference string) string { return strings.Join(o[reference], "\n") }

// parseObjects skips each block of lines in parentheses, in which a meter repeats references with past values.
func parseObjects(text string) objects {
	o, depth := objects{}, 0
	for line := range strings.Lines(text) {
		if depth > 0 || blockStartPattern.MatchString(line) {
			depth = max(0, depth+strings.Count(line, "(")-strings.Count(line, ")"))
		} else if match := objectPattern.FindStringSubmatch(line); match != nil {
			o[match[1]] = append(o[match[1]], match[2])
		}
	}
	return o
}

func parseTelegram(text string, location *time.Location) (t Telegram, err error) {
	o := findChannel(parseObjects(text))
	if count := len(o.objects[obisTime]); count > 1 {
		return t, fmt.Errorf("%s occurs %d times, expected once", obisTime, count)
	}
	if t.Time, err = parseTimestamp(o.getValue(obisTime), location); err != nil {
		return t, fmt.Errorf("%s: %w", obisTime, err)
	}
	active, err := o.parseRegisters(activeSet)
	if err != nil {
		return t, err
	}
	reactive := o.parseReactiveRegisters()
	t.ImportWh, t.ExportWh, t.Power = active.importWh, active.exportWh, o.parsePower(active, activeSet)
	t.ImportVarh, t.ExportVarh = reactive.importWh, reactive.exportWh
	t.ReactivePower = o.parsePower(reactive, reactiveDirectionSet, reactiveQuadrantSet)
	if t.FailureCount, err = o.countFailures(); err != nil {
		return t, err
	}
	t.Model, _, _ = strings.Cut(text[1:], "\r")
	t.EquipmentID, t.Failures = o.joinIdentifiers(), o.listFailures(location)
	t.IsDisconnected, err = o.isDisconnected(o.channel)
	return t, err
}

// joinIdentifiers omits the zeros that some meters send in place of an identifier.
func (o objects) joinIdentifiers() string {
	var identifiers []string
	for _, reference := range obisIdentifiers {
		if value := o.getValue(reference); strings.Trim(strings.ReplaceAll(value, "30", ""), "0 ") != "" {
			identifiers = append(identifiers, value)
		}
	}
	return strings.Join(identifiers, " ")
}

func (o objects) countFailures() (sum int, err error) {
	for _, reference := range []string{obisFailureCount, obisLongFailureCount} {
		for _, value := range o[reference] {
			count, err := strconv.ParseUint("0"+value, 10, 24) // An unused counter can be empty.
			if err != nil {
				return 0, fmt.Errorf("%s is not a count", reference)
			}
			sum += int(count)
		}
	}
	return sum, nil
}

// listFailures skips the placeholders without a valid time that some meters put in the log.
func (o objects) listFailures(location *time.Location) (failures []PowerFailure) {
	for _, match := range failurePattern.FindAllStringSubmatch(o.getValue(obisFailureLog), -1) {
		if end, err := parseTimestamp(match[1], location); err == nil {
			seconds, _ := strconv.ParseUint(match[2], 10, 32) // An overflow gives the maximum.
			failures = append(failures, PowerFailure{end, time.Duration(seconds) * time.Second})
		}
	}
	return failures
}

func (o objects) isDisconnected(channel string) (bool, error) {
	for _, reference := range obisBreakers {
		if state := o.getValue(reference); openBreakerPattern.MatchString(state) {
			return true, nil
		} else if !closedBreakerPattern.MatchString(state) {
			return false, fmt.Errorf("%s is no state of a breaker, expected 0, 1, 2, ON or OFF", reference)
		}
	}
	voltages := slices.Concat(o[channel+"32.7.0"], o[channel+"52.7.0"], o[channel+"72.7.0"])
	return len(voltages) > 0 && len(slices.DeleteFunc(voltages, zeroVoltPattern.MatchString)) == 0, nil
}
