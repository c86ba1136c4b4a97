package admin

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestImportTakesEveryValidRow(t *testing.T) {
	formatRow := func(neighborhood, signature string) string {
		return fmt.Sprintf(`{"neighborhood":%q,"status":"withheld","final":true,"signature":%q}`+"\n",
			neighborhood, signature)
	}
	valid, directory := formatRow("elm", "valid"), t.TempDir()
	paths := []string{filepath.Join(directory, "absent.jsonl")}
	for index, content := range []string{
		valid + formatRow("oak", "valid") + valid + valid[:20],
		valid + valid[:20] + "\n" + valid,
		valid + valid + formatRow("elm", "altered") + valid + valid,
	} {
		paths = append(paths, filepath.Join(directory, fmt.Sprint(index, ".jsonl")))
		schemetest.Must(0, os.WriteFile(paths[index+1], []byte(content), 0o600))
	}
	i := &outcomeImport{isKnownID: map[string]bool{"elm": true}, lastRows: map[string]*client.Total{}}
	i.sendRows = func(request *rpc.ImportOutcomesRequest) (int, string, error) {
		if bytes.Contains(slices.Concat(request.Outcomes...), []byte("altered")) {
			return 0, "invalid signature", nil
		}
		return len(request.Outcomes), "", nil
	}
	message := fmt.Sprint(i.importFiles(paths))
	if i.newCount != 8 {
		t.Errorf("imported %d rows, expected 8", i.newCount)
	}
	for _, expected := range []string{
		"skipped 5 ", "absent.jsonl", `0.jsonl: row 2: neighborhood "oak"`, "0.jsonl: row 4", "1.jsonl: row 2",
		"2.jsonl: row 3: invalid signature",
	} {
		if !strings.Contains(message, expected) {
			t.Errorf("error %q lacks %q", message, expected)
		}
	}
}
