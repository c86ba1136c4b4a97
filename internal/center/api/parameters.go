package api

import (
	"encoding/base64"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/center/api/export"
)

// rangeParameters are common to totals and roll-ups.
var rangeParameters = append([]string{"from", "to", "time_zone", "provisional", "format", "limit", "cursor"},
	filterParameters...)

// checkParameterNames refuses a misspelled filter, which would select everything.
func (c *call) checkParameterNames(allowed []string) error {
	for _, name := range slices.Sorted(maps.Keys(c.parameters)) {
		if !slices.Contains(allowed, name) {
			return newParameterError("parameter %.100q is unknown, expected any of %q", name, allowed)
		}
		if count := len(c.parameters[name]); count > 1 && !slices.Contains(filterParameters, name) {
			return newParameterError("%s is given %d times, expected once", name, count)
		}
	}
	return nil
}

// parseChoice returns one of choices, of which the first is the default.
func (c *call) parseChoice(name string, choices ...string) (string, error) {
	value := strings.ToLower(c.parameters.Get(name))
	if value == "" {
		return choices[0], nil
	}
	if !slices.Contains(choices, value) {
		return "", newParameterError("%s is %.100q, expected one of %s", name, value, strings.Join(choices, ", "))
	}
	return value, nil
}

func (c *call) parseIncluded() (bool, error) {
	if value, err := c.parseChoice("included", "false", "true"); value != "true" {
		return false, err
	}
	return true, c.requireScope(ScopeMeters)
}

// parseLimit returns the number of rows in a page.
func (c *call) parseLimit() (int, error) {
	limit := defaultPageRows
	if value := c.parameters.Get("limit"); value != "" {
		var err error
		if limit, err = strconv.Atoi(value); err != nil || limit < 1 || limit > maxPageRows {
			return 0, newParameterError("limit is %.100q, expected an integer from 1 to %d", value, maxPageRows)
		}
	}
	if c.withIncluded {
		limit = min(limit, maxIncludedPageRows)
	}
	return limit, nil
}

// parseOutput returns an export format and no limit, or nil and a page's limit.
func (c *call) parseOutput() (format *export.Format, limit int, err error) {
	name, err := c.parseChoice("format", append([]string{"json"}, export.ListFormatNames()...)...)
	switch {
	case err != nil:
		return nil, 0, err
	case name == "json":
		limit, err = c.parseLimit()
		return nil, limit, err
	case c.parameters.Has("limit") || c.parameters.Has("cursor"):
		return nil, 0,
			newParameterError("limit and cursor apply only to format json: format %s contains the whole range", name)
	}
	if format, err = export.FindFormat(name); err == nil && c.withIncluded && !format.HoldsIncluded {
		err = newParameterError("format %s cannot hold included meter lists: use jsonl or parquet", name)
	}
	return format, math.MaxInt, err
}

// parseTime returns nil if the parameter is absent.
func (c *call) parseTime(name string) (*time.Time, error) {
	if !c.parameters.Has(name) {
		return nil, nil
	}
	instant, err := time.Parse(time.RFC3339, c.parameters.Get(name))
	if err != nil {
		return nil, newParameterError("%s is %.100q, expected an RFC 3339 time such as 2027-01-31T23:45:00Z "+
			"(write + as %%2B)", name, c.parameters.Get(name))
	}
	return &instant, nil
}

// The prefixes version the cursors, and tell the two kinds apart.
const (
	pageCursorPrefix = "p1."
	feedCursorPrefix = "f1."
	copyCursorPrefix = "f2."
)

// formatCursor encodes a struct of fixed-size fields.
func formatCursor(prefix string, cursor any) string {
	data, err := binary.Append(nil, binary.BigEndian, cursor)
	if err != nil {
		panic(err)
	}
	return prefix + base64.RawURLEncoding.EncodeToString(data)
}

// parseCursor decodes the parameter into cursor, and reports whether it is present.
func (c *call) parseCursor(prefix string, cursor any) (bool, error) {
	value := c.parameters.Get("cursor")
	if value == "" {
		return false, nil
	}
	encoded, hasPrefix := strings.CutPrefix(value, prefix)
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	if !hasPrefix || err != nil || len(data) != binary.Size(cursor) {
		return false, newParameterError("cursor is %.100q, expected a next_cursor of this path", value)
	}
	_, err = binary.Decode(data, binary.BigEndian, cursor)
	return true, err
}
