package pki

// An operator's name is a second attribute of the subject. The common name stays operator-N, which is all that
// a node of an earlier release reads.

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/asn1"
	"encoding/hex"
	"fmt"
	"regexp"
)

var (
	// nameAttribute is the attribute type "name" of X.520.
	nameAttribute = asn1.ObjectIdentifier{2, 5, 4, 41}
	validName     = regexp.MustCompile(`^[\pL\pN][\pL\pN._@-]{0,63}$`)
)

// ValidateName fails unless name can be that of an operator.
func ValidateName(name string) error {
	if !validName.MatchString(name) {
		return fmt.Errorf("the name is %.100q, expected a letter or digit, and up to 63 more or any of . _ @ -", name)
	} else if _, err := ParseIdentity(name); err == nil {
		return fmt.Errorf("the name is %q, expected one that is not the identity of a certificate", name)
	}
	return nil
}

// GetName returns the operator's name in certificate, or "".
func GetName(certificate *x509.Certificate) string {
	for _, attribute := range certificate.Subject.Names {
		if name, _ := attribute.Value.(string); attribute.Type.Equal(nameAttribute) && ValidateName(name) == nil {
			return name
		}
	}
	return ""
}

// DescribeSubject returns the identity of certificate and its name, as in "operator-1:alice", or the identity alone.
func DescribeSubject(certificate *x509.Certificate) string {
	if name := GetName(certificate); name != "" {
		return certificate.Subject.CommonName + ":" + name
	}
	return certificate.Subject.CommonName
}

// ComputeFingerprint returns the first 8 bytes of the SHA-256 of certificate, in hexadecimal.
func ComputeFingerprint(certificate *x509.Certificate) string {
	hash := sha256.Sum256(certificate.Raw)
	return hex.EncodeToString(hash[:8])
}
