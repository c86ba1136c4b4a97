// Package serverdata tests that no reading appears in the logs, metrics or disks
// of a running cluster.
package serverdata
