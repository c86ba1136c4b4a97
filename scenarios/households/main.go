// Command households converts the first day of a public household data set to
// the simulator's readings format, on standard output.
//
//	households swiss FILE
//	households solar FILE
//
// swiss is a week of the Residential Energy Consumption Dataset (A. Weigert,
// K. Hopf, N. Weinig and T. Staake, 2020; CC BY-SA 4.0) as CSV: columns VID and
// V001 to V672. solar is Ausgrid's "Solar home electricity data" (CC BY 3.0 AU).
package main

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/platform/table"
)

// dataSet describes a file with one row per home, or per home, channel and day,
// and one column of kWh per interval.
type dataSet struct {
	homeColumn, dateColumn, channelColumn string
	step                                  time.Duration
	getColumnName                         func(interval int) string
}

var dataSets = map[string]dataSet{
	"swiss": {
		homeColumn: "VID", step: 15 * time.Minute,
		getColumnName: func(interval int) string { return fmt.Sprintf("V%03d", interval+1) },
	},
	"solar": {
		homeColumn: "Customer", dateColumn: "date", channelColumn: "Consumption Category", step: 30 * time.Minute,
		// A column is named for the end of its interval.
		getColumnName: func(interval int) string {
			return fmt.Sprintf("%d:%02d", (interval+1)/2%24, (interval+1)%2*30)
		},
	},
}

// generationChannel is subtracted from the other channels to give net import.
const generationChannel = "GG"

var (
	channels = []string{"GC", "CL", generationChannel}
	// ignoredHeaders matches the later days of swiss, and the columns of solar that change no value.
	ignoredHeaders = regexp.MustCompile(`^(v\d{3}|generatorcapacity|postcode|rowquality)$`)
)

func main() {
	if err := convertFile(os.Args[1:], os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "households:", err)
		os.Exit(1)
	}
}

func convertFile(arguments []string, output io.Writer) error {
	if len(arguments) != 2 || dataSets[arguments[0]].step == 0 {
		return errors.New("usage: households swiss|solar FILE")
	}
	set := dataSets[arguments[0]]
	homes, netWh, err := set.readFirstDay(arguments[1])
	if err != nil {
		return err
	}
	if len(homes) == 0 {
		return fmt.Errorf("%s has no rows below its header", arguments[1])
	}
	// The simulator uses only the order of the times.
	dayStart := time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)
	rows := [][]string{{"meter", "interval_start", "wh"}}
	for _, home := range homes {
		for interval, wh := range netWh[home] {
			rows = append(rows, []string{
				home, dayStart.Add(time.Duration(interval) * set.step).Format(time.RFC3339), strconv.Itoa(wh),
			})
		}
	}
	return csv.NewWriter(output).WriteAll(rows)
}

func (d dataSet) readFirstDay(path string) (homes []string, netWh map[string][]int, err error) {
	intervalCount := int(24 * time.Hour / d.step)
	columns := []table.Column{{Name: d.homeColumn}}
	if d.dateColumn != "" {
		columns = append(columns, table.Column{Name: d.dateColumn}, table.Column{Name: d.channelColumn})
	}
	for interval := range intervalCount {
		columns = append(columns, table.Column{Name: d.getColumnName(interval)})
	}
	netWh = map[string][]int{}
	var firstDate string
	seenRows := map[[2]string]bool{}
	err = table.Format{Columns: columns, Ignored: ignoredHeaders}.ReadFile(path, func(row table.Row) error {
		if firstDate = cmp.Or(firstDate, row.Text(d.dateColumn)); row.Text(d.dateColumn) != firstDate {
			return nil
		}
		home, channel := row.Text(d.homeColumn), strings.ToUpper(row.Text(d.channelColumn))
		switch key := [2]string{home, channel}; {
		case home == "":
			return row.Errorf("%s is empty", d.homeColumn)
		case d.channelColumn != "" && !slices.Contains(channels, channel):
			return row.Errorf("%s is %q, expected one of %v", d.channelColumn, channel, channels)
		case seenRows[key]:
			return row.Errorf("%s %q repeats an earlier row of the same day", d.homeColumn, home)
		default:
			seenRows[key] = true
		}
		if netWh[home] == nil {
			homes, netWh[home] = append(homes, home), make([]int, intervalCount)
		}
		for interval := range intervalCount {
			kWh, err := row.ParseNumber(d.getColumnName(interval))
			if err != nil {
				return err
			}
			if channel == generationChannel {
				kWh = -kWh
			}
			netWh[home][interval] += int(math.Round(1000 * kWh))
		}
		return nil
	})
	return homes, netWh, err
}
