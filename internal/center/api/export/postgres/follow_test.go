package postgres_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/api/export"
	"fogsum.example/fogsum/internal/center/api/export/postgres"
	"fogsum.example/fogsum/internal/center/api/export/postgres/postgrestest"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

var firstInterval = apitest.Timing.IntervalAt(time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC))

// fixture is a center and a database.
type fixture struct {
	testing.TB
	*postgrestest.Server
	cluster *apitest.Cluster
	options postgres.Options
	log     logBuffer
}

type logBuffer struct {
	mutex sync.Mutex
	text  string
}

func (b *logBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.text += string(data)
	return len(data), nil
}

func (b *logBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text
}

func newFixture(t testing.TB, nodeCount int, state apitest.State) *fixture {
	server := postgrestest.StartServer(t)
	return &fixture{
		TB: t, Server: server, cluster: apitest.StartCluster(t, nodeCount, state),
		options: postgres.Options{Connection: server.FormatURL("postgres", "postgres"), Schema: "fogsum"},
	}
}

func (f *fixture) followFeed(ctx context.Context, options postgres.Options) error {
	follower, err := postgres.NewFollower(options, slog.New(slog.NewTextHandler(&f.log, nil)))
	if err != nil {
		return err
	}
	return follower.FollowFeed(ctx, f.cluster.Client)
}

// startExport returns a function that aborts the exporter, at any point of a batch.
func (f *fixture) startExport(options postgres.Options) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := f.followFeed(ctx, options); err != nil {
			f.Errorf("the export has ended with error %v", err)
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	f.Cleanup(stop)
	return stop
}

func (f *fixture) updateCenter(change func(*apitest.State)) {
	for _, store := range f.cluster.Stores {
		store.Update(change)
	}
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.Helper()
	for deadline := time.Now().Add(10 * time.Minute); !condition(); time.Sleep(20 * time.Millisecond) {
		if f.Failed() || time.Now().After(deadline) {
			f.Fatalf("expected %s; the log is:\n%s", description, &f.log)
		}
	}
}

// waitForCursor waits until a column of export_state has the end of the feed.
func (f *fixture) waitForCursor(column string) {
	f.Helper()
	info, err := f.cluster.Client.GetInfo(f.Context())
	apitest.RequireNoError(f, err)
	f.waitUntil("the end of the feed in "+column, func() bool {
		return f.Query("SELECT to_regclass('fogsum.export_state')") != "NULL" &&
			f.Query("SELECT "+column+" FROM fogsum.export_state") == info.FeedCursor
	})
}

func (f *fixture) checkQuery(query, expected string) {
	f.Helper()
	if difference := cmp.Diff(strings.TrimSpace(expected), f.Query(query)); difference != "" {
		f.Errorf("%s (-expected +actual):\n%s", query, difference)
	}
}

// verifyCopy verifies the output of psql for a command, as a file in a format.
func (f *fixture) verifyCopy(command, format string) export.Report {
	f.Helper()
	path := filepath.Join(f.TempDir(), "copy")
	output, err := exec.CommandContext(f.Context(), filepath.Join(f.ProgramDirectory, "psql"), "-XAt", "-o", path,
		"-c", command, f.options.Connection).CombinedOutput()
	if err != nil {
		f.Fatalf("psql: %v\n%s", err, output)
	}
	report, err := export.VerifyFile(f.Context(), apitest.Signer.Deployment, path, format)
	apitest.RequireNoError(f, err)
	return report
}

