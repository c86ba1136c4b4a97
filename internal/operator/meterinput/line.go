package meterinput

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// headerPattern matches a line that names a unit of energy and has no value.
var headerPattern = regexp.MustCompile(`^\D*[,;\t]\D*(?i:wh)\b\D*$`)

// listLineFields returns the fields of a line. The last two are optional.
func (f format) listLineFields() []string {
	if f.isRegister {
		return []string{"read_at", "import_wh", "export_wh", "duration_s", "outage_s"}
	}
	return []string{"interval_start", "wh", "duration_s", "outage_s"}
}

// checkHeader fails for a header such as interval_start,kwh, below which every line would be misread.
func (f format) checkHeader(line string) error {
	expected := strings.Join(f.listLineFields(), ",")
	actual := strings.ReplaceAll(strings.ToLower(strings.Join(splitLine(line), ",")), " ", "_")
	if !strings.HasPrefix(expected+",", actual+",") {
		return fmt.Errorf("header is %.60q, expected %s; pass a CSV file with --readings", line, expected)
	}
	return nil
}

func splitLine(line string) []string {
	fields := strings.Split(line, ",")
	for index := range fields {
		fields[index] = strings.Trim(fields[index], "\" \t")
	}
	return fields
}

// parseLine decodes a line. Programs write this format, so it has one spelling.
// measureDuration supplies an absent duration. Errors reach logs, so they quote no field.
func (f format) parseLine(line string, measureDuration func(start, end time.Time) time.Duration) (s sample, err error) {
	names, fields := f.listLineFields(), splitLine(line)
	durationIndex := slices.Index(names, "duration_s")
	if len(fields) < durationIndex || len(fields) > len(names) {
		return s, fmt.Errorf("%d comma-separated fields, expected %s[,duration_s[,outage_s]]", len(fields),
			strings.Join(names[:durationIndex], ","))
	}
	instant, err := time.Parse(time.RFC3339, fields[0])
	if err != nil {
		return s, fmt.Errorf("%s is not an RFC 3339 time such as 2027-01-08T10:15:00Z", names[0])
	}
	if s.Interval, err = f.convertTime(instant); err != nil {
		return s, err
	}
	for index, destination := range []*float64{&s.energyWh, &s.exportWh}[:durationIndex-1] {
		wh, err := strconv.ParseInt(fields[1+index], 10, energyBits)
		if err != nil {
			return s, fmt.Errorf("%s is not a whole number of at most 14 digits, without a unit", names[1+index])
		}
		*destination = float64(wh)
	}
	if len(fields) == durationIndex {
		s.Duration = measureDuration(f.timing.StartTime(s.Interval), f.timing.CloseTime(s.Interval))
		return s, nil
	}
	for index, field := range fields[durationIndex:] {
		name := names[durationIndex+index]
		seconds, err := strconv.ParseFloat(field, 64)
		if err != nil {
			return s, fmt.Errorf("%s is not a number", name)
		}
		if err := s.setSeconds(name, seconds); err != nil {
			return s, err
		}
	}
	return s, nil
}
