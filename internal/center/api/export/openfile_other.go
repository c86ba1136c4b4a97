//go:build !linux

package export

func isFileOpen(string) bool { return false }
