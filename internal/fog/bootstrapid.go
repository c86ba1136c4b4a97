package fog

// A center that was bootstrapped again lacks every outcome, and would settle their intervals a second time. So a fog
// node stays with the bootstrap of its first response, and keeps its reports and copies for the restore.

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"

	"fogsum.example/fogsum/internal/fog/outcomecopy"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/yamlfile"
)

const (
	bootstrapName          = "bootstrap.yaml"
	bootstrapFormatVersion = 1
)

// bootstrapFile exists only for an ID other than zero, which needs cluster version 6.
type bootstrapFile struct {
	FormatVersion int    `yaml:"format_version"`
	BootstrapID   uint64 `yaml:"bootstrap_id"`
}

// bootstrapRecord holds the ExchangeResponse.BootstrapId of the node's center. It is safe for concurrent use.
type bootstrapRecord struct {
	path string
	// id is nil until the node has used a center.
	id         atomic.Pointer[uint64]
	writeMutex sync.Mutex
}

func loadBootstrapRecord(dataDirectory string, logger *slog.Logger) *bootstrapRecord {
	r := &bootstrapRecord{path: filepath.Join(dataDirectory, bootstrapName)}
	var file bootstrapFile
	err := yamlfile.Read(r.path, &file)
	if err == nil {
		err = yamlfile.CheckVersion(file.FormatVersion, bootstrapFormatVersion)
	}
	switch isMissing := errors.Is(err, fs.ErrNotExist); {
	case err == nil, isMissing && outcomecopy.HasCopies(dataDirectory):
		r.id.Store(&file.BootstrapID)
	case !isMissing:
		logger.Warn("cannot read the center's bootstrap ID, so the next response sets it", "error", err)
	}
	return r
}

// acceptID fails if the node must ignore a response with id. It stores the first one before the node acts on it.
func (r *bootstrapRecord) acceptID(id uint64) error {
	if r.id.Load() == nil {
		if err := r.storeFirstID(id); err != nil {
			return fmt.Errorf("store the center's bootstrap ID: %w", err)
		}
	}
	if expected := *r.id.Load(); id != expected {
		return fmt.Errorf("the center has the bootstrap ID %x, expected %x: it was bootstrapped again, and must be "+
			"restored instead", id, expected)
	}
	return nil
}

func (r *bootstrapRecord) storeFirstID(id uint64) error {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	if r.id.Load() != nil {
		return nil
	}
	if id != 0 {
		content := yamlfile.Encode(bootstrapFile{bootstrapFormatVersion, id})
		if err := atomicfile.Write(r.path, content, 0o600); err != nil {
			return err
		}
	}
	r.id.Store(&id)
	return nil
}
