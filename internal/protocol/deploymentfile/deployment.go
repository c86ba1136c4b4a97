// Package deploymentfile reads the YAML files of a deployment and of its trust root. It is apart from packages
// deployment and trust, so that the state machines which use their types contain no file or YAML code.
package deploymentfile

import (
	"fmt"

	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/trust"
)

// file is the stored form of a Deployment, in any format version.
type file struct {
	deployment.Deployment `yaml:",inline"`
	// AuthorityKey is what format 1 has instead of Root.
	AuthorityKey *trust.PublicKey `yaml:"authority_key"`
}

// Load reads and validates a deployment file.
func Load(path string) (*deployment.Deployment, error) {
	content, err := yamlfile.ReadBytes(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, content)
}

// Parse is Load for content, which errors call name.
func Parse(name string, content []byte) (*deployment.Deployment, error) {
	var f file
	if err := yamlfile.Decode(name, content, &f); err != nil {
		return nil, err
	}
	if (f.FormatVersion == 1) != (f.AuthorityKey != nil) || f.AuthorityKey != nil && len(f.Root.Keys) > 0 {
		return nil, fmt.Errorf("%s: expected authority_key with format_version 1, or root with format_version %d",
			name, deployment.FormatVersion)
	}
	if f.FormatVersion == 1 {
		f.FormatVersion, f.Root = deployment.FormatVersion, trust.NewSingleKeyRoot(*f.AuthorityKey)
	}
	if err := f.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return &f.Deployment, nil
}
