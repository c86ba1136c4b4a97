package config

import "fogsum.example/fogsum/internal/platform/pki"

// FormatVersion is the version of the configuration files.
const FormatVersion = 1

// CommonFile holds the keys that every configuration file has. A relative path
// in any of them is relative to the file's directory.
type CommonFile struct {
	FormatVersion int       `yaml:"format_version"`
	Deployment    string    `yaml:"deployment"`
	TLS           pki.Files `yaml:"tls"`
}

// NodeFile holds the keys that fog and center nodes share.
type NodeFile struct {
	CommonFile    `yaml:",inline"`
	Node          uint32 `yaml:"node"`
	Secrets       string `yaml:"secrets"`
	DataDirectory string `yaml:"data_directory"`
	RPCListen     string `yaml:"rpc_listen"`
	MetricsListen string `yaml:"metrics_listen"`
}

// FogFile is the YAML form of Fog.
type FogFile struct {
	NodeFile    `yaml:",inline"`
	MeterListen string   `yaml:"meter_listen"`
	Centers     []string `yaml:"centers"`
}

// CenterFile is the YAML form of Center.
type CenterFile struct {
	NodeFile  `yaml:",inline"`
	APIListen string            `yaml:"api_listen"`
	Peers     map[uint32]string `yaml:"peers"`
}

// OperatorFile is the YAML form of Operator.
type OperatorFile struct {
	CommonFile `yaml:",inline"`
	Centers    []string `yaml:"centers"`
	APIURLs    []string `yaml:"api_urls"`
}
