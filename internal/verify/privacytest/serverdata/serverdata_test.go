package serverdata

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"log"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/sim"
	"fogsum.example/fogsum/internal/sim/scenario"
	"fogsum.example/fogsum/internal/sim/simnode"
)

const nodeArgument = "run-node"

// TestMain lets the test binary serve as the nodes' program, with debug logging.
func TestMain(m *testing.M) {
	if !slices.Contains(os.Args, nodeArgument) {
		os.Exit(m.Run())
	}
	slog.SetLogLoggerLevel(slog.LevelDebug)
	if err := simnode.Run(context.Background(), os.Stdin, slog.Default()); err != nil {
		log.Fatal(err)
	}
}

// listEncodings returns the usual text and binary forms of wh.
func listEncodings(wh int64) [][]byte {
	encodings := [][]byte{
		strconv.AppendInt(nil, wh, 10),
		strconv.AppendFloat(nil, float64(wh), 'e', -1, 64),
		strconv.AppendFloat(nil, float64(wh)/1000, 'f', -1, 64),
		binary.AppendVarint(nil, wh),
		binary.AppendUvarint(nil, uint64(wh)),
	}
	for _, order := range []binary.ByteOrder{binary.BigEndian, binary.LittleEndian} {
		// The 64-bit integer contains the 32-bit one.
		for _, value := range []any{int32(wh), float64(wh)} {
			encodings = append(encodings, schemetest.Must(binary.Append(nil, order, value)))
		}
	}
	return encodings
}

// scanner records the names of the sources that it has seen, and their matches.
type scanner struct {
	directory          string
	readingWh, totalWh int64

	seen, withReading, withTotal map[string]bool
}

func (s *scanner) scanContent(name string, content []byte) {
	if len(content) > 0 {
		s.seen[name] = true
	}
	for wh, matches := range map[int64]map[string]bool{s.readingWh: s.withReading, s.totalWh: s.withTotal} {
		if slices.ContainsFunc(listEncodings(wh), func(encoding []byte) bool {
			return bytes.Contains(content, encoding)
		}) {
			matches[name] = true
		}
	}
}

// scanFiles ignores errors, because running nodes delete files.
func (s *scanner) scanFiles() {
	files := os.DirFS(s.directory)
	for _, root := range []string{"cluster", "logs"} {
		_ = fs.WalkDir(files, root, func(path string, _ fs.DirEntry, _ error) error {
			content, _ := fs.ReadFile(files, path)
			s.scanContent(path, content)
			return nil
		})
	}
}

func (s *scanner) scanMetrics(name, address string) error {
	response, err := http.Get("http://" + address + "/metrics")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	s.scanContent(name, content)
	return err
}

// scanContinuously also sees the reports that fog nodes delete once settled.
func (s *scanner) scanContinuously(ctx context.Context, _ client.Config) error {
	cluster, addresses := provision.Directory{Path: filepath.Join(s.directory, "cluster")}, map[string]string{}
	for node := range uint32(3) {
		addresses[fmt.Sprint("metrics/fog-",
			node)] = schemetest.Must(config.LoadFog(cluster.GetFogConfigPath(node))).MetricsListen
		addresses[fmt.Sprint("metrics/center-",
			node)] = schemetest.Must(config.LoadCenter(cluster.GetCenterConfigPath(node))).MetricsListen
	}
	for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
		s.scanFiles()
		for name, address := range addresses {
			if err := s.scanMetrics(name, address); err != nil {
				return err
			}
		}
	}
	return nil
}

func TestNoReadingInLogsMetricsOrDisks(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a real cluster")
	}
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
		t.Parallel()
		plan := schemetest.Must(scenario.Load("testdata/scenario.yaml"))
		s := &scanner{
			directory: t.TempDir(), readingWh: *plan.Readings.MinWh, totalWh: 20 * *plan.Readings.MinWh,
			seen: map[string]bool{}, withReading: map[string]bool{}, withTotal: map[string]bool{},
		}
		_, err := sim.Run(t.Context(), sim.Options{
			Scenario: plan, Scheme: id.String(), NodeCommand: []string{schemetest.Must(os.Executable()), nodeArgument},
			OutputDirectory: s.directory, KeepData: true, Progress: t.Output(), ServeAPI: s.scanContinuously,
		})
		if err != nil {
			t.Fatal(err)
		}
		s.scanFiles()
		for name := range s.withReading {
			t.Errorf("%s contains the reading %d Wh", name, s.readingWh)
		}
		for _, name := range []string{
			"logs/fog-0.log", "logs/center-0.log", "metrics/fog-0", "metrics/center-0",
			"cluster/fog-0/data/records.log",
		} {
			if !s.seen[name] {
				t.Errorf("%s was not scanned", name)
			}
		}
		if len(s.withTotal) == 0 {
			t.Errorf("the scan did not find the published total %d Wh, so it would not find a reading either",
				s.totalWh)
		}
	})
}
