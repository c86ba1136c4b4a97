package postgres_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/api/export/postgres"
)

func (f *fixture) waitForLog(text string) {
	f.Helper()
	f.waitUntil("the log to have "+text, func() bool { return strings.Contains(f.log.String(), text) })
}

func (f *fixture) runProgram(name string, arguments ...string) error {
	output, err := exec.CommandContext(f.Context(), filepath.Join(f.ProgramDirectory, name), arguments...).
		CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s: %w\n%s", name, err, output)
	}
	return nil
}

func TestDeletionDuringTheFirstCopyLeavesNoPartialSumComplete(t *testing.T) {
	t.Parallel()
	state := apitest.NewState(2, 3, firstInterval)
	state.Publish(0, firstInterval, 1)
	state.Publish(0, firstInterval+1, 2)
	state.Publish(1, firstInterval+1, 4)
	f := newFixture(t, 1, state)
	deleteOnce := sync.OnceFunc(func() {
		f.updateCenter(func(s *apitest.State) { s.Retention.OutcomesFrom = firstInterval + 1 })
	})
	f.updateCenter(func(s *apitest.State) { s.OnReadFeed = func(int) { deleteOnce() } })
	f.startExport(f.options)
	f.waitForCursor("totals_cursor")
	f.checkQuery("SELECT total_wh FROM fogsum.fleet_load ORDER BY interval_start", "NULL\n6")
}

func TestRunningExportWaitsForARestoreFromADump(t *testing.T) {
	t.Parallel()
	state := apitest.NewState(2, 3, firstInterval)
	state.Publish(0, firstInterval, 1)
	f := newFixture(t, 1, state)
	stop := f.startExport(f.options)
	f.waitForCursor("totals_cursor")
	dump := filepath.Join(t.TempDir(), "dump")
	apitest.RequireNoError(t, f.runProgram("pg_dump", "-Fc", "-n", "fogsum", "-f", dump, f.options.Connection))
	f.Query("DROP SCHEMA fogsum CASCADE")
	f.updateCenter(func(s *apitest.State) { s.Publish(1, firstInterval, 2) })
	f.waitForLog("keeps trying")
	apitest.RequireNoError(t, f.runProgram("pg_restore", "-d", f.options.Connection, dump))
	f.waitForCursor("totals_cursor")
	f.checkAgainstCenter()

	// An export that starts before the restore has created the tables, into which that loads only pending.
	stop()
	if f.runProgram("pg_restore", "-d", f.options.Connection, dump) == nil {
		t.Fatal("a restore into existing tables has succeeded, expected duplicate keys")
	}
	f.checkQuery("SELECT count(*) FROM fogsum.pending", "1")
	f.startExport(f.options)
	f.waitUntil("no pending row", func() bool { return f.Query("SELECT count(*) FROM fogsum.pending") == "0" })
	f.checkAgainstCenter()
}

func TestExportOutlastsARefusalOfItsConnection(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, apitest.NewState(1, 3, firstInterval))
	f.Query("CREATE DATABASE grid")
	f.Query("ALTER SYSTEM SET logging_collector = on")
	f.Crash()
	f.Start()
	f.startExport(postgres.Options{Connection: f.FormatURL("postgres", "grid"), Schema: "fogsum"})
	f.waitForLog("following the feed")
	f.Query("ALTER DATABASE grid ALLOW_CONNECTIONS false")
	f.Query("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'grid'")
	f.updateCenter(func(s *apitest.State) { s.Publish(0, firstInterval, 1) })
	f.waitUntil("two refusals", func() bool {
		return strings.Count(f.Query("SELECT pg_read_file(pg_current_logfile())"), "not currently accepting") >= 2
	})
	f.Query("ALTER DATABASE grid ALLOW_CONNECTIONS true")
	f.waitUntil("a second session", func() bool { return strings.Count(f.log.String(), "following the feed") == 2 })
}

