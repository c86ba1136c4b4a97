package provision

import (
	"crypto/rand"
	"fmt"
	"path/filepath"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/secretfile"
	"fogsum.example/fogsum/internal/platform/yamlfile"
)

// AddFogNodes creates the subdirectory of each node that plan returns, with a new key and certificate.
// plan runs under the directory's lock, and gets its fog nodes and the first unused number.
func (d *Directory) AddFogNodes(plan func(existing []FogNode, nextNumber uint32) ([]FogNode, error)) error {
	return d.runUpdate(func() error {
		existing, err := d.ListFogNodes()
		if err != nil {
			return err
		}
		nextNumber, err := d.FindUnusedNumber(pki.RoleFog)
		if err != nil {
			return err
		}
		nodes, err := plan(existing, nextNumber)
		for index := 0; err == nil && index < len(nodes); index++ {
			err = d.addFog(nodes[index])
		}
		return err
	})
}

func (d *Directory) addFog(node FogNode) error {
	key, err := keys.Generate(rand.Reader)
	if err != nil {
		return err
	}
	return d.createIdentity(pki.Identity{Role: pki.RoleFog, Node: node.Node}, nil, config.FogFile{
		NodeFile:    newNodeFile(node.Node, node.RPCAddress, node.MetricsAddress),
		MeterListen: node.MeterAddress.String(),
		Centers:     d.listCenterAddresses(),
	}, newSecretFile(secretsName, secretfile.Encode(config.SecretFog, key.Bytes())),
		newPublicFile(substationName, yamlfile.Encode(substationFile{config.FormatVersion, node})))
}

// LoadFogPublicKey returns the key under which the center registers a fog node.
func (d *Directory) LoadFogPublicKey(node uint32) (keys.Public, error) {
	key, err := config.LoadFogKey(filepath.Join(d.GetIdentityPath(pki.Identity{Role: pki.RoleFog, Node: node}),
		secretsName))
	if err != nil {
		return keys.Public{}, err
	}
	return key.Public(), nil
}

func (d *Directory) createCenter(node CenterNode) error {
	apiHost, _, err := config.SplitAddress(node.APIAddress)
	if err != nil {
		return fmt.Errorf("API address of center node %d: %w", node.Node, err)
	}
	return d.createIdentity(pki.Identity{Role: pki.RoleCenter, Node: node.Node}, []string{apiHost}, config.CenterFile{
		NodeFile:  newNodeFile(node.Node, node.RPCAddress, node.MetricsAddress),
		APIListen: node.APIAddress,
		Peers:     d.mapPeers(),
	}, newSecretFile(secretsName, d.Secrets.Encode()))
}

func (d *Directory) createIdentity(identity pki.Identity, hosts []string, configFile any, extraFiles ...file) error {
	pair, err := d.ca.Issue(identity, hosts, pki.DefaultValidity)
	if err != nil {
		return err
	}
	return d.writeIdentity(identity, pair, configFile, extraFiles...)
}

func (d *Directory) writeIdentity(identity pki.Identity, pair pki.KeyPair, configFile any, extraFiles ...file) error {
	return atomicfile.CreateDirectory(d.GetIdentityPath(identity), func(temporaryPath string) error {
		return writeFiles(temporaryPath, append(extraFiles,
			newPublicFile(deploymentName, yamlfile.Encode(d.Deployment)),
			newPublicFile(caName, d.trustedCAs),
			newPublicFile(certificateName, pair.Certificate),
			newSecretFile(keyName, pair.Key),
			newPublicFile(configName, yamlfile.Encode(configFile)))...)
	})
}

var commonFile = config.CommonFile{
	FormatVersion: config.FormatVersion,
	Deployment:    deploymentName,
	TLS:           pki.Files{CA: caName, Certificate: certificateName, Key: keyName},
}

func newNodeFile(node uint32, rpcAddress, metricsAddress string) config.NodeFile {
	return config.NodeFile{
		CommonFile: commonFile, Node: node, Secrets: secretsName, DataDirectory: dataName,
		RPCListen: rpcAddress, MetricsListen: metricsAddress,
	}
}

func (d *Directory) listCenterAddresses() (addresses []string) {
	for _, center := range d.Centers {
		addresses = append(addresses, center.RPCAddress)
	}
	return addresses
}

func (d *Directory) listAPIURLs() (urls []string) {
	for _, center := range d.Centers {
		urls = append(urls, "https://"+center.APIAddress)
	}
	return urls
}

func (d *Directory) mapPeers() map[uint32]string {
	peers := map[uint32]string{}
	for _, center := range d.Centers {
		peers[center.Node] = center.RPCAddress
	}
	return peers
}
