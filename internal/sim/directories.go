package sim

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/filelock"
	"fogsum.example/fogsum/internal/sim/record"
)

const (
	clusterName = "cluster"
	logsName    = "logs"
	recordName  = "record"
	tokenName   = "token"
	// lockName marks a directory whose ownedNames a run may delete.
	lockName = ".fogsum-sim"
)

// listOwnedPaths returns all that a run creates in its output or data directory.
func listOwnedPaths(directory string) (paths []string) {
	names := []string{clusterName, logsName, recordName, record.TopologyFile, record.SummaryFile, record.UsageFile}
	for _, name := range []string{
		record.MetersFile, record.TotalsFile, record.FaultsFile, record.MeterFaultsFile, record.ResultsFile,
		record.SamplesFile, record.OtherTotalsFile, record.ProvisionalFile, record.HostSamplesFile,
		record.TimelinesFile,
	} {
		names = append(names, name, name+record.CompressedSuffix)
	}
	for _, name := range names {
		paths = append(paths, filepath.Join(directory, name))
	}
	return paths
}

func (r *run) getLogDirectory() string { return filepath.Join(r.OutputDirectory, logsName) }

func (r *run) listDirectories() []string {
	return slices.Compact([]string{r.OutputDirectory, r.DataDirectory})
}

func (r *run) openDirectories() (err error) {
	if r.OutputDirectory, err = filepath.Abs(r.OutputDirectory); err != nil {
		return err
	}
	if r.DataDirectory, err = filepath.Abs(cmp.Or(r.DataDirectory, r.OutputDirectory)); err != nil {
		return err
	}
	r.cluster.Path, r.recordDirectory = filepath.Join(r.DataDirectory, clusterName), r.OutputDirectory
	if r.ResultsOnly && len(r.neighborhoods) > 0 {
		r.recordDirectory = filepath.Join(r.DataDirectory, recordName)
	}
	for _, directory := range r.listDirectories() {
		if err := r.lockDirectory(directory); err != nil {
			return err
		}
	}
	// A node host that is stopped keeps its disks, so that it can rejoin.
	if !r.KeepData && !r.isDistributed {
		r.addCleanup(func() { _ = os.RemoveAll(r.cluster.Path) })
	}
	return nil
}

// lockDirectory refuses a directory that another run is using, or in which this
// run would replace a file that no run wrote.
func (r *run) lockDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	lockPath := filepath.Join(directory, lockName)
	if _, err := os.Stat(lockPath); err != nil {
		for _, path := range listOwnedPaths(directory) {
			if _, err := os.Lstat(path); err == nil {
				return fmt.Errorf("%s exists and is not from an earlier simulation: choose another directory", path)
			}
		}
	}
	file, err := os.OpenFile(lockPath, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	lock, err := filelock.LockFile(file)
	if err != nil {
		return fmt.Errorf("another simulation is using %s: %w", directory, err)
	}
	r.addCleanup(func() { _ = lock.Close() })
	return atomicfile.SyncDirectory(directory)
}

func (r *run) removePreviousRun() (err error) {
	for _, directory := range r.listDirectories() {
		for _, path := range listOwnedPaths(directory) {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return errors.Join(err, os.MkdirAll(r.recordDirectory, 0o755))
}

// FormatTotalsCommand returns the command that queries a running simulation.
func FormatTotalsCommand(dataDirectory string) string {
	cluster := provision.Directory{Path: filepath.Join(dataDirectory, clusterName)}
	return fmt.Sprintf("fogsum totals --config %s --token-file %s",
		cluster.GetOperatorConfigPath(), filepath.Join(cluster.Path, tokenName))
}
