// Package compatibilitytest checks that the files of an earlier release still open,
// whole. testdata/generate.sh says how they were made, and what they hold.
package compatibilitytest
