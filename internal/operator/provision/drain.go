package provision

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/yamlfile"
)

// drainName is a file in the subdirectory of a fog node whose drain has begun.
const drainName = "drain.yaml"

type drainFile struct {
	FormatVersion int `yaml:"format_version"`
	// ReplicasByMesh has the replicas of the node's meshes before the drain moved them.
	ReplicasByMesh map[uint32][]uint32 `yaml:"replicas_by_mesh"`
}

// RecordDrain durably adds replicasByMesh to what earlier attempts to drain a fog node have
// recorded, and returns the result.
func (d *Directory) RecordDrain(node uint32, replicasByMesh map[uint32][]uint32) (map[uint32][]uint32, error) {
	identity := pki.Identity{Role: pki.RoleFog, Node: node}
	path := d.GetIdentityPath(identity)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		path = filepath.Join(d.Path, retiredName, identity.String()) // A restore has undone an earlier drain.
	}
	file := drainFile{config.FormatVersion, map[uint32][]uint32{}}
	err := readVersionedFile(filepath.Join(path, drainName), &file, &file.FormatVersion)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	maps.Copy(file.ReplicasByMesh, replicasByMesh)
	return file.ReplicasByMesh, writeFiles(path, newPublicFile(drainName, yamlfile.Encode(file)))
}
