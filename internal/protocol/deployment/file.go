package deployment

import (
	"fmt"

	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/protocol/trust"
)

// Load reads and validates a deployment file.
func Load(path string) (*Deployment, error) {
	content, err := yamlfile.ReadBytes(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, content)
}

// Parse is Load for content, which errors call name.
func Parse(name string, content []byte) (*Deployment, error) {
	var d Deployment
	if err := yamlfile.Decode(name, content, &d); err != nil {
		return nil, err
	}
	if err := d.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if len(d.Root.Keys) == 0 {
		d.Root = trust.NewSingleKeyRoot(trust.PublicKey(d.AuthorityKey))
	}
	return &d, nil
}