// A request at the feed's head would report the export as current.
func TestExportRequestsNothingAfterABatchThatItCannotStore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, apitest.NewState(1, 3, firstInterval))
	f.startExport(f.options)
	f.waitForLog("following the feed")
	f.Query(`CREATE TABLE observations (statement_count bigint);
		CREATE FUNCTION hold() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			WHILE NOT EXISTS (SELECT FROM public.observations) LOOP PERFORM pg_sleep(0.01); END LOOP;
			RETURN NEW;
		END $$;
		CREATE TRIGGER hold BEFORE INSERT ON fogsum.totals FOR EACH ROW EXECUTE FUNCTION hold()`)
	var readCount atomic.Int64
	f.updateCenter(func(s *apitest.State) {
		s.OnReadFeed = func(int) { readCount.Add(1) }
		s.Publish(0, firstInterval, 1)
	})
	f.waitUntil("the commit to block", func() bool {
		return f.Query("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == "1"
	})
	f.updateCenter(func(s *apitest.State) { s.Publish(0, firstInterval+1, 2) })
	f.Query("SELECT pg_sleep(1)")
	if count := readCount.Load(); count != 1 {
		t.Errorf("the export has read %d batches, expected only the one that it is storing", count)
	}
	f.Query("INSERT INTO observations VALUES (1)")
	f.waitForCursor("totals_cursor")
}

// A pooler gives the server's session to other clients.
func TestExportLeavesNoPreparedStatement(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, apitest.NewState(1, 3, firstInterval))
	f.startExport(f.options)
	f.waitForLog("following the feed")
	f.Query(`CREATE TABLE observations (statement_count bigint);
		CREATE FUNCTION observe() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO public.observations SELECT count(*) FROM pg_prepared_statements;
			RETURN NEW;
		END $$;
		CREATE TRIGGER observe BEFORE INSERT ON fogsum.totals FOR EACH ROW EXECUTE FUNCTION observe()`)
	f.updateCenter(func(s *apitest.State) { s.Publish(0, firstInterval, 1) })
	f.waitForCursor("totals_cursor")
	f.checkQuery("TABLE observations", "0")
}

func TestExportHonorsOrRefusesEachSettingOfLibpq(t *testing.T) {
	f := newFixture(t, 1, apitest.NewState(1, 3, firstInterval))
	for index, connection := range []string{
		f.options.Connection + "&keepalives=1&keepalives_idle=30&gssencmode=disable&keepalives_count=3",
		"postgresql:///postgres?keepalives_idle=30&user=postgres&host=" + f.Directory,
		"postgresql://:5432/postgres?user=postgres&application_name=export@site&host=" + f.Directory,
		"keepalives_interval = '5' ssl_min_protocol_version=TLSv1.2 user=postgres host=" + f.Directory,
	} {
		stop := f.startExport(postgres.Options{Connection: connection, Schema: "fogsum"})
		f.waitUntil("a session with "+connection,
			func() bool { return strings.Count(f.log.String(), "following the feed") > index })
		stop()
	}
	home := t.TempDir()
	apitest.RequireNoError(t, os.Mkdir(filepath.Join(home, ".postgresql"), 0o700))
	apitest.RequireNoError(t, os.WriteFile(filepath.Join(home, ".postgresql", "root.crl"), nil, 0o600))
	for _, c := range []struct{ variable, value, expected string }{
		{"PGSSLCRL", "ca.crl", "sslcrl"}, {"PGREQUIREPEER", "postgres", "requirepeer"},
		{"PGGSSENCMODE", "require", "gssencmode"}, {"PGREQUIRESSL", "1", "PGREQUIRESSL"}, {"HOME", home, "root.crl"},
	} {
		t.Run(c.variable, func(t *testing.T) {
			t.Setenv(c.variable, c.value)
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			if err := f.followFeed(ctx, f.options); !strings.Contains(fmt.Sprint(err), c.expected) {
				t.Errorf("the error is %v, expected a refusal that names %s", err, c.expected)
			}
		})
	}
}
