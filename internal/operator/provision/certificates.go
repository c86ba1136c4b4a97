package provision

// Replacing the certificate authority takes three steps, and every node must get
// the files of one step before any node gets those of the next: AddCA, then
// RotateCertificates, then DropOldCAs.

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/pki"
)

// RotateCertificates gives every node and operator a new key and certificate.
func (d *Directory) RotateCertificates(validity time.Duration) error {
	return d.runUpdate(func() error { return d.rotateCertificates(validity) })
}

func (d *Directory) rotateCertificates(validity time.Duration) error {
	return d.visitIdentities(func(identity pki.Identity) error {
		previous, err := d.loadCertificate(identity)
		if err != nil {
			return err
		}
		pair, err := d.ca.IssueNamed(identity, pki.GetName(previous), d.addAPIHost(identity, pki.ListHosts(previous)),
			validity)
		if err != nil {
			return err
		}
		return writeFiles(d.GetIdentityPath(identity), newSecretFile(keyName, pair.Key),
			newPublicFile(certificateName, pair.Certificate))
	})
}

// addAPIHost adds to hosts that of the API address of a center node, which the operator may have edited.
func (d *Directory) addAPIHost(identity pki.Identity, hosts []string) []string {
	for _, node := range d.Centers {
		host, _, err := config.SplitAddress(node.APIAddress)
		if err == nil && identity == (pki.Identity{Role: pki.RoleCenter, Node: node.Node}) &&
			!slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// AddCA creates the certificate authority that issues all later certificates,
// and makes every identity trust it besides the earlier ones.
func (d *Directory) AddCA() error { return d.runUpdate(d.addCA) }

func (d *Directory) addCA() error {
	ca, err := pki.NewCA()
	if err != nil {
		return err
	}
	if err := d.writeTrustedCAs(slices.Concat(d.trustedCAs, ca.Certificate)); err != nil {
		return err
	}
	d.ca = ca
	return writeFiles(d.Path, newIssuerFile(ca))
}

// DropOldCAs makes every identity trust only the current certificate authority,
// which revokes every certificate of the earlier ones.
func (d *Directory) DropOldCAs() error { return d.runUpdate(d.dropOldCAs) }

func (d *Directory) dropOldCAs() error {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(d.ca.Certificate)
	err := d.visitIdentities(func(identity pki.Identity) error {
		certificate, err := d.loadCertificate(identity)
		if err != nil {
			return err
		}
		if _, err := certificate.Verify(x509.VerifyOptions{
			Roots: roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny},
		}); err != nil {
			return fmt.Errorf("%s has no valid certificate from the current CA, so run fogsum certificate "+
				"rotate first: %w", identity, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return d.writeTrustedCAs(d.ca.Certificate)
}

func (d *Directory) writeTrustedCAs(content []byte) error {
	d.trustedCAs = content
	if err := writeFiles(d.Path, newPublicFile(caName, content)); err != nil {
		return err
	}
	return d.visitIdentities(func(identity pki.Identity) error {
		return writeFiles(d.GetIdentityPath(identity), newPublicFile(caName, content))
	})
}

func (d *Directory) loadCertificate(identity pki.Identity) (*x509.Certificate, error) {
	path := filepath.Join(d.GetIdentityPath(identity), certificateName)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(content)
	if block == nil {
		return nil, errors.New(path + " contains no PEM certificate")
	}
	return x509.ParseCertificate(block.Bytes)
}
