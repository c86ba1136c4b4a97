//go:build linux

package operationstest

import (
	"fmt"
	"testing"

	"github.com/google/go-cmp/cmp"

	"fogsum.example/fogsum/internal/center/api/export/postgres/postgrestest"
)

func TestPostgresManual(test *testing.T) {
	t := newTrial(test)
	server := postgrestest.StartServer(test)
	variables := fmt.Sprintf("export PGHOST=%q PGUSER=postgres PATH=%q:$PATH\n",
		server.Directory, server.ProgramDirectory)
	t.Log(t.runScript(variables + t.extractCommands("trial.md") +
		t.insertCommands("testdata/postgres.sh", "postgres.md")))
	expected := t.readExport("center.jsonl")
	if difference := cmp.Diff(expected, t.readExport("database.jsonl")); difference != "" || len(expected) < 4 {
		t.Errorf("the center has %d totals, expected at least 4, and the same in the database:\n%s",
			len(expected), difference)
	}
}
