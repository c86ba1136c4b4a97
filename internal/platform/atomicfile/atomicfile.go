// Package atomicfile creates files and directories that a crash leaves whole or absent.
//
// Each write uses a new file, so none depends on the pages of an earlier, failed sync. After
// an error in Write or Stream, the new content may be visible without being durable: a
// caller that finds its change already made must write it again before it relies on it.
package atomicfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

// Write atomically and durably creates or replaces the file at path.
func Write(path string, content []byte, mode fs.FileMode) error {
	return Stream(path, mode, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
}

// Stream is Write for the content that write produces.
func Stream(path string, mode fs.FileMode, write func(io.Writer) error) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s exists and is not a regular file", path)
	}
	pending, err := renameio.NewPendingFile(path, renameio.WithPermissions(mode),
		renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	defer pending.Cleanup() //nolint:errcheck // It only removes the temporary file after another error.
	if err := write(pending); err != nil {
		return err
	}
	if err := pending.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// CreateDirectory creates the directory path, which must be absent or empty,
// with the content that populate writes, or else leaves path absent or empty.
func CreateDirectory(path string, populate func(temporaryPath string) error) error {
	return createDirectory(path, populate, SyncDirectory)
}

func createDirectory(path string, populate, syncDirectory func(path string) error) error {
	if entries, err := os.ReadDir(path); len(entries) > 0 {
		return fmt.Errorf("directory %s is not empty: %w", path, fs.ErrExist)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	parent := filepath.Dir(path)
	if err := os.MkdirAll(parent, 0o755); err != nil {
		return err
	}
	temporaryPath, err := os.MkdirTemp(parent, "."+filepath.Base(path)+"-")
	if err != nil {
		return err
	}
	if err = populate(temporaryPath); err == nil {
		err = syncDirectory(temporaryPath)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(temporaryPath))
	}
	// Unlike os.Rename, the system call replaces an empty directory.
	if err := syscall.Rename(temporaryPath, path); err != nil {
		return errors.Join(fmt.Errorf("create directory %s: %w", path, err), os.RemoveAll(temporaryPath))
	}
	if err := syncDirectory(parent); err != nil {
		// Left at path, keys that a power failure can still erase would be put to use.
		return errors.Join(err, os.Rename(path, temporaryPath), os.RemoveAll(temporaryPath))
	}
	return nil
}

// SyncDirectory makes the creation and renaming of the entries of path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}
