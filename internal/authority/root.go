package authority

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/secretfile"
	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/protocol/deploymentfile"
	"fogsum.example/fogsum/internal/protocol/trust"
)

// PublicKeyName is the file of a root key's directory that its holder hands over.
const PublicKeyName = "public-key.txt"

// The default root: any two of three key holders can issue a certificate.
const (
	DefaultRootThreshold = 2
	defaultRootKeyCount  = 3
)

const (
	privateKeyName = "private-key.pem"
	// keyType marks both root keys and signing keys.
	keyType secretfile.Type = "FOGSUM V1 AUTHORITY PRIVATE KEY"
)

// CreateRootKey generates one holder's root key in the new directory path.
func CreateRootKey(path string) (publicKey trust.PublicKey, err error) {
	err = atomicfile.CreateDirectory(path, func(temporaryPath string) (err error) {
		if publicKey, err = generateKey(func(trust.PublicKey) string {
			return filepath.Join(temporaryPath, privateKeyName)
		}); err != nil {
			return err
		}
		return atomicfile.Write(filepath.Join(temporaryPath, PublicKeyName), fmt.Appendln(nil, publicKey), 0o644)
	})
	return publicKey, err
}

// generateKey writes a new private key to the path that getPath returns for its public key.
func generateKey(getPath func(trust.PublicKey) string) (trust.PublicKey, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return trust.PublicKey{}, err
	}
	publicKey := trust.GetPublicKey(key)
	return publicKey, atomicfile.Write(getPath(publicKey), secretfile.Encode(keyType, key.Seed()), 0o600)
}

func readPublicKey(path string) (key trust.PublicKey, err error) {
	content, err := yamlfile.ReadBytes(path)
	// The decoder's error would quote the content, which may be a private key.
	if err == nil && key.UnmarshalText(bytes.Trim(content, "\ufeff \t\r\n")) != nil {
		err = fmt.Errorf("%s is not a root key's %s: expected %d hexadecimal digits in UTF-8",
			path, PublicKeyName, 2*len(key))
	}
	return key, err
}

// CreateRoot writes a new root file with the keys in the files at publicKeyPaths.
func CreateRoot(path string, threshold int, publicKeyPaths []string) (root trust.Root, err error) {
	if _, err := os.Stat(path); err == nil {
		return root, fmt.Errorf("%s: %w", path, fs.ErrExist)
	}
	publicKeys := make([]trust.PublicKey, len(publicKeyPaths))
	for index, publicKeyPath := range publicKeyPaths {
		if publicKeys[index], err = readPublicKey(publicKeyPath); err != nil {
			return root, err
		}
	}
	if root, err = trust.NewRoot(threshold, publicKeys...); err != nil {
		return root, err
	}
	return root, atomicfile.Write(path, deploymentfile.EncodeRoot(root), 0o644)
}

// CreateTrial is Create with the whole root ceremony on this machine. The root
// keys stay in the subdirectories root-1 to root-3, so they protect nothing.
func CreateTrial(path string, now time.Time) error {
	return atomicfile.CreateDirectory(path, func(temporaryPath string) error {
		var keyPaths []string
		var publicKeys []trust.PublicKey
		for index := range defaultRootKeyCount {
			keyPaths = append(keyPaths, filepath.Join(temporaryPath, fmt.Sprint("root-", index+1)))
			publicKey, err := CreateRootKey(keyPaths[index])
			if err != nil {
				return err
			}
			publicKeys = append(publicKeys, publicKey)
		}
		root, err := trust.NewRoot(DefaultRootThreshold, publicKeys...)
		if err != nil {
			return err
		}
		if err := writeInitialFiles(temporaryPath, root); err != nil {
			return err
		}
		return certifyTrial(temporaryPath, keyPaths[:root.Threshold], now)
	})
}

func certifyTrial(path string, keyPaths []string, now time.Time) error {
	a, err := Open(path, now)
	if err != nil {
		return err
	}
	defer a.Close()
	request, err := a.RequestCertificate(DefaultCertificateValidity, nil)
	if err != nil {
		return err
	}
	for _, keyPath := range keyPaths {
		if err := request.Sign(keyPath); err != nil {
			return err
		}
	}
	return a.InstallCertificate(request)
}
