package provision

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/trust"
)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newSpec(t testing.TB, fogCount int) Spec {
	centers, err := NewCenterNodes(DefaultCenterCount, nil)
	requireSuccess(t, err)
	spec := Spec{
		Timing: deployment.DefaultTiming(), Root: trust.NewSingleKeyRoot(trust.PublicKey{}), Centers: centers,
	}
	for number := range fogCount {
		node, err := NewFogNode(fmt.Sprintf("192.0.2.1:%d", 1000+2*number))
		requireSuccess(t, err)
		node.Node = uint32(number)
		spec.Fogs = append(spec.Fogs, node)
	}
	return spec
}

func createDirectory(t testing.TB, fogCount int) *Directory {
	d, err := Create(t.TempDir(), newSpec(t, fogCount))
	requireSuccess(t, err)
	return d
}

func readText(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	return string(content)
}

func TestCreateIsAtomic(t *testing.T) {
	parent, spec := t.TempDir(), newSpec(t, 3)
	spec.Centers[2].APIAddress = "no port"
	_, err := Create(filepath.Join(parent, "deployment"), spec)
	if entries, _ := os.ReadDir(parent); err == nil || len(entries) > 0 {
		t.Errorf("an invalid spec left %v, with error %v", entries, err)
	}
	if _, err := Create(createDirectory(t, 1).Path, newSpec(t, 1)); !errors.Is(err, fs.ErrExist) {
		t.Errorf("creating over a deployment gave error %v, expected fs.ErrExist", err)
	}
}

func TestCenterChangesKeepEditsAndNumbers(t *testing.T) {
	d := createDirectory(t, 1)
	edited := strings.Replace(readText(t, d.GetFogConfigPath(0)), "data_directory: data",
		"data_directory: /srv/fog # second disk", 1)
	requireSuccess(t, os.WriteFile(d.GetFogConfigPath(0), []byte(edited), 0o600))
	requireSuccess(t, d.RemoveCenter(5))
	for range 2 {
		if node, err := d.AddCenter("center.example"); err != nil || node.Node != 6 {
			t.Fatalf("added node %d with error %v, expected node 6", node.Node, err)
		}
	}
	fog, err := config.LoadFog(d.GetFogConfigPath(0))
	requireSuccess(t, err)
	if !slices.Equal(fog.Centers[5:], []string{"center.example:7410"}) ||
		!strings.Contains(readText(t, d.GetFogConfigPath(0)), "/srv/fog # second disk") {
		t.Errorf("the fog node's file is:\n%s", readText(t, d.GetFogConfigPath(0)))
	}
	center, err := config.LoadCenter(d.GetCenterConfigPath(0))
	if err != nil || len(center.Peers) != 6 || center.Peers[6] != "center.example:7410" {
		t.Errorf("the center node's file gives error %v:\n%s", err, readText(t, d.GetCenterConfigPath(0)))
	}
}

// Nodes are one step apart while the files of a step are being copied.
func TestConsecutiveRotationStepsTrustEachOther(t *testing.T) {
	d := createDirectory(t, 1)
	var snapshots []*x509.Certificate
	var roots []*x509.CertPool
	for _, step := range []func(*Directory) error{
		func(*Directory) error { return nil },
		(*Directory).AddCA,
		func(d *Directory) error {
			if d.DropOldCAs() == nil {
				return errors.New("the old CA was dropped while its certificates were in use")
			}
			return d.RotateCertificates(time.Hour)
		},
		(*Directory).DropOldCAs,
	} {
		reopened, err := Open(d.Path)
		requireSuccess(t, err)
		requireSuccess(t, step(reopened))
		center, err := config.LoadCenter(d.GetCenterConfigPath(1))
		requireSuccess(t, err)
		credentials, err := center.TLS.Load()
		requireSuccess(t, err)
		snapshots, roots = append(snapshots, credentials.Leaf()),
			append(roots, credentials.NewClientConfig(pki.Identity{}).RootCAs)
	}
	for serverStep, certificate := range snapshots {
		for clientStep, pool := range roots {
			_, err := certificate.Verify(x509.VerifyOptions{Roots: pool, DNSName: "127.0.0.1"})
			if expectsFailure := clientStep == 0 && serverStep >= 2 ||
				clientStep == 3 && serverStep < 2; (err != nil) != expectsFailure {
				t.Errorf("a client at step %d verifies a server at step %d with error %v", clientStep, serverStep, err)
			}
		}
	}
	requireSuccess(t, filepath.Walk(d.Path, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() && info.Mode()&0o077 != 0 && strings.Contains(readText(t, path), "PRIVATE KEY") {
			t.Errorf("%s has mode %s and holds a private key", path, info.Mode())
		}
		return err
	}))
}

func BenchmarkCreateFleet(b *testing.B) {
	for b.Loop() {
		createDirectory(b, 1200)
	}
}

func TestSubstationFileWithRemovedRadioKeysOpens(t *testing.T) {
	d := createDirectory(t, 1)
	path := filepath.Join(d.GetIdentityPath(pki.Identity{Role: pki.RoleFog}), substationName)
	const radio = "radio: {bits_per_second: 50000, frame_overhead_bytes: 160, multicast_cost: 10, nat: true}\n"
	requireSuccess(t, os.WriteFile(path, []byte(readText(t, path)+radio), 0o600))
	if nodes, err := d.ListFogNodes(); err != nil || !nodes[0].Radio.HasNAT {
		t.Errorf("nodes are %+v with error %v, expected one behind a NAT", nodes, err)
	}
}