// checkAgainstCenter compares each row with the API's, up to the latest interval that has an outcome.
func (f *fixture) checkAgainstCenter() {
	f.Helper()
	var expected []string
	query := client.Query{
		From: apitest.Timing.StartTime(firstInterval),
		To:   apitest.Timing.CloseTime(f.cluster.Stores[len(f.cluster.Stores)-1].GetFeedHead().LatestInterval),
	}
	for _, total := range apitest.CollectRows(f, f.cluster.Client.ListTotals(f.Context(), query)) {
		totalWh := "NULL"
		if total.TotalWh != nil {
			totalWh = fmt.Sprint(*total.TotalWh)
		}
		expected = append(expected, fmt.Sprintf("%d|%s|%s|%s|%s|%s|%s", total.Start.Unix(), total.Neighborhood,
			total.Name, total.Feeder, total.Substation, total.Status, totalWh))
	}
	actual := strings.Split(f.Query(`SELECT extract(epoch FROM interval_start)::bigint, neighborhood, name, feeder,
		substation, status, total_wh FROM fogsum.neighborhood_load`), "\n")
	slices.Sort(expected)
	slices.Sort(actual)
	if difference := cmp.Diff(expected, actual); difference != "" {
		f.Errorf("neighborhood_load (-expected +actual):\n%.3000s", difference)
	}
}

func TestExportHasEachOutcomeOnceUnderFaults(t *testing.T) {
	t.Parallel()
	const neighborhoodCount, intervalCount = 40, 60
	f := newFixture(t, 2, apitest.NewState(neighborhoodCount, 4, firstInterval))
	random := rand.New(rand.NewPCG(1, 2))
	// Outcomes are up to 5 intervals late, and the last 30 never settle.
	type cell struct{ neighborhood, interval, order uint32 }
	var cells []cell
	for index := range uint32(neighborhoodCount * intervalCount) {
		order := index + random.Uint32N(5*neighborhoodCount)
		cells = append(cells, cell{index % neighborhoodCount, firstInterval + index/neighborhoodCount, order})
	}
	slices.SortStableFunc(cells, func(a, b cell) int { return int(a.order) - int(b.order) })
	cells = cells[:len(cells)-30]

	withLists := f.options
	withLists.WithIncluded = true
	options := []postgres.Options{f.options, f.options, withLists, withLists}
	var stops []func()
	for _, exporterOptions := range options {
		stops = append(stops, f.startExport(exporterOptions))
	}
	waitForStarts := func(count int) {
		f.waitUntil("each exporter to connect", func() bool {
			return strings.Count(f.log.String(), "following the feed") >= count
		})
	}
	waitForStarts(len(options))
	for step, chunk := range slices.Collect(slices.Chunk(cells, 30)) {
		f.updateCenter(func(s *apitest.State) {
			for _, c := range chunk {
				if c.order%17 == 0 {
					s.Withhold(c.neighborhood, c.interval, outcome.ReasonDropout)
				} else {
					s.Publish(c.neighborhood, c.interval, int64(c.order)-100)
				}
			}
		})
		time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
		switch step {
		case 30:
			f.cluster.StopNode(0)
		case 45: // A restored center has a new history, and its outcomes in another order.
			f.updateCenter(func(s *apitest.State) {
				s.History, s.Outcomes = s.History+1, slices.Clone(s.Outcomes)
				slices.Reverse(s.Outcomes)
			})
		case 70:
			waitForStarts(len(options) + 68)
			f.Crash()
			f.Start()
		default:
			if index := random.IntN(len(options)); step < 70 {
				waitForStarts(len(options) + step - min(step/31, 1) - min(step/46, 1))
				stops[index]()
				stops[index] = f.startExport(options[index])
			}
		}
	}
	f.waitForCursor("totals_cursor")
	f.waitForCursor("meter_lists_cursor")
	f.checkAgainstCenter()
	report := f.verifyCopy(`SELECT to_json(t) FROM (SELECT * FROM fogsum.totals
		JOIN fogsum.meter_lists USING (neighborhood, interval_start)) AS t`, "jsonl")
	if report.PublishedCount+report.WithheldCount != len(cells) || report.IncludedListCount != report.PublishedCount {
		t.Errorf("report is %+v, expected %d rows with their lists", report, len(cells))
	}
}

