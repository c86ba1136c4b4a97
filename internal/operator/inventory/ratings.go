package inventory

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/platform/table"
)

const ratingHeaderPattern = `(feeder)?(rating|rated(power)?|capacity|limit|max(imum)?(load|power)?)`

// maxShortYearLead is the number of years up to which a year of two digits can only mean the future. A feeder's rating
// can date from the last century.
const maxShortYearLead = 5

var (
	// fullYear ignores the digits of a time and its offset.
	fullYear = regexp.MustCompile(`^[^:+]*\d{4}`)
	// wattsByRatingColumn has the unit of each column that can hold the rating.
	wattsByRatingColumn = map[string]float64{"rating_kw": 1e3, "rating_mw": 1e6}
	otherUnitHeaders    = regexp.MustCompile(`^(` + ratingHeaderPattern + `)?(kva|mva|a|amps?|amperes?|ampacity)$`)
	unitlessHeaders     = regexp.MustCompile(`^` + ratingHeaderPattern + `$`)

	ratingFormat = table.Format{
		Columns: []table.Column{
			{Name: "feeder", Aliases: []string{"feeder_id"}, Synonyms: listSynonyms("feeder")},
			newRatingColumn("kw"), newRatingColumn("mw"),
			{
				Name: "from", Optional: true,
				Aliases: []string{
					"valid_from", "effective_from", "effective_date", "effective", "start", "start_date", "since",
				},
				Synonyms: []string{"date"},
			},
		},
		Ignored: compileHeaders(table.DescriptionPattern, joinHeaders([]table.Column{substationColumn}),
			`feeder(name|label)|conductor(type)?|season`),
		Explain: explainRatingHeader,
	}
)

func newRatingColumn(unit string) table.Column {
	column := table.Column{Name: "rating_" + unit, Optional: true}
	for _, noun := range []string{"", "feeder_rating", "rated", "rated_power", "capacity", "limit", "max", "max_load"} {
		column.Aliases = append(column.Aliases, noun+"_"+unit)
	}
	return column
}

func explainRatingHeader(header string) string {
	switch {
	case otherUnitHeaders.MatchString(header):
		return "a rating is compared with active power; convert it at the feeder's voltage and power factor to a " +
			"column rating_kw, and delete this one"
	case unitlessHeaders.MatchString(header):
		return "it has no unit; name it rating_kw or rating_mw"
	}
	return ""
}

// Rating is one row of a file of feeder ratings.
type Rating struct {
	RowNumber int
	Feeder    string
	// From is zero if the row has no date.
	From time.Time
	// Watts is zero if the row ends the feeder's rating.
	Watts uint64
}

// ReadRatings returns the rows of the file at path. A time without an offset is in location.
func ReadRatings(path string, location *time.Location) (ratings []Rating, err error) {
	var rowErrors ErrorList
	err = ratingFormat.ReadFile(path, func(row table.Row) error {
		rating, err := parseRating(row, location)
		rowErrors.Add(err)
		ratings = append(ratings, rating)
		return nil
	})
	if err == nil && len(ratings) == 0 {
		err = fmt.Errorf("%s has no rows below its header", path)
	}
	return ratings, errors.Join(rowErrors.Join(), err)
}

func parseRating(row table.Row, location *time.Location) (rating Rating, err error) {
	rating = Rating{RowNumber: row.Number, Feeder: getID(row, "feeder")}
	if err := checkID("feeder", rating.Feeder); err != nil {
		return rating, row.Errorf("%w", err)
	}
	if row.Text("from") != "" {
		if rating.From, err = row.ParseTime("from", location); err != nil {
			return rating, err
		}
		year := rating.From.In(location).Year()
		if year > time.Now().Year()+maxShortYearLead && !fullYear.MatchString(row.Text("from")) {
			return rating, row.Errorf("from is %q, which can be in %d or %d; write the year with four digits",
				row.Text("from"), year-100, year)
		}
	}
	rating.Watts, err = parseRatingWatts(row)
	return rating, err
}

func parseRatingWatts(row table.Row) (uint64, error) {
	columns := slices.DeleteFunc([]string{"rating_kw", "rating_mw"},
		func(name string) bool { return row.Text(name) == "" })
	if len(columns) != 1 {
		return 0, row.Errorf("expected a value in exactly one of the columns rating_kw and rating_mw; " +
			"none ends a rating")
	}
	column := columns[0]
	if strings.EqualFold(row.Text(column), "none") {
		return 0, nil
	} else if cell := row.FindIgnoredCell(column); cell.CanContinue {
		return 0, row.Errorf("%s is %q and the next cell is %q, which can be one number with a comma; quote it, or "+
			"delete the next column", column, row.Text(column), cell.Text)
	}
	value, err := row.ParseNumber(column)
	watts := math.Round(value * wattsByRatingColumn[column])
	if err == nil && (watts < 1 || watts > site.MaxRatingWatts) {
		return 0, row.Errorf("%s is %q, expected from 1 W to 1 GW, or none", column, row.Text(column))
	}
	return uint64(watts), err
}
