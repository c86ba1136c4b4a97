package provision

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v3"

	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/yamlfile"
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
		if err := atomicfile.Write(filepath.Join(directory, f.name), f.content, f.mode); err != nil {
			return err
		}
	}
	return nil
}

func readVersionedFile(path string, destination any, formatVersion *int) error {
	err := yamlfile.Read(path, destination)
	if err == nil && *formatVersion != config.FormatVersion {
		err = fmt.Errorf("%s: format_version is %d, expected %d", path, *formatVersion, config.FormatVersion)
	}
	return err
}

// replaceYAMLValues replaces the values of top-level keys in the file at path,
// and keeps the operator's other edits and comments.
func replaceYAMLValues(path string, valueByKey map[string]any) error {
	var document yaml.Node
	if err := yamlfile.Read(path, &document); err != nil {
		return err
	}
	for pair := range slices.Chunk(document.Content[0].Content, 2) {
		if value, ok := valueByKey[pair[0].Value]; ok && len(pair) == 2 {
			if err := pair[1].Encode(value); err != nil {
				return err
			}
		}
	}
	return atomicfile.Write(path, yamlfile.Encode(&document), 0o644)
}
