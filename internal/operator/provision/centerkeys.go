package provision

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/paillier"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

// Replacing the center's keys takes three steps: RotateCenterKeys, a new epoch in
// every neighborhood, and RevokeCenterKeys.

// generateCenterKeys replaces the current keys in d.Secrets and d.Deployment.
func (d *Directory) generateCenterKeys() (err error) {
	var signingKey ed25519.PublicKey
	if signingKey, d.Secrets.Signing, err = ed25519.GenerateKey(rand.Reader); err != nil {
		return err
	}
	if d.Secrets.Agreement, err = keys.Generate(rand.Reader); err != nil {
		return err
	}
	d.Deployment.CenterSigningKey = deployment.Hex(signingKey)
	d.Deployment.CenterAgreementKey = d.Secrets.Agreement.Public()
	d.Deployment.CenterPaillierKey, d.Secrets.Paillier, err = paillier.GenerateKey(rand.Reader)
	return err
}

// RotateCenterKeys generates the signing, agreement and Paillier keys for later
// epochs. It keeps the previous ones for the epochs and outcomes that use them.
func (d *Directory) RotateCenterKeys() error { return d.runUpdate(d.rotateCenterKeys) }

func (d *Directory) rotateCenterKeys() error {
	public := d.Deployment
	d.Secrets.Previous = d.Secrets.ListSerials()
	public.PreviousCenterKeys = append(public.PreviousCenterKeys, deployment.PreviousCenterKeys{
		SigningKey: public.GetCenterKeys().Signing, AgreementKey: public.CenterAgreementKey,
		PaillierKey: public.CenterPaillierKey,
	})
	if err := d.generateCenterKeys(); err != nil {
		return err
	}
	return d.writeCenterKeys()
}

// RevokeCenterKeys makes the previous signing keys invalid for the intervals that
// start after now. It fails if another command has rotated the keys, which makes those in use previous ones.
func (d *Directory) RevokeCenterKeys(now time.Time) error {
	serial := d.Deployment.GetCenterKeys().Serial
	return d.runUpdate(func() error {
		if d.Deployment.GetCenterKeys().Serial != serial {
			return fmt.Errorf("another command has replaced the center keys of serial %d; run this one again", serial)
		}
		return d.revokeCenterKeys(now)
	})
}

func (d *Directory) revokeCenterKeys(now time.Time) error {
	for index, previous := range d.Deployment.PreviousCenterKeys {
		if previous.RevokedAt.IsZero() {
			d.Deployment.PreviousCenterKeys[index].RevokedAt = now.UTC().Truncate(time.Second)
		}
	}
	return d.writeCenterKeys()
}

// writeCenterKeys writes the directory's own files first, so that no interruption
// can give one serial two sets of keys.
func (d *Directory) writeCenterKeys() error {
	secrets, public := d.Secrets.Encode(), newPublicFile(deploymentName, yamlfile.Encode(d.Deployment))
	if err := writeFiles(d.Path, newSecretFile(centerSecretsName, secrets), public); err != nil {
		return err
	}
	return d.visitIdentities(func(identity pki.Identity) error {
		if identity.Role == pki.RoleCenter {
			return writeFiles(d.GetIdentityPath(identity), newSecretFile(secretsName, secrets), public)
		}
		return writeFiles(d.GetIdentityPath(identity), public)
	})
}
