package provision

// Invariant: a node number is never used twice, because the certificate of a
// removed node stays valid until it expires.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/pki"
)

func listIdentities(path string) ([]pki.Identity, error) {
	entries, err := os.ReadDir(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var identities []pki.Identity
	for _, entry := range entries {
		if identity, err := pki.ParseIdentity(entry.Name()); err == nil {
			identities = append(identities, identity)
		}
	}
	return identities, nil
}

// visitIdentities calls visit, in parallel, for each identity that is not retired.
func (d *Directory) visitIdentities(visit func(pki.Identity) error) error {
	identities, err := listIdentities(d.Path)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(writerCount)
	for _, identity := range identities {
		group.Go(func() error { return visit(identity) })
	}
	return group.Wait()
}

// ListFogNodes returns the fog nodes that are not retired.
func (d *Directory) ListFogNodes() (nodes []FogNode, err error) {
	identities, err := listIdentities(d.Path)
	for _, identity := range identities {
		if identity.Role != pki.RoleFog {
			continue
		}
		var file substationFile
		err := readVersionedFile(filepath.Join(d.GetIdentityPath(identity), substationName), &file, &file.FormatVersion)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, file.FogNode)
	}
	return nodes, err
}

// FindUnusedNumber returns the number after all that role has ever used.
func (d *Directory) FindUnusedNumber(role pki.Role) (number uint32, err error) {
	current, currentErr := listIdentities(d.Path)
	retired, retiredErr := listIdentities(filepath.Join(d.Path, retiredName))
	for _, identity := range slices.Concat(current, retired) {
		if identity.Role == role {
			number = max(number, identity.Node+1)
		}
	}
	return number, errors.Join(currentErr, retiredErr)
}

// RetireIdentity moves the subdirectory of a removed node out of use.
func (d *Directory) RetireIdentity(identity pki.Identity) error {
	return d.runUpdate(func() error { return d.retireIdentity(identity) })
}

func (d *Directory) retireIdentity(identity pki.Identity) error {
	retiredPath := filepath.Join(d.Path, retiredName, identity.String())
	syncDirectories := func() error {
		return errors.Join(atomicfile.SyncDirectory(filepath.Dir(retiredPath)), atomicfile.SyncDirectory(d.Path))
	}
	if _, err := os.Stat(retiredPath); err == nil {
		return syncDirectories() // The attempt that moved it may have failed there.
	}
	if _, err := os.Stat(d.GetIdentityPath(identity)); err != nil {
		return fmt.Errorf("there is no node %s: %w", identity, err)
	}
	if err := os.MkdirAll(filepath.Dir(retiredPath), 0o700); err != nil {
		return err
	}
	if err := os.Rename(d.GetIdentityPath(identity), retiredPath); err != nil {
		return err
	}
	return syncDirectories()
}

// AddCenter creates a center node at address, unless there is one, and adds it
// to every configuration file. address is as for NewCenterNode.
func (d *Directory) AddCenter(address string) (node CenterNode, err error) {
	err = d.runUpdate(func() (err error) {
		node, err = d.addCenter(address)
		return err
	})
	return node, err
}

func (d *Directory) addCenter(address string) (CenterNode, error) {
	number, err := d.FindUnusedNumber(pki.RoleCenter)
	if err != nil {
		return CenterNode{}, err
	}
	node, err := NewCenterNode(number, address)
	if err != nil {
		return CenterNode{}, err
	}
	for _, existing := range d.Centers {
		if existing.RPCAddress == node.RPCAddress {
			return existing, d.writeCenterLists()
		}
	}
	if err := checkPortsUnused(node, d.Centers); err != nil {
		return CenterNode{}, err
	}
	if err := checkSitesNamed(append(slices.Clone(d.Centers), node)); err != nil {
		return CenterNode{}, err
	}
	d.Centers = append(d.Centers, node)
	if err := d.createCenter(node); err != nil {
		return CenterNode{}, err
	}
	return node, d.writeCenterLists()
}

// RemoveCenter retires a center node, and removes it from every configuration file.
func (d *Directory) RemoveCenter(node uint32) error {
	return d.runUpdate(func() error { return d.removeCenter(node) })
}

func (d *Directory) removeCenter(node uint32) error {
	if err := d.retireIdentity(pki.Identity{Role: pki.RoleCenter, Node: node}); err != nil {
		return err
	}
	d.Centers = slices.DeleteFunc(d.Centers, func(center CenterNode) bool { return center.Node == node })
	return d.writeCenterLists()
}

func (d *Directory) writeCenterLists() error {
	if err := writeFiles(d.Path, d.newCentersFile()); err != nil {
		return err
	}
	valuesByRole := map[pki.Role]map[string]any{
		pki.RoleFog:      {"centers": d.listCenterAddresses()},
		pki.RoleCenter:   {"peers": d.mapPeers()},
		pki.RoleOperator: {"centers": d.listCenterAddresses(), "api_urls": d.listAPIURLs()},
	}
	return d.visitIdentities(func(identity pki.Identity) error {
		return replaceYAMLValues(d.configPath(identity), valuesByRole[identity.Role])
	})
}
