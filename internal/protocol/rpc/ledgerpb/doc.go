// Package ledgerpb holds the generated types of the center's log entries and
// stored records.
package ledgerpb