// A standby that takes over may lack commits that the running exporter has seen succeed.
func TestExportRefillsADatabaseThatLostCommits(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, apitest.NewState(2, 2, firstInterval))
	f.startExport(f.options)
	publish := func(offset uint32) {
		f.updateCenter(func(s *apitest.State) { s.Publish(offset%2, firstInterval+offset, 7) })
		f.waitForCursor("totals_cursor")
	}
	publish(0)
	f.Query("CREATE TABLE state AS TABLE fogsum.export_state")
	publish(1)
	// The connection stays open, as it does behind a pooler.
	f.Query(`DELETE FROM fogsum.export_state; INSERT INTO fogsum.export_state TABLE state;
		DELETE FROM fogsum.totals WHERE interval_start > '2027-01-04';
		DELETE FROM fogsum.pending WHERE interval_start > '2027-01-04'`)
	publish(2)
	f.checkAgainstCenter()
}

func TestExportKeepsOutcomesThatARestoredCenterLost(t *testing.T) {
	t.Parallel()
	state := apitest.NewState(3, 3, firstInterval)
	state.Publish(0, firstInterval, 1)
	state.Publish(1, firstInterval, 2)
	f := newFixture(t, 1, state)
	f.startExport(f.options)
	f.waitForCursor("totals_cursor")
	f.updateCenter(func(s *apitest.State) {
		s.History, s.Outcomes = s.History+1, nil
		s.Withhold(1, firstInterval, outcome.ReasonExpired)
		s.Publish(2, firstInterval, 4)
	})
	f.waitForCursor("totals_cursor")
	f.checkQuery("SELECT neighborhood, total_wh FROM fogsum.neighborhood_load ORDER BY 1", "n0|1\nn1|2\nn2|4")
	f.waitUntil("an error that names n1", func() bool { return strings.Contains(f.log.String(), `count=1 first="n1,`) })
}

func TestExportCoversALongOutageInSeveralStatements(t *testing.T) {
	t.Parallel()
	state := apitest.NewState(100, 4, firstInterval)
	state.Publish(0, firstInterval+450, 1)
	state.Publish(1, firstInterval+3, 2)
	f := newFixture(t, 1, state)
	f.startExport(f.options)
	f.waitForCursor("totals_cursor")
	f.checkAgainstCenter()
}

func TestExportRefusesWithTheCauseAndWithoutThePassword(t *testing.T) {
	const password = "s3cret"
	state := apitest.NewState(1, 1, firstInterval)
	state.Tokens[0].Scopes = []string{"totals"}
	state.Publish(0, firstInterval, 1)
	f := newFixture(t, 1, state)
	f.Query("CREATE ROLE analyst LOGIN PASSWORD '" + password + "'; CREATE SCHEMA fogsum AUTHORIZATION analyst;" +
		"CREATE SCHEMA used; CREATE TABLE used.totals (x int)")
	f.Query("CREATE DATABASE latin ENCODING LATIN1 TEMPLATE template0")
	checkRefusal := func(options postgres.Options, expected string) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		message := fmt.Sprint(f.followFeed(ctx, options))
		if !strings.Contains(message, expected) || strings.Contains(message+f.log.String(), password) ||
			!postgres.IsConnectionString(options.Connection) {
			t.Errorf("%+v: error is %s, expected %q without the password", options, message, expected)
		}
	}
	t.Setenv("PGPASSWORD", "wrong-"+password)
	analyst, missing := f.FormatURL("analyst", "postgres"), "?host="+filepath.Join(f.Directory, "missing")
	for connection, expected := range map[string]string{
		"postgres://analyst:s3cret@/postgres" + missing:     "has a password",
		"postgres://analyst:12/s3cret@/postgres" + missing:  "has a password",
		"postgres://a@b:x@s3cret@/postgres" + missing:       "has a password",
		"postgres://:s3cret@/postgres" + missing:            "has a password",
		"postgresql+psycopg://a:s3cret@/postgres" + missing: "has a password",
		analyst + "&password=s3cret":                        "has a password",
		"host=/missing PASSWORD = s3cret":                   "has a password",
		"mysql:///postgres" + missing:                       "no PostgreSQL URL",
		"postgres:///postgres" + missing:                    "no such file",
		analyst + "&connect_timeout=soon":                   "connect_timeout",
		analyst:                                             "password authentication failed",
		f.FormatURL("postgres", "absent"):                   `"absent" does not exist`,
		f.FormatURL("postgres", "latin"):                    "encoding is LATIN1",
	} {
		checkRefusal(postgres.Options{Connection: connection, Schema: "fogsum"}, expected)
	}
	checkRefusal(postgres.Options{Connection: f.options.Connection, Schema: `a"; DROP`}, "lowercase letters")
	checkRefusal(postgres.Options{Connection: f.options.Connection, Schema: "used"}, `"totals" already exists`)
	checkRefusal(postgres.Options{Connection: analyst, Schema: "fogsum", WithIncluded: true}, `scope "meters"`)

	// The owner of a schema needs no privilege on its database, and its token only the scope totals.
	t.Setenv("PGPASSWORD", "")
	t.Setenv("PGPASSFILE", filepath.Join(t.TempDir(), "pgpass"))
	apitest.RequireNoError(t, os.WriteFile(os.Getenv("PGPASSFILE"), []byte("*:*:*:analyst:"+password), 0o600))
	checkRefusal(postgres.Options{Connection: analyst, Schema: "other"}, "permission denied")
	stop := f.startExport(postgres.Options{Connection: analyst, Schema: "fogsum"})
	f.waitForCursor("totals_cursor")
	stop()
	f.Query("UPDATE fogsum.export_state SET deployment_id = '02'")
	checkRefusal(f.options, "holds the totals of deployment 02")
	f.Query("UPDATE fogsum.export_state SET format_version = 2")
	checkRefusal(f.options, "format version 2")
}

