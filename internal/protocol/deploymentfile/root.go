package deploymentfile

import (
	"cmp"
	"fmt"

	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/protocol/trust"
)

const rootFormatVersion = 1

// rootFile is the stored form of a Root.
type rootFile struct {
	FormatVersion int `yaml:"format_version"`
	trust.Root    `yaml:",inline"`
}

// EncodeRoot returns the file content that LoadRoot reads.
func EncodeRoot(r trust.Root) []byte { return yamlfile.Encode(rootFile{rootFormatVersion, r}) }

// LoadRoot reads and validates a root file.
func LoadRoot(path string) (trust.Root, error) {
	var file rootFile
	if err := yamlfile.Read(path, &file); err != nil {
		return trust.Root{}, err
	}
	if err := cmp.Or(yamlfile.CheckVersion(file.FormatVersion, rootFormatVersion), file.Validate()); err != nil {
		return trust.Root{}, fmt.Errorf("%s: %w", path, err)
	}
	return file.Root, nil
}
