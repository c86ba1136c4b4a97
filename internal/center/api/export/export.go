// Package export writes totals and roll-ups as files, and verifies such files.
//
// Every Writer streams: it holds at most one bounded block of rows. In every
// format a missing number is absent or null, and never zero.
package export

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"fogsum.example/fogsum/client"
)

// Writer encodes rows. Its output should be buffered.
type Writer[Row any] interface {
	// Write encodes row, and does not retain it.
	Write(row *Row) error
	// Close ends the file. It does not close the output.
	Close() error
}

// Options describes what an export of totals needs beyond its rows.
type Options struct {
	DeploymentID []byte
	// Location is the time zone of the neighborhoods.
	Location *time.Location
	// Features has those that any row may have: the values of client.Info.Features, and FeatureSupply.
	Features []string
}

// Format is a file format.
type Format struct {
	Name, Extension, ContentType string
	// HoldsIncluded reports whether the format has included meter lists.
	HoldsIncluded bool
	// ByNeighborhood reports whether each neighborhood's totals must be adjacent.
	ByNeighborhood bool
	// MaxGapCount, unless it is zero, is the number of a roll-up's gaps that the format needs.
	MaxGapCount int
	// NewTotalWriter returns a Writer for the totals of one deployment.
	NewTotalWriter func(output io.Writer, options Options) Writer[client.Total]
	// NewRollupWriter is nil if the format cannot say what a roll-up lacks.
	NewRollupWriter func(output io.Writer) Writer[client.Rollup]
}

var formats = []Format{
	{
		Name: "table", Extension: ".txt", ContentType: "text/plain; charset=utf-8", MaxGapCount: maxGapsInTable + 1,
		NewTotalWriter: func(w io.Writer, _ Options) Writer[client.Total] {
			return newTableWriter(w, totalTableColumns)
		},
		NewRollupWriter: func(w io.Writer) Writer[client.Rollup] { return newTableWriter(w, rollupTableColumns) },
	},
	{
		Name: "csv", Extension: ".csv", ContentType: "text/csv; charset=utf-8",
		NewTotalWriter:  func(w io.Writer, _ Options) Writer[client.Total] { return newCSVWriter(w, totalColumns) },
		NewRollupWriter: func(w io.Writer) Writer[client.Rollup] { return newCSVWriter(w, rollupColumns) },
	},
	{
		Name: "jsonl", Extension: ".jsonl", ContentType: "application/jsonl", HoldsIncluded: true,
		NewTotalWriter: func(w io.Writer, options Options) Writer[client.Total] {
			return newTotalLinesWriter(w, options.Features)
		},
		NewRollupWriter: newRollupLinesWriter,
	},
	{
		Name: "parquet", Extension: ".parquet", ContentType: "application/vnd.apache.parquet", HoldsIncluded: true,
		NewTotalWriter: newParquetTotalWriter,
		NewRollupWriter: func(w io.Writer) Writer[client.Rollup] {
			return newParquetWriter(w, func(rollup *client.Rollup) int { return len(rollup.Missing) })
		},
	},
	{
		Name: "espi", Extension: ".xml", ContentType: "application/atom+xml", ByNeighborhood: true,
		NewTotalWriter: newESPIWriter,
	},
}

// ListFormatNames returns the name of every format.
func ListFormatNames() []string {
	var names []string
	for _, format := range formats {
		names = append(names, format.Name)
	}
	return names
}

// FindFormat returns the format with a name, in any letter case.
func FindFormat(name string) (*Format, error) {
	for index := range formats {
		if strings.EqualFold(formats[index].Name, name) {
			return &formats[index], nil
		}
	}
	return nil, fmt.Errorf("format is %q, expected one of %s", name, strings.Join(ListFormatNames(), ", "))
}

// InferFormatName returns the name of the format that has the extension of path,
// or "" if there is none.
func InferFormatName(path string) string {
	for _, format := range formats {
		if strings.EqualFold(format.Extension, filepath.Ext(path)) {
			return format.Name
		}
	}
	return ""
}
