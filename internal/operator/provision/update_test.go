package provision

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

func TestChangeKeepsThoseSinceTheDirectoryWasOpened(t *testing.T) {
	for name, change := range map[string]func(*Directory) error{
		"RemoveCenter":       func(d *Directory) error { return d.RemoveCenter(2) },
		"AddCenter":          func(d *Directory) error { _, err := d.AddCenter("second.example"); return err },
		"AddFogNodes":        func(d *Directory) error { return addNextFog(d, newSpec(t, 2).Fogs[1]) },
		"AddCA":              (*Directory).AddCA,
		"DropOldCAs":         (*Directory).DropOldCAs,
		"RotateCertificates": func(d *Directory) error { return d.RotateCertificates(time.Hour) },
		"RotateCenterKeys":   (*Directory).RotateCenterKeys,
	} {
		t.Run(name, func(t *testing.T) {
			d := createDirectory(t, 1)
			stale := schemetest.Must(Open(d.Path))
			schemetest.Must(d.AddCenter("first.example"))
			requireSuccess(t, d.AddCA())
			requireSuccess(t, d.RotateCertificates(time.Hour))
			requireSuccess(t, d.RotateCenterKeys())
			requireSuccess(t, change(stale))
			block, _ := pem.Decode(d.ca.Certificate)
			issuerID := schemetest.Must(x509.ParseCertificate(block.Bytes)).SubjectKeyId
			for _, identity := range schemetest.Must(listIdentities(d.Path)) {
				for fileName, expected := range map[string]string{
					configName: "first.example", caName: string(d.ca.Certificate),
					deploymentName: fmt.Sprintf("%x", []byte(d.Deployment.CenterSigningKey)),
				} {
					if !strings.Contains(readText(t, filepath.Join(d.GetIdentityPath(identity), fileName)), expected) {
						t.Errorf("%s of %s lacks the earlier change", fileName, identity)
					}
				}
				if string(schemetest.Must(d.loadCertificate(identity)).AuthorityKeyId) != string(issuerID) {
					t.Errorf("the certificate of %s is not from the newest CA", identity)
				}
			}
		})
	}
}

func TestConcurrentChangesAreSerialized(t *testing.T) {
	const addedCount = 8
	d := createDirectory(t, 1)
	var group errgroup.Group
	for index := range addedCount {
		other := *d
		group.Go(func() error { _, err := other.AddCenter(fmt.Sprintf("center%d.example", index)); return err })
	}
	requireSuccess(t, group.Wait())
	if centers := schemetest.Must(Open(d.Path)).Centers; len(centers) != len(d.Centers)+addedCount {
		t.Errorf("the center nodes are %v, expected %d", centers, len(d.Centers)+addedCount)
	}
}

func TestRevocationFailsAfterAConcurrentRotation(t *testing.T) {
	d := createDirectory(t, 1)
	requireSuccess(t, schemetest.Must(Open(d.Path)).RotateCenterKeys())
	if err := d.RevokeCenterKeys(time.Now()); err == nil {
		t.Error("the revocation succeeded, although nobody has checked that serial 0 is unused")
	}
}

func addNextFog(d *Directory, node FogNode) error {
	return d.AddFogNodes(func(_ []FogNode, nextNumber uint32) ([]FogNode, error) {
		node.Node = nextNumber
		return []FogNode{node}, nil
	})
}

func TestConcurrentlyAddedFogNodesGetDistinctNumbers(t *testing.T) {
	const addedCount = 8
	d, node := createDirectory(t, 1), newSpec(t, 2).Fogs[1]
	var group errgroup.Group
	for range addedCount {
		other := *d
		group.Go(func() error { return addNextFog(&other, node) })
	}
	requireSuccess(t, group.Wait())
	if nodes := schemetest.Must(d.ListFogNodes()); len(nodes) != 1+addedCount {
		t.Errorf("the fog nodes are %v, expected %d", nodes, 1+addedCount)
	}
}
