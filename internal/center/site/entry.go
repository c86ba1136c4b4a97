package site

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Field names one attribute of a Site.
type Field string

// The fields of a Site.
const (
	FieldName       Field = "name"
	FieldFeeder     Field = "feeder"
	FieldSubstation Field = "substation"
)

var fields = []Field{FieldName, FieldFeeder, FieldSubstation}

// Validate fails unless f is a field of a Site.
func (f Field) Validate() error {
	if !slices.Contains(fields, f) {
		return fmt.Errorf("field is %q, expected one of %s", f, fields)
	}
	return nil
}

// GetValue returns the value of field, which must be valid.
func (s *Site) GetValue(field Field) string {
	return map[Field]string{FieldName: s.Name, FieldFeeder: s.Feeder, FieldSubstation: s.Substation}[field]
}

// Entry sets one field from FirstInterval on, also if the field has that value already.
type Entry struct {
	FirstInterval uint32
	Field         Field
	Value         string
}

// ListEntries returns the entries of changes, in their order.
func ListEntries(changes ...*rpc.SiteChange) (entries []Entry) {
	for _, change := range changes {
		values := Site{Name: change.Name, Feeder: change.Feeder, Substation: change.Substation}
		for _, field := range fields {
			if value := values.GetValue(field); value != "" || field == FieldFeeder && change.ClearsFeeder {
				entries = append(entries, Entry{change.FirstInterval, field, value})
			}
		}
	}
	return entries
}

// Withdraw returns a copy of changes without the entry of field at firstInterval, and whether there was one.
func Withdraw(changes []*rpc.SiteChange, field Field, firstInterval uint32) (_ []*rpc.SiteChange, isFound bool) {
	var remaining []*rpc.SiteChange
	for _, original := range changes {
		change := proto.CloneOf(original)
		switch {
		case change.FirstInterval != firstInterval:
		case field == FieldName:
			change.Name = ""
		case field == FieldFeeder:
			change.Feeder, change.ClearsFeeder = "", false
		case field == FieldSubstation:
			change.Substation = ""
		}
		if isFound = isFound || !proto.Equal(change, original); ListEntries(change) != nil {
			remaining = append(remaining, change)
		}
	}
	return remaining, isFound
}
