package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/pki"
)

// restoringName is the data directory of a restore until every other file is written.
const restoringName = "restoring"

// RelocateCenter replaces the center nodes by nodes at addresses, each as for NewCenterNode, and rewrites every
// configuration file. An address of a present node keeps that node's files. restore initializes the data directory
// of the first node. If that fails, nothing changes. After any later error, repeating the call completes it.
func (d *Directory) RelocateCenter(addresses []string, restore func(*config.Center) error) error {
	return d.runUpdate(func() error {
		nodes, err := d.planCenters(addresses)
		if err != nil {
			return err
		}
		for _, node := range nodes {
			if entries, _ := os.ReadDir(d.getCenterDataPath(node)); len(entries) > 0 {
				return fmt.Errorf("%s is not empty; move it away, because every node of a restored center starts "+
					"without its old data", d.getCenterDataPath(node))
			}
		}
		d.Centers = nodes
		stagingPath := filepath.Join(d.Path, restoringName)
		if err := os.RemoveAll(stagingPath); err != nil {
			return err
		}
		if err := restore(&config.Center{
			Node: nodes[0].Node, Deployment: d.Deployment, Secrets: d.Secrets, DataDirectory: stagingPath,
			Peers: d.mapPeers(),
		}); err != nil {
			return errors.Join(err, os.RemoveAll(stagingPath))
		}
		if err := d.writeCenters(); err != nil {
			return err
		}
		dataPath := d.getCenterDataPath(nodes[0])
		if err := errors.Join(os.RemoveAll(dataPath), os.Rename(stagingPath, dataPath)); err != nil {
			return err
		}
		return atomicfile.SyncDirectory(filepath.Dir(dataPath))
	})
}

func (d *Directory) getCenterDataPath(node CenterNode) string {
	return filepath.Join(d.GetIdentityPath(pki.Identity{Role: pki.RoleCenter, Node: node.Node}), dataName)
}

// planCenters gives each new address an unused number, because the certificates of the lost machines stay valid.
func (d *Directory) planCenters(addresses []string) ([]CenterNode, error) {
	nodes, err := NewCenterNodes(len(addresses), addresses)
	if err != nil {
		return nil, err
	}
	number, err := d.FindUnusedNumber(pki.RoleCenter)
	for index := range nodes {
		isSame := func(present CenterNode) bool { return present.RPCAddress == nodes[index].RPCAddress }
		if position := slices.IndexFunc(d.Centers, isSame); position >= 0 {
			site := nodes[index].Site
			nodes[index] = d.Centers[position]
			nodes[index].Site = site
		} else {
			nodes[index].Node, number = number, number+1
		}
	}
	return nodes, err
}

// writeCenters creates the subdirectories that d.Centers lack, and retires those of all other center nodes.
func (d *Directory) writeCenters() error {
	for _, node := range d.Centers {
		_, err := os.Stat(d.GetCenterConfigPath(node.Node))
		if errors.Is(err, fs.ErrNotExist) {
			err = d.createCenter(node)
		}
		if err != nil {
			return err
		}
	}
	if err := d.writeCenterLists(); err != nil {
		return err
	}
	identities, err := listIdentities(d.Path)
	for _, identity := range identities {
		if _, isMember := d.mapPeers()[identity.Node]; identity.Role == pki.RoleCenter && !isMember {
			err = errors.Join(err, d.retireIdentity(identity))
		}
	}
	return err
}
