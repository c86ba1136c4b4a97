package provision

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v3"

	"fogsum.example/fogsum/internal/pki"
)

type file struct {
	name    string
	content []byte
	mode    fs.FileMode
}

func publicFile(name string, content []byte) file { return file{name, content, 0o644} }

func secretFile(name string, content []byte) file { return file{name, content, 0o600} }

func newIssuerFile(name string, ca *pki.CA) file {
	return secretFile(name, slices.Concat(ca.Certificate, ca.Key))
}

// writeFiles atomically and durably replaces each of files in directory.
func writeFiles(directory string, files ...file) error {
	for _, f := range files {
		if err := renameio.WriteFile(filepath.Join(directory, f.name), f.content, f.mode, renameio.WithTempDir(directory)); err != nil {
			return err
		}
	}
	return SyncDirectory(directory)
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

func encodeYAML(value any) []byte {
	var buffer bytes.Buffer
	encoder := yaml.NewEncoder(&buffer)
	encoder.SetIndent(2)
	if err := errors.Join(encoder.Encode(value), encoder.Close()); err != nil {
		panic(fmt.Sprintf("provision: encode %T: %v", value, err))
	}
	return buffer.Bytes()
}
