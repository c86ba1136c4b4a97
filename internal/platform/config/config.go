// Package config loads the YAML configuration of nodes and operators, and the
// files that it references. Every error names the file and the key.
package config

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/deploymentfile"
)

// Fog is the configuration of a fog node.
type Fog struct {
	Node       uint32
	Deployment *deployment.Deployment
	// Key authenticates the node's datagrams to meters.
	Key           *keys.Private
	TLS           pki.Files
	DataDirectory string
	// MeterListen is a UDP address. An empty MetricsListen disables metrics.
	MeterListen, RPCListen, MetricsListen string
	// Centers lists the RPC addresses of the center nodes.
	Centers []string
}

// Center is the configuration of a center node.
type Center struct {
	Node          uint32
	Deployment    *deployment.Deployment
	Secrets       CenterSecrets
	TLS           pki.Files
	DataDirectory string
	// An empty MetricsListen disables metrics.
	RPCListen, APIListen, MetricsListen string
	// Peers maps each center node, this one included, to its RPC address.
	Peers map[uint32]string
}

// Operator is the configuration of the administrative commands.
type Operator struct {
	Deployment *deployment.Deployment
	TLS        pki.Files
	// Centers lists the RPC addresses of the center nodes.
	Centers []string
	// APIURLs lists the base URLs of the totals API.
	APIURLs []string
}

// LoadFog reads the configuration of a fog node.
func LoadFog(path string) (*Fog, error) { return loadFile(path, (*FogFile).resolve) }

// LoadCenter reads the configuration of a center node.
func LoadCenter(path string) (*Center, error) { return loadFile(path, (*CenterFile).resolve) }

// LoadOperator reads the configuration of the administrative commands.
func LoadOperator(path string) (*Operator, error) { return loadFile(path, (*OperatorFile).resolve) }

func loadFile[File, Config any](path string, resolve func(*File, string) (*Config, error)) (*Config, error) {
	var file File
	if err := yamlfile.Read(path, &file); err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	loaded, err := resolve(&file, directory)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return loaded, nil
}

// resolve makes the paths absolute, and returns the deployment and the identity
// in the certificate.
func (f *CommonFile) resolve(directory string) (*deployment.Deployment, pki.Identity, error) {
	if f.FormatVersion != FormatVersion {
		return nil, pki.Identity{}, fmt.Errorf("format_version is %d, expected %d", f.FormatVersion, FormatVersion)
	}
	if err := errors.Join(
		resolvePath(directory, "deployment", &f.Deployment),
		resolvePath(directory, "tls.ca", &f.TLS.CA),
		resolvePath(directory, "tls.certificate", &f.TLS.Certificate),
		resolvePath(directory, "tls.key", &f.TLS.Key),
	); err != nil {
		return nil, pki.Identity{}, err
	}
	d, err := deploymentfile.Load(f.Deployment)
	if err != nil {
		return nil, pki.Identity{}, fmt.Errorf("deployment: %w", err)
	}
	credentials, err := f.TLS.Load()
	if err != nil {
		return nil, pki.Identity{}, fmt.Errorf("tls: %w", err)
	}
	identity, err := pki.GetIdentity(credentials.Leaf())
	if err != nil {
		return nil, pki.Identity{}, fmt.Errorf("tls.certificate: %w", err)
	}
	return d, identity, nil
}

func (f *NodeFile) resolve(directory string, role pki.Role) (*deployment.Deployment, error) {
	d, identity, err := f.CommonFile.resolve(directory)
	if err != nil {
		return nil, err
	}
	if expected := (pki.Identity{Role: role, Node: f.Node}); identity != expected {
		return nil, fmt.Errorf("tls.certificate belongs to %s, expected %s for node %d", identity, expected, f.Node)
	}
	if f.MetricsListen != "" {
		err = checkAddresses("metrics_listen", f.MetricsListen)
	}
	return d, errors.Join(err,
		resolvePath(directory, "secrets", &f.Secrets),
		resolvePath(directory, "data_directory", &f.DataDirectory),
		checkAddresses("rpc_listen", f.RPCListen))
}

func (f *FogFile) resolve(directory string) (*Fog, error) {
	d, err := f.NodeFile.resolve(directory, pki.RoleFog)
	err = errors.Join(err, checkAddresses("meter_listen", f.MeterListen), checkAddresses("centers", f.Centers...))
	if err != nil {
		return nil, err
	}
	key, err := LoadFogKey(f.Secrets)
	if err != nil {
		return nil, fmt.Errorf("secrets: %w", err)
	}
	return &Fog{
		Node: f.Node, Deployment: d, Key: key, TLS: f.TLS, DataDirectory: f.DataDirectory,
		MeterListen: f.MeterListen, RPCListen: f.RPCListen, MetricsListen: f.MetricsListen, Centers: f.Centers,
	}, nil
}

func (f *CenterFile) resolve(directory string) (*Center, error) {
	d, err := f.NodeFile.resolve(directory, pki.RoleCenter)
	err = errors.Join(err, checkAddresses("api_listen", f.APIListen),
		checkAddresses("peers", slices.Sorted(maps.Values(f.Peers))...))
	if err != nil {
		return nil, err
	}
	if _, ok := f.Peers[f.Node]; !ok {
		return nil, fmt.Errorf("peers has no entry for this node (%d)", f.Node)
	}
	secrets, err := LoadCenterSecrets(f.Secrets, d)
	if err != nil {
		return nil, fmt.Errorf("secrets: %w", err)
	}
	return &Center{
		Node: f.Node, Deployment: d, Secrets: secrets, TLS: f.TLS, DataDirectory: f.DataDirectory,
		RPCListen: f.RPCListen, APIListen: f.APIListen, MetricsListen: f.MetricsListen, Peers: f.Peers,
	}, nil
}

func (f *OperatorFile) resolve(directory string) (*Operator, error) {
	d, identity, err := f.CommonFile.resolve(directory)
	if err = errors.Join(err, checkAddresses("centers", f.Centers...)); err != nil {
		return nil, err
	}
	if identity.Role != pki.RoleOperator {
		return nil, fmt.Errorf("tls.certificate belongs to %s, expected an operator", identity)
	}
	return &Operator{Deployment: d, TLS: f.TLS, Centers: f.Centers, APIURLs: f.APIURLs}, nil
}
