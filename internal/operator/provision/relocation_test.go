package provision

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/pki"
)

func writeData(c *config.Center) error {
	return errors.Join(os.MkdirAll(c.DataDirectory, 0o700),
		os.WriteFile(filepath.Join(c.DataDirectory, "x"), nil, 0o600))
}

func readTree(t *testing.T, root string) map[string]string {
	contentByPath := map[string]string{}
	requireSuccess(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if contentByPath[path] = ""; err == nil && !entry.IsDir() {
			contentByPath[path] = readText(t, path)
		}
		return err
	}))
	return contentByPath
}

func TestRelocationKeepsKnownAddressesAndRenumbersNewOnes(t *testing.T) {
	d := createDirectory(t, 1)
	kept := d.Centers[4]
	addresses := []string{"a.example", kept.RPCAddress, "192.0.2.50"}
	requireSuccess(t, d.RelocateCenter(addresses, writeData))
	expected := map[uint32]string{6: "a.example:7410", 4: kept.RPCAddress, 7: "192.0.2.50:7410"}
	for node := range expected {
		c, err := config.LoadCenter(d.GetCenterConfigPath(node))
		requireSuccess(t, err)
		if _, err := os.Stat(c.DataDirectory); !maps.Equal(c.Peers, expected) || (err == nil) != (node == 6) {
			t.Errorf("node %d has the peers %v and the data %v, expected %v and data on node 6 only", node, c.Peers,
				err, expected)
		}
	}
	certificate, err := d.loadCertificate(pki.Identity{Role: pki.RoleCenter, Node: 6})
	requireSuccess(t, errors.Join(err, certificate.VerifyHostname("a.example")))
	fog, err := config.LoadFog(d.GetFogConfigPath(0))
	requireSuccess(t, err)
	retired, err := listIdentities(filepath.Join(d.Path, retiredName))
	if err != nil || len(retired) != 5 || !slices.Equal(fog.Centers, d.listCenterAddresses()) {
		t.Errorf("the retired nodes are %v and the fog node has %v, expected 5 and the new addresses: %v", retired,
			fog.Centers, err)
	}

	if err := d.RelocateCenter(addresses, writeData); err == nil {
		t.Error("a second restore has replaced the data of the first")
	}
	// This is the state after an interruption before the last step.
	requireSuccess(t, os.RemoveAll(d.getCenterDataPath(d.Centers[0])))
	if requireSuccess(t, d.RelocateCenter(addresses, writeData)); !maps.Equal(d.mapPeers(), expected) {
		t.Errorf("the repetition has the nodes %v, expected %v", d.mapPeers(), expected)
	}
}

func TestFailedRelocationChangesNoFile(t *testing.T) {
	d := createDirectory(t, 1)
	before := readTree(t, d.Path)
	for _, addresses := range [][]string{nil, {"a", "b"}, {"a", "b", "a"}, {"a", "b", "c d"}, {"a", "b", "c"}} {
		if err := d.RelocateCenter(addresses, func(c *config.Center) error {
			return errors.Join(writeData(c), errors.New("the archive is damaged"))
		}); err == nil || !maps.Equal(readTree(t, d.Path), before) {
			t.Errorf("the addresses %q returned %v, expected an error and no change", addresses, err)
		}
	}
}
