package center

// Most nodes of a center that a restore has replaced can start again, and elect a leader. Their outcomes would be
// lost. So a node that an archive has told of a later restore serves nothing, also after a restart.

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/yamlfile"
)

const (
	supersededName          = "superseded.yaml"
	supersededFormatVersion = 1
)

var errSuperseded = errors.New("a later restore has superseded this center")

type supersededFile struct {
	FormatVersion int    `yaml:"format_version"`
	History       uint64 `yaml:"history"`
}

func (n *node) getSupersededPath() string {
	return filepath.Join(n.config.DataDirectory, supersededName)
}

func (n *node) loadLaterHistory() error {
	var file supersededFile
	if err := yamlfile.Read(n.getSupersededPath(), &file); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	n.laterHistory.Store(file.History)
	return yamlfile.CheckVersion(file.FormatVersion, supersededFormatVersion)
}

// markSuperseded is called for each report of an archive that has followed a later restore.
func (n *node) markSuperseded(history uint64) error {
	if n.laterHistory.Swap(history) != history {
		n.logger.Error("the archive has followed a later restore, so this node serves nothing; stop it, and erase its "+
			"data directory", "history", n.getState().Metadata.History, "archive_history", history)
	}
	content := yamlfile.Encode(supersededFile{supersededFormatVersion, history})
	if stored, _ := yamlfile.ReadBytes(n.getSupersededPath()); bytes.Equal(stored, content) {
		return nil
	}
	return atomicfile.Write(n.getSupersededPath(), content, 0o600)
}

// findSupersedingHistory returns the history of a later restore than that of the node's data, or 0.
func (n *node) findSupersedingHistory() uint64 {
	if history := n.laterHistory.Load(); history > n.getState().Metadata.History {
		return history
	}
	return 0
}

// checkNotDrill keeps a rehearsal, which has a later history, from taking over the fog nodes and the archive in
// service.
func (n *node) checkNotDrill() error {
	if n.getState().Metadata.Recovery.GetIsDrill() {
		return status.Error(codes.FailedPrecondition,
			"this center was restored with --drill, so it serves no fog node "+
				"and no archive")
	}
	return nil
}

func (n *node) checkNotSuperseded() error {
	if history := n.findSupersedingHistory(); history != 0 {
		return fmt.Errorf("%w (history %d)", errSuperseded, history)
	}
	return nil
}