func TestDirectoriesAreNoConnectionStrings(t *testing.T) {
	for _, path := range []string{"postgres", "/var/lib/postgresql/export", "lake/host=a/day=1", "./12:00"} {
		if postgres.IsConnectionString(path) {
			t.Errorf("%q counts as a connection string, expected a directory", path)
		}
	}
}

// BenchmarkBacklog copies one day of 4,800 neighborhoods into an empty database, and then reads it again.
func BenchmarkBacklog(b *testing.B) {
	const neighborhoodCount, intervalCount = 4800, 96
	state := apitest.NewState(neighborhoodCount, 4, firstInterval)
	random := rand.New(rand.NewPCG(1, 2))
	for offset := range uint32(intervalCount) {
		for _, number := range random.Perm(neighborhoodCount) {
			state.Publish(uint32(number), firstInterval+offset, int64(number))
		}
	}
	for b.Loop() {
		f := newFixture(b, 1, state)
		for _, pass := range []string{"first", "again"} {
			f.updateCenter(func(s *apitest.State) { s.History++ })
			start, stop := time.Now(), f.startExport(f.options)
			f.waitForCursor("totals_cursor")
			b.ReportMetric(neighborhoodCount*intervalCount/time.Since(start).Seconds(), pass+"-rows/s")
			stop()
			b.Logf("%s pass: %v, and the server has been active for %s ms so far", pass, time.Since(start),
				f.Query("SELECT round(sum(active_time)) FROM pg_stat_database"))
		}
		f.checkQuery("SELECT count(*), min(total_wh), max(total_wh) FROM fogsum.fleet_load WHERE complete",
			"96|11517600|11517600")
		f.Query("ANALYZE")
		for name, query := range map[string]string{
			"interval": "feeder_load WHERE interval_start = '2027-01-04 12:00'",
			"feeder":   "feeder_days WHERE feeder = 'f7'", "days": "feeder_days",
		} {
			start := time.Now()
			f.Query("SELECT * FROM fogsum." + query)
			b.ReportMetric(time.Since(start).Seconds()*1000, name+"-ms")
		}
		b.Log("bytes per row:", f.Query("SELECT pg_total_relation_size('fogsum.totals') / count(*) FROM fogsum.totals"))
	}
}
