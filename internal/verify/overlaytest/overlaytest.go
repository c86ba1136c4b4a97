// Package overlaytest lets a mutation test compile altered copies of source files.
package overlaytest

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// WriteOverlay returns the path of a temporary file for the -overlay flag of the go
// command. sources maps each absolute path to the content that replaces it.
func WriteOverlay(t testing.TB, sources map[string]string) string {
	t.Helper()
	directory := t.TempDir()
	writeFile := func(name string, content []byte) string {
		path := filepath.Join(directory, name)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	replacements := map[string]string{}
	for path, source := range sources {
		replacements[path] = writeFile(fmt.Sprintf("%d.go", len(replacements)), []byte(source))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		t.Fatal(err)
	}
	return writeFile("overlay.json", overlay)
}
