package meterinput

// When summer time ends, each local time of one hour means two instants. The order of the rows tells which.

import (
	"errors"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/platform/table"
)

// resolveRepeatedTimes returns the instant of each row, by number, whose local time is repeated and in two rows.
// It returns nil unless that puts all rows in strictly ascending or descending order.
func (f format) resolveRepeatedTimes(rows []table.Row) map[int]time.Time {
	resolved := f.resolveInAscendingOrder(rows)
	if resolved == nil {
		rows = slices.Clone(rows)
		slices.Reverse(rows)
		resolved = f.resolveInAscendingOrder(rows)
	}
	return resolved
}

func (f format) resolveInAscendingOrder(rows []table.Row) map[int]time.Time {
	candidates, rowCounts := make([][]time.Time, len(rows)), map[time.Time]int{}
	for index, row := range rows {
		if candidates[index], _ = f.listInstants(row, "interval_start"); len(candidates[index]) > 1 {
			// Other rows lie between the two passes, so an adjacent row with this time is a duplicate, and
			// leaves it unresolved.
			isDuplicate := index > 0 && slices.EqualFunc(candidates[index], candidates[index-1], time.Time.Equal)
			if rowCounts[candidates[index][0]]++; isDuplicate && f.timing.Interval < time.Hour {
				rowCounts[candidates[index][0]] = len(rows) + 1
			}
		}
	}
	var previous time.Time
	resolved := map[int]time.Time{}
	for index, instants := range candidates {
		if len(instants) == 0 || len(instants) > 1 && rowCounts[instants[0]] != len(instants) {
			continue
		}
		next := slices.IndexFunc(instants, previous.Before)
		if next < 0 {
			return nil
		}
		if previous = instants[next]; len(instants) > 1 {
			resolved[rows[index].Number] = previous
		}
	}
	return resolved
}

// listInstants returns the meanings of a time, and an error unless there is exactly one. The error
// quotes no field, because a shifted one can be a reading.
func (f format) listInstants(row table.Row, column string) ([]time.Time, error) {
	instant, err := row.ParseTimeUnquoted(column, f.location)
	if err == nil {
		return []time.Time{instant}, nil
	}
	return listRepeatedInstants(err), row.Errorf("%s: %w", column, err)
}

// listRepeatedInstants returns nil unless err is that of a repeated local time.
func listRepeatedInstants(err error) []time.Time {
	if cause := (*table.DaylightSavingError)(nil); errors.As(err, &cause) {
		return cause.Instants
	}
	return nil
}
