// Package importtest checks the trust boundaries between the packages.
package importtest
