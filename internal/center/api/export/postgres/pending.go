package postgres

// The feed has only final outcomes, and a total below the privacy floor is not final for 7 days. A sum over the table
// totals would silently lack it. So the first outcome of an interval adds a row to the table pending for each other
// neighborhood, which that neighborhood's outcome deletes. No neighborhood can join an interval that has an outcome,
// so the directory is complete for it if it is read after that outcome.

import (
	"slices"
	"time"

	"fogsum.example/fogsum/client"
)

// appendExpectedRows appends a row for each neighborhood of directory that has a total for [start, end).
func appendExpectedRows(rows []client.Total, directory []client.Neighborhood, start, end time.Time) []client.Total {
	for index := range directory {
		if site := findSite(&directory[index], start); site != nil {
			rows = append(rows, client.Total{
				Neighborhood: directory[index].ID, Name: site.Name, Feeder: site.Feeder, Substation: site.Substation,
				Start: start, End: end,
			})
		}
	}
	return rows
}

// findSite returns the site of neighborhood in the interval at start, or nil if it has no total for that interval.
func findSite(neighborhood *client.Neighborhood, start time.Time) *client.Site {
	first, last := neighborhood.FirstIntervalStart, neighborhood.LastIntervalEnd
	isClosed := slices.ContainsFunc(neighborhood.Closures, func(closure client.Closure) bool {
		return !start.Before(closure.Start) && start.Before(closure.End)
	})
	if isClosed || first.IsZero() || start.Before(first) || !last.IsZero() && !start.Before(last) {
		return nil
	}
	for index := len(neighborhood.Sites) - 1; index >= 0; index-- {
		if !start.Before(neighborhood.Sites[index].Start) {
			return &neighborhood.Sites[index]
		}
	}
	return nil
}

// findFirstStart returns the start of the first interval of any neighborhood of directory, or limit if that is earlier.
func findFirstStart(directory []client.Neighborhood, limit time.Time) time.Time {
	for _, neighborhood := range directory {
		if first := neighborhood.FirstIntervalStart; !first.IsZero() && first.Before(limit) {
			limit = first
		}
	}
	return limit
}

// removeSettledRows removes those of rows that totals has.
func removeSettledRows(rows, totals []client.Total) []client.Total {
	type rowKey struct {
		neighborhood  string
		startUnixNano int64
	}
	isSettled := make(map[rowKey]bool, len(totals))
	for index := range totals {
		isSettled[rowKey{totals[index].Neighborhood, totals[index].Start.UnixNano()}] = true
	}
	return slices.DeleteFunc(rows, func(row client.Total) bool {
		return isSettled[rowKey{row.Neighborhood, row.Start.UnixNano()}]
	})
}
