// Package pkitest issues certificates for tests.
package pkitest

import (
	"os"
	"path/filepath"
	"testing"

	"fogsum.example/fogsum/internal/platform/pki"
)

// NewCA returns a new certificate authority.
func NewCA(t testing.TB) *pki.CA {
	t.Helper()
	ca, err := pki.NewCA()
	if err != nil {
		t.Fatal(err)
	}
	return ca
}

// IssueFiles writes the files of identity, valid for 127.0.0.1, to a temporary
// directory.
func IssueFiles(t testing.TB, ca *pki.CA, identity pki.Identity) pki.Files {
	t.Helper()
	pair, err := ca.Issue(identity, []string{"127.0.0.1"}, pki.DefaultValidity)
	if err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	writeFile := func(name string, content []byte) string {
		path := filepath.Join(directory, name)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	return pki.Files{
		CA:          writeFile("ca.pem", ca.Certificate),
		Certificate: writeFile("certificate.pem", pair.Certificate),
		Key:         writeFile("key.pem", pair.Key),
	}
}
