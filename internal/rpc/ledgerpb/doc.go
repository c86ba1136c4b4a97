// Package ledgerpb holds the generated types of the center's log entries, stored
// records and backup files.
package ledgerpb
