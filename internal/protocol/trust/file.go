package trust

import (
	"cmp"
	"fmt"

	"fogsum.example/fogsum/internal/platform/yamlfile"
)

const rootFormatVersion = 1

// rootFile is the stored form of a Root.
type rootFile struct {
	FormatVersion int `yaml:"format_version"`
	Root          `yaml:",inline"`
}

// EncodeFile returns the file content that LoadRoot reads.
func (r Root) EncodeFile() []byte { return yamlfile.Encode(rootFile{rootFormatVersion, r}) }

// LoadRoot reads and validates a root file.
func LoadRoot(path string) (Root, error) {
	var file rootFile
	if err := yamlfile.Read(path, &file); err != nil {
		return Root{}, err
	}
	if err := cmp.Or(yamlfile.CheckVersion(file.FormatVersion, rootFormatVersion), file.Validate()); err != nil {
		return Root{}, fmt.Errorf("%s: %w", path, err)
	}
	return file.Root, nil
}
