package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"

	"fogsum.example/fogsum/internal/verify/audit"
)

// readyMessage is in the line that the simulator prints once its API may be queried.
const readyMessage = "to query the cluster:"

// runScenario runs the simulator, and writes a client history into its record in
// directory. The seeded scenario and the simulator's output go beside directory.
func runScenario(ctx context.Context, scenario scenarioFile, scheme, directory string) error {
	seededPath, logPath, historyPath := directory+".yaml", directory+".log", filepath.Join(directory, audit.HistoryFile)
	if err := errors.Join(os.MkdirAll(directory, 0o755), os.RemoveAll(historyPath),
		writeSeededScenario(scenario, seededPath)); err != nil {
		return err
	}
	logFile, err := os.Create(logPath)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.CommandContext(ctx, *executable, "sim", "run", seededPath, "--scheme", scheme, "--output",
		directory)
	command.Env, command.Stdout = append(os.Environ(), "GOMAXPROCS=2"), logFile
	progress, err := command.StderrPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	recordingContext, stopRecording := context.WithCancel(ctx)
	var recording errgroup.Group
	lines := bufio.NewScanner(io.TeeReader(progress, logFile))
	isRecording := false
	for lines.Scan() {
		if !isRecording && strings.Contains(lines.Text(), readyMessage) {
			isRecording = true
			recording.Go(func() error { return writeHistory(recordingContext, directory, historyPath) })
		}
	}
	stopRecording()
	if err = command.Wait(); err != nil {
		err = fmt.Errorf("fogsum sim run: %w; see %s", err, logPath)
	} else if !isRecording {
		err = fmt.Errorf("no history was recorded, because %s lacks %q", logPath, readyMessage)
	}
	return errors.Join(err, lines.Err(), recording.Wait())
}

type scenarioFile struct {
	Seed int
	// Scheme, if not empty, is the only scheme for which the scenario holds.
	Scheme    string         `yaml:",omitempty"`
	OtherKeys map[string]any `yaml:",inline"`
}

func loadScenario(path string) (scenario scenarioFile, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return scenario, err
	}
	if err := yaml.Unmarshal(content, &scenario); err != nil {
		return scenario, fmt.Errorf("%s: %w", path, err)
	}
	return scenario, nil
}

func writeSeededScenario(scenario scenarioFile, targetPath string) error {
	scenario.Seed += *seedOffset
	content, err := yaml.Marshal(scenario)
	if err != nil {
		return err
	}
	return os.WriteFile(targetPath, content, 0o644)
}

func writeHistory(ctx context.Context, directory, historyPath string) error {
	history, err := audit.RecordHistory(ctx, directory)
	if err != nil {
		return err
	}
	content, err := json.Marshal(history)
	if err != nil {
		return err
	}
	return os.WriteFile(historyPath, content, 0o644)
}
