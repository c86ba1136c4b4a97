package dsmr

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// OBIS references. Those of the registers end in a tariff, or in 0 for the sum of all.
const (
	obisTime             = "0-0:1.0.0"
	obisEquipmentID      = "0-0:96.1.1"
	obisImportPrefix     = "1-0:1.8."
	obisExportPrefix     = "1-0:2.8."
	obisFailureCount     = "0-0:96.7.21"
	obisLongFailureCount = "0-0:96.7.9"
	obisFailureLog       = "1-0:99.97.0"
	obisBreaker          = "0-0:96.3.10"
)

var (
	obisVoltages = []string{"1-0:32.7.0", "1-0:52.7.0", "1-0:72.7.0"}

	objectPattern   = regexp.MustCompile(`(?m)^(\d+-\d+:\d+\.\d+\.\d+)\((.*)\)\r$`)
	registerPattern = regexp.MustCompile(`^(\d{1,10}(?:\.\d+)?)\*(k?Wh)$`)
	failurePattern  = regexp.MustCompile(`\((\d{12}[SW])\)\((\d{1,10})\*s`)
	zeroVoltPattern = regexp.MustCompile(`^[0.]+\*V$`)

	// utcOffsets maps the DST flag of a timestamp to its offset in Dutch time.
	utcOffsets = map[string]string{"W": "+01", "S": "+02"}
)

// Telegram is the part of a P1 message that concerns electrical energy and supply.
type Telegram struct {
	// Time is by the meter's clock, which the grid operator sets.
	Time        time.Time
	EquipmentID string
	// ImportWh and ExportWh have the register of each tariff, or one for all tariffs.
	ImportWh, ExportWh []int64
	// FailureCount is the sum of the two counters of power failures in any phase.
	FailureCount int
	// Failures is the log of the latest long power failures.
	Failures []PowerFailure
	// IsDisconnected means that the breaker is open, or that no phase has a voltage.
	IsDisconnected bool
}

// PowerFailure is an entry of the log, by the meter's clock.
type PowerFailure struct {
	End      time.Time
	Duration time.Duration
}

// objects maps an OBIS reference to the text between its outermost parentheses, once for each line.
type objects map[string][]string

func (o objects) getValue(reference string) string { return strings.Join(o[reference], "\n") }

func parseTelegram(text string) (t Telegram, err error) {
	o := objects{}
	for _, match := range objectPattern.FindAllStringSubmatch(text, -1) {
		o[match[1]] = append(o[match[1]], match[2])
	}
	if t.Time, err = parseTimestamp(o.getValue(obisTime)); err != nil {
		return t, fmt.Errorf("expected one %s with a time YYMMDDhhmmss and S or W", obisTime)
	}
	if t.ImportWh, err = o.parseRegisters(obisImportPrefix); err != nil {
		return t, err
	}
	if t.ExportWh, err = o.parseRegisters(obisExportPrefix); err != nil {
		return t, err
	}
	for _, reference := range []string{obisFailureCount, obisLongFailureCount} {
		for _, value := range o[reference] {
			count, err := strconv.ParseUint(value, 10, 24)
			if err != nil {
				return t, fmt.Errorf("%s is not a count", reference)
			}
			t.FailureCount += int(count)
		}
	}
	t.EquipmentID, t.Failures, t.IsDisconnected = o.getValue(obisEquipmentID), o.listFailures(), o.isDisconnected()
	return t, nil
}

// parseTimestamp reads a local time. Its DST flag makes the repeated hour in October unambiguous.
func parseTimestamp(text string) (time.Time, error) {
	flagIndex := max(len(text)-1, 0)
	instant, err := time.Parse("20060102150405-07", "20"+text[:flagIndex]+utcOffsets[text[flagIndex:]])
	return instant.UTC(), err
}

func (o objects) parseRegisters(prefix string) (registersWh []int64, err error) {
	for tariff := range 10 {
		reference := prefix + strconv.Itoa(tariff)
		if o[reference] == nil {
			continue
		}
		match := registerPattern.FindStringSubmatch(o.getValue(reference))
		if match == nil {
			return nil, fmt.Errorf("expected one %s with a number of kWh or Wh", reference)
		}
		wh, _ := strconv.ParseFloat(match[1], 64) // The pattern has checked the syntax.
		if match[2] == "kWh" {
			wh *= 1000
		}
		if registersWh = append(registersWh, int64(math.Round(wh))); tariff == 0 {
			break
		}
	}
	if registersWh == nil {
		return nil, fmt.Errorf("it has no register %s1", prefix)
	}
	return registersWh, nil
}

// listFailures skips the placeholders without a valid time that some meters put in the log.
func (o objects) listFailures() (failures []PowerFailure) {
	for _, match := range failurePattern.FindAllStringSubmatch(o.getValue(obisFailureLog), -1) {
		if end, err := parseTimestamp(match[1]); err == nil {
			seconds, _ := strconv.ParseUint(match[2], 10, 32) // An overflow gives the maximum.
			failures = append(failures, PowerFailure{end, time.Duration(seconds) * time.Second})
		}
	}
	return failures
}

func (o objects) isDisconnected() bool {
	// The breaker is 0 if open, 1 if closed, and 2 if open but released for closing.
	if breaker := strings.TrimLeft(o.getValue(obisBreaker), "0"); o.getValue(obisBreaker) != "" && breaker != "1" {
		return true
	}
	var voltages []string
	for _, reference := range obisVoltages {
		voltages = append(voltages, o[reference]...)
	}
	return voltages != nil && len(slices.DeleteFunc(voltages, zeroVoltPattern.MatchString)) == 0
}
