package yamlfile_test

import (
	"fmt"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

func TestInvalidHexDigitNamesItsKey(t *testing.T) {
	for content, expected := range map[string]string{
		"id: 0g\n":                          "a.yaml: id (line 1): encoding/hex: invalid byte",
		"id: 0a\nroot:\n  keys: [0b, Ob]\n": "a.yaml: root (line 2): keys (line 3): encoding/hex: invalid byte",
	} {
		var file struct {
			ID   deployment.Hex
			Root struct{ Keys []deployment.Hex }
		}
		if err := yamlfile.Decode("a.yaml", []byte(content), &file); !strings.HasPrefix(fmt.Sprint(err), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
