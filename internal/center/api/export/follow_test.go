package export_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/api/export"
)

var discardLogger = slog.New(slog.DiscardHandler)

// followFeed runs the export until it has reached the end of the feed after each of steps.
func followFeed(t *testing.T, cluster *apitest.Cluster, directory string, steps ...func()) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- export.NewFollower(directory, true, discardLogger).FollowFeed(ctx, cluster.Client) }()
	for _, step := range slices.Insert(steps, 0, func() {}) {
		step()
		info, err := cluster.Client.GetInfo(ctx)
		apitest.RequireNoError(t, err)
		for checkpoint := []byte{}; !bytes.Contains(checkpoint, []byte(`"`+info.FeedCursor+`"`)); {
			select {
			case err := <-result:
				t.Fatalf("the export ended before the feed's end, with error %v", err)
			case <-time.After(5 * time.Millisecond):
				checkpoint, _ = os.ReadFile(filepath.Join(directory, "cursor.json"))
			}
		}
	}
	cancel()
	apitest.RequireNoError(t, <-result)
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	apitest.RequireNoError(t, err)
	return content
}

func TestContinuousExportHasNoGapOrDuplicate(t *testing.T) {
	midnight := apitest.Timing.IntervalAt(time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC))
	state := apitest.NewState(3, 3, midnight-1)
	state.Publish(0, midnight-1, 1)
	state.Publish(0, midnight, 2)
	cluster := apitest.StartCluster(t, 2, state)
	t.Chdir(t.TempDir())
	checkArchive := func(firstDayCount, secondDayCount int) {
		t.Helper()
		for name, count := range map[string]int{"2027-01-03.jsonl": firstDayCount, "2027-01-04.jsonl": secondDayCount} {
			checkReport(t, "jsonl", string(readFile(t, name)), export.Report{
				PublishedCount: count, IncludedListCount: count,
			})
		}
	}

	var oldCursor, oldRows []byte
	followFeed(t, cluster, ".", func() {
		if err := export.NewFollower(".", true, discardLogger).FollowFeed(t.Context(), cluster.Client); err == nil {
			t.Error("a second export opened the same directory")
		}
		oldCursor, oldRows = readFile(t, "cursor.json"), readFile(t, "2027-01-04.jsonl")
		cluster.StopNode(0)
		cluster.Stores[1].Update(func(s *apitest.State) {
			s.Publish(1, midnight, 3)
			s.Publish(1, midnight-1, 4)
			s.Publish(2, midnight, 5)
		})
	})
	checkArchive(2, 3)

	// A crash leaves the old cursor, and any prefix of the new rows.
	rows := readFile(t, "2027-01-04.jsonl")
	lineEnd := len(oldRows) + bytes.IndexByte(rows[len(oldRows):], '\n')
	for _, size := range []int{len(oldRows), len(oldRows) + 1, lineEnd, lineEnd + 1, len(rows) - 9, len(rows)} {
		apitest.RequireNoError(t, errors.Join(os.WriteFile("cursor.json", oldCursor, 0o600),
			os.WriteFile("2027-01-04.jsonl", rows[:size], 0o600)))
		followFeed(t, cluster, ".")
		checkArchive(2, 3)
	}

	// Pages that never reached the disk read as NUL bytes, before or after the cursor.
	for _, lost := range [][2]int{{len(oldRows) + 9, len(rows)}, {len(oldRows), lineEnd - 9}, {5, lineEnd + 9}} {
		damaged := slices.Clone(rows)
		clear(damaged[lost[0]:lost[1]])
		apitest.RequireNoError(t, errors.Join(os.WriteFile("cursor.json", oldCursor, 0o600),
			os.WriteFile("2027-01-04.jsonl", damaged, 0o600)))
		followFeed(t, cluster, ".")
		checkArchive(2, 3)
	}

	// A restored center has lost some outcomes, and has one that was not exported.
	cluster.Stores[1].Update(func(s *apitest.State) {
		s.History, s.Outcomes = s.History+1, slices.Clone(s.Outcomes[:2])
		s.Publish(2, midnight-1, 6)
	})
	followFeed(t, cluster, ".")
	checkArchive(3, 3)

	// The user has removed the first day, and a total of the day before it settles late.
	apitest.RequireNoError(t, os.Remove("2027-01-03.jsonl"))
	cluster.Stores[1].Update(func(s *apitest.State) {
		s.History++
		s.Publish(0, midnight-100, 7)
		s.Outcomes[len(s.Outcomes)-1].SettledUnixMs = s.Now.Add(time.Hour).UnixMilli()
	})
	followFeed(t, cluster, ".")
	if names, _ := filepath.Glob("*.jsonl"); !slices.Equal(names, []string{"2027-01-02.jsonl", "2027-01-04.jsonl"}) {
		t.Errorf("files are %v, expected that of the late total and not the removed one", names)
	}
}

func TestContinuousExportRefusesTheArchiveOfAnotherDeployment(t *testing.T) {
	cluster := apitest.StartCluster(t, 1, apitest.NewState(1, 1, 2_000_000))
	info, err := cluster.Client.GetInfo(t.Context())
	apitest.RequireNoError(t, err)
	path := writeFile(t, "cursor.json", `{"format_version":1,"deployment_id":"02","cursor":"`+info.FeedCursor+`"}`)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err = export.NewFollower(filepath.Dir(path), true, discardLogger).FollowFeed(ctx, cluster.Client)
	if err == nil || !strings.Contains(err.Error(), "holds the totals of deployment 02") {
		t.Errorf("error is %v, expected one that names deployment 02", err)
	}
}

func TestContinuousExportWaitsThroughAnOutageAfterARewind(t *testing.T) {
	t.Parallel()
	const outage = 6 * time.Second // A request is retried for 5 s.
	cluster := apitest.StartCluster(t, 1, apitest.NewState(1, 1, 2_000_000))
	store, directory := cluster.Stores[0], t.TempDir()
	store.Update(func(state *apitest.State) { state.Publish(0, 2_000_000, 1) })
	followFeed(t, cluster, directory)
	store.Update(func(state *apitest.State) { state.History++ })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	logger := newObservingLogger("the cursor has expired", func() {
		store.Update(func(state *apitest.State) { state.HasNoQuorum = true })
		time.AfterFunc(outage, cancel)
	})
	err := export.NewFollower(directory, true, logger).FollowFeed(ctx, cluster.Client)
	if !errors.Is(ctx.Err(), context.Canceled) {
		t.Errorf("the export ended with error %v and its context with %v, expected it to wait", err, ctx.Err())
	}
}

func TestContinuousExportEndsOnALocalError(t *testing.T) {
	state := apitest.NewState(1, 1, 2_000_000)
	state.Publish(0, 2_000_000, 1)
	cluster, directory := apitest.StartCluster(t, 1, state), t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	logger := newObservingLogger("following the feed", func() { _ = os.RemoveAll(directory) })
	err := export.NewFollower(directory, true, logger).FollowFeed(ctx, cluster.Client)
	if !errors.Is(err, os.ErrNotExist) {
		t.Errorf("error is %v, expected that of the removed directory", err)
	}
}

// newObservingLogger returns a logger that calls observe for each message that starts with prefix.
func newObservingLogger(prefix string, observe func()) *slog.Logger {
	return slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if strings.HasPrefix(attribute.Value.String(), prefix) {
				observe()
			}
			return attribute
		},
	}))
}
