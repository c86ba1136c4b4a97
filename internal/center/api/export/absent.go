package export

import (
	"cmp"
	"slices"

	"fogsum.example/fogsum/client"
)

// Absence describes the rows that a file lacks for one neighborhood.
type Absence struct {
	Neighborhood string
	RowCount     int64
	// FirstInterval is the first interval without a row.
	FirstInterval uint32
}

// rowRange is the range of one neighborhood's rows in a file.
type rowRange struct {
	first, last uint32
	rowCount    int64
	// isClosed is true if last is the neighborhood's last interval.
	isClosed bool
}

// rowIndex holds the valid rows of a file, which may come in any order.
type rowIndex struct {
	rows         rowSet
	ranges       map[string]rowRange
	lastInterval uint32
}

func (i *rowIndex) addRow(total *client.Total) (isNew bool) {
	if !i.rows.add(total.Neighborhood, total.Interval) {
		return false
	}
	r := i.ranges[total.Neighborhood]
	if r.rowCount == 0 || total.Interval < r.first {
		r.first = total.Interval
	}
	if total.Interval >= r.last {
		r.last, r.isClosed = total.Interval, total.Closing
	}
	r.rowCount++
	i.ranges[total.Neighborhood], i.lastInterval = r, max(i.lastInterval, total.Interval)
	return true
}

// listAbsences returns what is absent from each neighborhood's first row until its closure
// or the file's last interval, in order of neighborhood.
func (i *rowIndex) listAbsences() (absences []Absence) {
	for neighborhood, r := range i.ranges {
		if !r.isClosed {
			r.last = i.lastInterval
		}
		absence := Absence{neighborhood, int64(r.last-r.first) + 1 - r.rowCount, r.first}
		if absence.RowCount == 0 {
			continue
		}
		for i.rows.contains(neighborhood, absence.FirstInterval) {
			absence.FirstInterval++
		}
		absences = append(absences, absence)
	}
	slices.SortFunc(absences, func(a, b Absence) int { return cmp.Compare(a.Neighborhood, b.Neighborhood) })
	return absences
}
