// Package archive keeps snapshots and the committed log of the center in a directory on another machine.
// It needs none of the center's secrets, and interprets no command. docs/restore.md has the layout:
//
//	archive.yaml                 the center that the archive follows
//	end                          the last entry that it has reported
//	restores.yaml                the highest history that a restore from this directory has used
//	NUMBER-CLUSTER/              a generation: the life of the center between two restores
//	NUMBER-CLUSTER/INDEX.backup  a snapshot that includes the entries up to INDEX
//	NUMBER-CLUSTER/INDEX.log     consecutive entries from INDEX on
//	segments/DIGEST              a segment that the center has proposed or committed
//
// Invariants:
//   - The archive reports an index only if a snapshot and every later entry up to that index are synced.
//   - The content of a file never changes, except that the newest log file grows.
//   - Once it has a snapshot, it follows no center of another bootstrap.
package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"fogsum.example/fogsum/internal/center/backup"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/yamlfile"
)

const (
	formatVersion     = 1
	stateName         = "archive.yaml"
	restoresName      = "restores.yaml"
	generationPattern = "%06d-%016x"
	snapshotExtension = ".backup"
	logExtension      = ".log"
)

// stateFile is the content of archive.yaml.
type stateFile struct {
	FormatVersion int    `yaml:"format_version"`
	DeploymentID  string `yaml:"deployment_id"`
	// BootstrapID is that of every center in the archive. It is absent unless they have cluster version 6.
	BootstrapID uint64 `yaml:"bootstrap_id,omitempty"`
	// History is the highest of any center that the archive has followed.
	History uint64   `yaml:"history"`
	Members []string `yaml:"members"`
	Standby []string `yaml:"standby"`
	// FormerMembers are those of the previous generation, which learn from the archive that they are superseded.
	FormerMembers []string `yaml:"former_members"`
}

// restoresFile is the content of restores.yaml. It is separate, because a restore writes it while the archive runs.
type restoresFile struct {
	FormatVersion int    `yaml:"format_version"`
	History       uint64 `yaml:"history"`
}

// Generation lists the files of one Raft cluster.
type Generation struct {
	// Number counts the generations of the archive from 1.
	Number  int
	Cluster uint64
	// SnapshotIndexes and logIndexes ascend.
	SnapshotIndexes []uint64
	logIndexes      []uint64
	path            string
}

// Catalog is a listing of an archive directory.
type Catalog struct {
	// Generations ascend by Number.
	Generations []*Generation
	state       stateFile
	// end is read before the files are listed, so that a running archive has at least that entry.
	end  Position
	path string
}

// ReadCatalog lists the archive at path, which may be running.
func ReadCatalog(path string) (*Catalog, error) {
	c := &Catalog{path: path}
	if err := yamlfile.Read(filepath.Join(path, stateName), &c.state); err != nil {
		return nil, fmt.Errorf("%s is not an archive directory: %w", path, err)
	}
	if err := yamlfile.CheckVersion(c.state.FormatVersion, formatVersion); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(path, stateName), err)
	}
	var err error
	if c.end, err = readEnd(path); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		g := &Generation{path: filepath.Join(path, entry.Name())}
		_, scanErr := fmt.Sscanf(entry.Name(), generationPattern, &g.Number, &g.Cluster)
		if scanErr == nil && entry.Name() == fmt.Sprintf(generationPattern, g.Number, g.Cluster) {
			c.Generations, err = append(c.Generations, g), errors.Join(err, g.listFiles())
		}
	}
	return c, err
}

func (g *Generation) listFiles() error {
	entries, err := os.ReadDir(g.path) // The names ascend, and so do their indexes, which have a fixed width.
	for _, entry := range entries {
		extension := filepath.Ext(entry.Name())
		index, parseErr := strconv.ParseUint(strings.TrimSuffix(entry.Name(), extension), 10, 64)
		if parseErr == nil && extension == snapshotExtension {
			g.SnapshotIndexes = append(g.SnapshotIndexes, index)
		} else if parseErr == nil && extension == logExtension {
			g.logIndexes = append(g.logIndexes, index)
		}
	}
	return err
}

func (g *Generation) getFilePath(index uint64, extension string) string {
	return filepath.Join(g.path, fmt.Sprintf("%020d%s", index, extension))
}

// GetSnapshotPath returns the file of an element of SnapshotIndexes. It has the format of a backup.
func (g *Generation) GetSnapshotPath(index uint64) string {
	return g.getFilePath(index, snapshotExtension)
}

// VerifySnapshot reads the file of an element of SnapshotIndexes, and checks its checksums.
func (g *Generation) VerifySnapshot(index uint64) error {
	if _, _, err := backup.ReadManifest(g.GetSnapshotPath(index)); err != nil {
		return fmt.Errorf("%s: %w", g.GetSnapshotPath(index), err)
	}
	return nil
}

// CheckDeployment fails unless the archive is of the deployment with the given ID.
func (c *Catalog) CheckDeployment(id []byte) error {
	if expected := fmt.Sprintf("%x", id); c.state.DeploymentID != expected {
		return fmt.Errorf("%s is the archive of deployment %s, expected %s", c.path, c.state.DeploymentID, expected)
	}
	return nil
}

// GetAddresses returns those of the center that the archive follows.
func (c *Catalog) GetAddresses() (members, standby []string) { return c.state.Members, c.state.Standby }

// IssueHistory durably records and returns the history of a new restore. findNext gets the highest history
// that the archive has followed or issued, and returns a higher one.
func (c *Catalog) IssueHistory(findNext func(previous uint64) uint64) (uint64, error) {
	path, file := filepath.Join(c.path, restoresName), restoresFile{FormatVersion: formatVersion}
	if err := yamlfile.Read(path, &file); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	} else if err := yamlfile.CheckVersion(file.FormatVersion, formatVersion); err != nil {
		return 0, fmt.Errorf("%s: %w", path, err)
	}
	file.History = findNext(max(file.History, c.state.History))
	if err := atomicfile.Write(path, yamlfile.Encode(file), 0o644); err != nil {
		return 0, fmt.Errorf("record the restore in the archive, which must be writable: %w", err)
	}
	return file.History, nil
}

// deleteExpired keeps the latest snapshotCount snapshots, and the entries that follow the oldest of them.
func (c *Catalog) deleteExpired(snapshotCount int) (err error) {
	for position, g := range slices.Backward(c.Generations) {
		if snapshotCount -= len(g.SnapshotIndexes); snapshotCount > 0 {
			continue
		}
		for _, index := range g.SnapshotIndexes[:-snapshotCount] {
			err = errors.Join(err, os.Remove(g.GetSnapshotPath(index)))
		}
		g.SnapshotIndexes = g.SnapshotIndexes[-snapshotCount:]
		for len(g.logIndexes) > 1 && g.logIndexes[1] <= g.SnapshotIndexes[0]+1 {
			err = errors.Join(err, os.Remove(g.getFilePath(g.logIndexes[0], logExtension)))
			g.logIndexes = g.logIndexes[1:]
		}
		for _, earlier := range c.Generations[:position] {
			err = errors.Join(err, os.RemoveAll(earlier.path))
		}
		c.Generations = c.Generations[position:]
		break
	}
	return err
}
