package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"strings"
	"time"
)

// DefaultValidity is the default lifetime of a node or operator certificate.
const DefaultValidity = 2 * 365 * 24 * time.Hour

const (
	caValidity = 20 * 365 * 24 * time.Hour
	// clockTolerance backdates certificates for peers whose clock is behind.
	clockTolerance = 24 * time.Hour
)

// KeyPair is a certificate and its private key, each in PEM encoding.
type KeyPair struct {
	Certificate, Key []byte
}

// CA is the certificate authority of a deployment. Its keys are ECDSA P-256,
// because browsers reach the dashboard and do not accept Ed25519.
type CA struct {
	KeyPair
	certificate *x509.Certificate
	key         crypto.PrivateKey
}

// NewCA generates a self-signed certificate authority.
func NewCA() (*CA, error) {
	pair, err := createCertificate(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "fogsum CA " + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, caValidity, nil)
	if err != nil {
		return nil, err
	}
	return ParseCA(pair)
}

// ParseCA returns the certificate authority whose encoding is pair.
func ParseCA(pair KeyPair) (*CA, error) {
	parsed, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	if err != nil {
		return nil, fmt.Errorf("parse certificate authority: %w", err)
	}
	if !parsed.Leaf.IsCA {
		return nil, fmt.Errorf("certificate %q is not a certificate authority", parsed.Leaf.Subject.CommonName)
	}
	// Certificate is published, so it must not keep a key from a combined file.
	pair.Certificate = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: parsed.Leaf.Raw})
	return &CA{KeyPair: pair, certificate: parsed.Leaf, key: parsed.PrivateKey}, nil
}

// Issue generates a key and a certificate for identity. hosts lists the DNS
// names and IP addresses under which HTTPS clients reach the node.
func (ca *CA) Issue(identity Identity, hosts []string, validity time.Duration) (KeyPair, error) {
	return ca.IssueNamed(identity, "", hosts, validity)
}

// IssueNamed is Issue with the result of GetName, which may be empty.
func (ca *CA) IssueNamed(identity Identity, name string, hosts []string, validity time.Duration) (KeyPair, error) {
	if _, err := ParseIdentity(identity.String()); err != nil {
		return KeyPair{}, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: identity.String()},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		DNSNames:    []string{identity.ServerName(), Identity{Role: identity.Role, Node: AnyNode}.ServerName()},
	}
	if name != "" {
		if err := ValidateName(name); err != nil {
			return KeyPair{}, err
		}
		template.Subject.ExtraNames = []pkix.AttributeTypeAndValue{{Type: nameAttribute, Value: name}}
	}
	if identity.Role != RoleOperator {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range hosts {
		switch address := net.ParseIP(host); {
		case address != nil:
			template.IPAddresses = append(template.IPAddresses, address)
		case isServerName(host):
			return KeyPair{}, fmt.Errorf("host %q: the suffix %s is reserved for node identities",
				host, serverNameSuffix)
		default:
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return createCertificate(template, validity, ca)
}

// ListHosts returns the hosts for which Issue created certificate.
func ListHosts(certificate *x509.Certificate) []string {
	var hosts []string
	for _, name := range certificate.DNSNames {
		if !isServerName(name) {
			hosts = append(hosts, name)
		}
	}
	for _, address := range certificate.IPAddresses {
		hosts = append(hosts, address.String())
	}
	return hosts
}

func isServerName(host string) bool {
	return strings.Contains(strings.ToLower(host), serverNameSuffix)
}

// createCertificate generates a key for template. A nil issuer self-signs.
func createCertificate(template *x509.Certificate, validity time.Duration, issuer *CA) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, fmt.Errorf("generate key of %q: %w", template.Subject.CommonName, err)
	}
	if issuer == nil {
		issuer = &CA{certificate: template, key: key}
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-clockTolerance), now.Add(validity)
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, key.Public(), issuer.key)
	if err != nil {
		return KeyPair{}, fmt.Errorf("sign certificate of %q: %w", template.Subject.CommonName, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return KeyPair{}, fmt.Errorf("encode key of %q: %w", template.Subject.CommonName, err)
	}
	return KeyPair{
		Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		Key:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, nil
}
