package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

func TestOutputReplacesNeitherAnArchiveNorAKey(t *testing.T) {
	t.Chdir(t.TempDir())
	schemetest.Must(0, authority.CreateTrial("authority", time.Now()))
	schemetest.Must(enrollmentpb.WriteFile("earlier.signed", &enrollmentpb.SignedRosters{}))
	schemetest.Must(0, os.WriteFile("empty", nil, 0o600))
	keyPath := schemetest.Must(filepath.Glob("authority/signing-key-*"))[0]
	for path, expected := range map[string]string{
		"authority/archive": "is an authority's archive", keyPath: "is a key",
		"earlier.signed": "earlier.signed <nil>", "empty": "empty <nil>", "authority/new": "authority/new <nil>",
	} {
		command := &cobra.Command{}
		outputPath := AddOutputFlag(command, "a test")
		err := command.ParseFlags([]string{"--output", path})
		if actual := fmt.Sprint(*outputPath, " ", err); !strings.Contains(actual, expected) {
			t.Errorf("--output %s gives %q, expected %q", path, actual, expected)
		}
	}
}
