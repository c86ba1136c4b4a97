package admin

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// Table is a listing that can be printed as text or as JSON. A cell is nil, a
// string, a list of strings, a number or a boolean.
type Table struct {
	// columns are the JSON keys, from which the headings derive.
	columns []string
	rows    [][]any
}

func (t *Table) addRow(cells ...any) { t.rows = append(t.rows, cells) }

// MarshalJSON encodes an array with one object for each row.
func (t *Table) MarshalJSON() ([]byte, error) {
	objects := make([]map[string]any, len(t.rows))
	for rowIndex, row := range t.rows {
		objects[rowIndex] = map[string]any{}
		for index, cell := range row {
			objects[rowIndex][t.columns[index]] = cell
		}
	}
	return json.Marshal(objects)
}

// WriteText writes aligned columns.
func (t *Table) WriteText(output io.Writer) error {
	headings := strings.NewReplacer("_", " ").Replace(strings.Join(t.columns, "\t"))
	writer := newTable(output, strings.ToUpper(headings))
	for _, row := range t.rows {
		texts := make([]string, len(row))
		for index, cell := range row {
			texts[index] = cmp.Or(formatCell(cell), "-")
		}
		fmt.Fprintln(writer, strings.Join(texts, "\t"))
	}
	return writer.Flush()
}

func formatCell(cell any) string {
	switch value := cell.(type) {
	case nil:
		return ""
	case []string:
		return strings.Join(value, " ")
	}
	return fmt.Sprint(cell)
}

func newTable(output io.Writer, columns ...string) *tabwriter.Writer {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.Join(columns, "\t"))
	return table
}

// Description is a list of fields. The value of each is a cell, or else a *Table.
type Description struct{ fields []field }

type field struct {
	name  string
	value any
}

// MarshalJSON encodes one object.
func (d *Description) MarshalJSON() ([]byte, error) {
	object := map[string]any{}
	for _, f := range d.fields {
		object[f.name] = f.value
	}
	return json.Marshal(object)
}

// WriteText writes a line for each cell that has a value, and an empty line before each table.
func (d *Description) WriteText(output io.Writer) error {
	for _, f := range d.fields {
		if table, isTable := f.value.(*Table); isTable {
			fmt.Fprintln(output)
			if err := table.WriteText(output); err != nil {
				return err
			}
		} else if text := formatCell(f.value); text != "" {
			label := strings.ToUpper(f.name[:1]) + strings.ReplaceAll(f.name[1:], "_", " ")
			fmt.Fprintf(output, "%-14s %s\n", label+":", text)
		}
	}
	return nil
}

// makeIntervalCell returns the start of interval, or nil for 0.
func (c *Client) makeIntervalCell(interval uint32) any {
	if interval == 0 {
		return nil
	}
	return c.formatInterval(interval)
}
