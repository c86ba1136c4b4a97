// Package provision creates and maintains a deployment directory: the
// operator's keys, certificates and one self-contained subdirectory for each
// node. It never sees a meter's or the enrollment authority's private key.
package provision

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"

	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/deploymentfile"
	"fogsum.example/fogsum/internal/protocol/trust"
)

// writerCount exceeds the number of cores, so that fsyncs share journal commits.
const writerCount = 64

// FogNode holds the addresses of a fog node. It listens on the same addresses
// at which others reach it. An empty MetricsAddress disables metrics.
type FogNode struct {
	Node uint32 `yaml:"node"`
	// Name is that of the substation.
	Name           string         `yaml:"name"`
	FailureDomain  string         `yaml:"failure_domain"`
	MeterAddress   netip.AddrPort `yaml:"meter_address"`
	RPCAddress     string         `yaml:"rpc_address"`
	MetricsAddress string         `yaml:"metrics_address"`
	Radio          Radio          `yaml:"radio,omitempty"`
}

// Radio holds the setting with which a substation's mesh is created.
type Radio struct {
	HasNAT bool `yaml:"nat,omitempty"`
}

// UnmarshalYAML skips the rate, overhead and multicast keys that earlier releases stored.
func (r *Radio) UnmarshalYAML(node *yaml.Node) error {
	type fields Radio
	return node.Decode((*fields)(r))
}

// substationFile is the stored form of a FogNode.
type substationFile struct {
	FormatVersion int `yaml:"format_version"`
	FogNode       `yaml:",inline"`
}

// CenterNode holds the addresses of a center node, as FogNode does.
type CenterNode struct {
	Node uint32 `yaml:"node"`
	// Site names the nodes that can fail together. It is empty for all nodes of a center, or for none.
	Site           string `yaml:"site,omitempty"`
	RPCAddress     string `yaml:"rpc_address"`
	APIAddress     string `yaml:"api_address"`
	MetricsAddress string `yaml:"metrics_address"`
}

// Spec describes a new deployment.
type Spec struct {
	Timing  deployment.Timing
	Root    trust.Root
	Centers []CenterNode
	Fogs    []FogNode
}

// Directory is an open deployment directory.
type Directory struct {
	Path       string
	Deployment *deployment.Deployment
	Secrets    config.CenterSecrets
	Centers    []CenterNode
	ca         *pki.CA
	// trustedCAs is the content of every node's CA file.
	trustedCAs []byte
}

// centersFile is the stored form of Directory.Centers.
type centersFile struct {
	FormatVersion int          `yaml:"format_version"`
	Centers       []CenterNode `yaml:"centers"`
}

// Create writes a new deployment to path, which must be absent or empty. After
// an error, path is unchanged.
func Create(path string, spec Spec) (*Directory, error) {
	d, err := generateDirectory(spec)
	if err != nil {
		return nil, err
	}
	err = atomicfile.CreateDirectory(path, func(temporaryPath string) error {
		d.Path = temporaryPath
		return d.writeInitialFiles(spec.Fogs)
	})
	if err != nil {
		return nil, err
	}
	return Open(path)
}

// Open reads the deployment directory at path.
func Open(path string) (d *Directory, err error) {
	d = &Directory{}
	if d.Path, err = filepath.Abs(path); err != nil {
		return nil, err
	}
	if d.Deployment, err = deploymentfile.Load(d.GetDeploymentPath()); err != nil {
		return nil, fmt.Errorf("%s is not a deployment directory: %w", path, err)
	}
	if d.Secrets, err = config.LoadCenterSecrets(filepath.Join(d.Path, centerSecretsName), d.Deployment); err != nil {
		return nil, err
	}
	var file centersFile
	if err = readVersionedFile(filepath.Join(d.Path, centersName), &file, &file.FormatVersion); err != nil {
		return nil, err
	}
	d.Centers = file.Centers
	if d.trustedCAs, err = os.ReadFile(d.GetCAPath()); err != nil {
		return nil, err
	}
	issuer, err := os.ReadFile(filepath.Join(d.Path, issuerName))
	if err != nil {
		return nil, err
	}
	if d.ca, err = pki.ParseCA(pki.KeyPair{Certificate: issuer, Key: issuer}); err != nil {
		return nil, fmt.Errorf("%s: %w", issuerName, err)
	}
	return d, nil
}

func generateDirectory(spec Spec) (d *Directory, err error) {
	if len(spec.Centers) == 0 {
		return nil, errors.New("a deployment needs at least one center node")
	}
	d = &Directory{Centers: spec.Centers, Deployment: &deployment.Deployment{
		FormatVersion: deployment.FormatVersion, ID: make([]byte, deployment.IDSize),
		Timing: spec.Timing, Root: spec.Root,
	}}
	rand.Read(d.Deployment.ID)
	if err := d.generateCenterKeys(); err != nil {
		return nil, err
	}
	if d.ca, err = pki.NewCA(); err != nil {
		return nil, err
	}
	d.trustedCAs = d.ca.Certificate
	return d, d.Deployment.Validate()
}

func (d *Directory) writeInitialFiles(fogs []FogNode) error {
	var group errgroup.Group
	group.SetLimit(writerCount)
	group.Go(func() error {
		return writeFiles(d.Path,
			newPublicFile(deploymentName, yamlfile.Encode(d.Deployment)),
			newPublicFile(caName, d.trustedCAs),
			d.newCentersFile(),
			newIssuerFile(d.ca),
			newSecretFile(centerSecretsName, d.Secrets.Encode()))
	})
	group.Go(func() error { return d.createOperator(0, "") })
	for _, center := range d.Centers {
		group.Go(func() error { return d.createCenter(center) })
	}
	for _, fog := range fogs {
		group.Go(func() error { return d.addFog(fog) })
	}
	return group.Wait()
}

func (d *Directory) newCentersFile() file {
	return newPublicFile(centersName, yamlfile.Encode(centersFile{config.FormatVersion, d.Centers}))
}
