package provision

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v3"

	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/pki"
)

type file struct {
	name    string
	content []byte
	mode    fs.FileMode
}

func newPublicFile(name string, content []byte) file { return file{name, content, 0o644} }

func newSecretFile(name string, content []byte) file { return file{name, content, 0o600} }

func newIssuerFile(ca *pki.CA) file {
	return newSecretFile(issuerName, slices.Concat(ca.Certificate, ca.Key))
}

// writeFiles calls WriteFile for each of files in directory.
func writeFiles(directory string, files ...file) error {
	for _, f := range files {
		if err := WriteFile(filepath.Join(directory, f.name), f.content, f.mode); err != nil {
			return err
		}
	}
	return nil
}

// WriteFile atomically and durably creates or replaces the file at path.
func WriteFile(path string, content []byte, mode fs.FileMode) error {
	return StreamFile(path, mode, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
}

// StreamFile is WriteFile for the content that write produces.
func StreamFile(path string, mode fs.FileMode, write func(io.Writer) error) error {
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

// CreateAtomically creates the directory path, which must be absent or empty,
// with the content that populate writes, or else leaves path unchanged.
func CreateAtomically(path string, populate func(temporaryPath string) error) error {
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
		// Unlike os.Rename, the system call replaces an empty directory.
		if err = syscall.Rename(temporaryPath, path); err == nil {
			return SyncDirectory(parent)
		}
		err = fmt.Errorf("create directory %s: %w", path, err)
	}
	return errors.Join(err, os.RemoveAll(temporaryPath))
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

func readVersionedFile(path string, destination any, formatVersion *int) error {
	err := config.ReadYAML(path, destination)
	if err == nil && *formatVersion != config.FormatVersion {
		err = fmt.Errorf("%s: format_version is %d, expected %d", path, *formatVersion, config.FormatVersion)
	}
	return err
}

// replaceYAMLValues replaces the values of top-level keys in the file at path,
// and keeps the operator's other edits and comments.
func replaceYAMLValues(path string, valueByKey map[string]any) error {
	var document yaml.Node
	if err := config.ReadYAML(path, &document); err != nil {
		return err
	}
	for pair := range slices.Chunk(document.Content[0].Content, 2) {
		if value, ok := valueByKey[pair[0].Value]; ok && len(pair) == 2 {
			if err := pair[1].Encode(value); err != nil {
				return err
			}
		}
	}
	return WriteFile(path, config.EncodeYAML(&document), 0o644)
}
