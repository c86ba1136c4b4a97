// Package authority is the offline enrollment authority. It trusts nothing in a
// proposal: it builds each roster itself from the one that it last signed.
//
// Invariants:
//   - A committee seed is drawn only while signing, so a proposal cannot depend on it.
//   - The archive is durable before a signature leaves, so no two rosters of a
//     neighborhood have one version, and no two committees have one epoch.
//   - One directory signs for one deployment, whose file never changes.
package authority

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/secretfile"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/protocol/trust"
)

// PublicKeyName is the only file of the authority's directory that the operator needs.
const PublicKeyName = "public-key.txt"

const (
	privateKeyName = "private-key.pem"
	archiveName    = "archive"
	lockName       = "lock"
)

// Authority is an open authority directory.
type Authority struct {
	path    string
	lock    io.Closer
	key     ed25519.PrivateKey
	archive *enrollmentpb.AuthorityArchive
	// signed holds the archive's rosters by neighborhood number.
	signed map[uint32]*roster.Roster
}

// Create generates the authority's key in the new directory path.
func Create(path string) (ed25519.PublicKey, error) {
	publicKey, key, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	return publicKey, atomicfile.CreateDirectory(path, func(temporaryPath string) error {
		_, err := enrollmentpb.WriteFile(filepath.Join(temporaryPath, archiveName), &enrollmentpb.AuthorityArchive{})
		return errors.Join(err,
			atomicfile.Write(filepath.Join(temporaryPath, privateKeyName),
				config.EncodeSecret("FOGSUM V1 AUTHORITY PRIVATE KEY", key.Seed()), 0o600),
			atomicfile.Write(filepath.Join(temporaryPath, PublicKeyName), fmt.Appendf(nil, "%x\n", publicKey),
				0o644))
	})
}

// ReadPublicKey reads a copy of the file PublicKeyName.
func ReadPublicKey(path string) (ed25519.PublicKey, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var key deployment.Hex
	if err := key.UnmarshalText(bytes.TrimSpace(content)); err != nil || len(key) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("%s is not the authority's %s: expected %d hexadecimal digits",
			path, PublicKeyName, 2*ed25519.PublicKeySize)
	}
	return ed25519.PublicKey(key), nil
}

// Open reads the directory at path, and locks it until Close.
func Open(path string) (a *Authority, err error) {
	a = &Authority{path: path, archive: &enrollmentpb.AuthorityArchive{}, signed: map[uint32]*roster.Roster{}}
	if a.key, err = secretfile.LoadSigningKey(filepath.Join(path, privateKeyName),
		"FOGSUM V1 AUTHORITY PRIVATE KEY"); err != nil {
		return nil, fmt.Errorf("%s is not an authority directory: %w", path, err)
	}
	if a.lock, err = vfs.Default.Lock(filepath.Join(path, lockName)); err != nil {
		return nil, fmt.Errorf("lock %s, which another command may be using: %w", path, err)
	}
	if err := a.readArchive(); err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return a, nil
}

// Close releases the directory.
func (a *Authority) Close() error { return a.lock.Close() }

func (a *Authority) readArchive() error {
	if _, err := enrollmentpb.ReadFile(filepath.Join(a.path, archiveName), a.archive); err != nil {
		return err
	}
	for _, encoded := range a.archive.Rosters {
		r, err := roster.Parse(encoded)
		if err != nil {
			return fmt.Errorf("%s: %w", archiveName, err)
		}
		a.signed[r.Neighborhood] = r
	}
	a.archive.Rosters = nil
	return nil
}

// Sign signs the rosters of review, which must be the latest result of Review,
// and archives them. For a repeated proposal it returns the same rosters again.
func (a *Authority) Sign(review *Review) (*enrollmentpb.SignedRosters, error) {
	if !review.IsRepeated {
		if err := a.signAndArchive(review); err != nil {
			return nil, err
		}
	}
	result := &enrollmentpb.SignedRosters{
		Placement:         review.proposal.Placement,
		EffectiveInterval: review.proposal.EffectiveInterval,
	}
	for _, proposed := range review.proposal.Rosters {
		encoded, err := a.signed[proposed.Neighborhood].MarshalBinary()
		if err != nil {
			return nil, err
		}
		result.Rosters = append(result.Rosters, &enrollmentpb.SignedRoster{
			Roster: encoded, BaseVersion: proposed.BaseVersion,
		})
	}
	return result, nil
}

func (a *Authority) signAndArchive(review *Review) error {
	err := runInParallel(review.changes, func(c *change) (err error) {
		if a.signed[c.proposed.Neighborhood] != c.previous {
			return errors.New("another roster was signed after the review")
		}
		if c.next, err = c.buildRoster(review.proposal, rand.Reader); err != nil {
			return err
		}
		_, signer := trust.SelfCertify(a.key)
		return c.next.Sign(review.deployment, signer)
	})
	if err != nil {
		return err
	}
	signed := a.mergeRosters(review.changes)
	archive := &enrollmentpb.AuthorityArchive{
		Deployment: review.proposal.Deployment, LastProposalDigest: review.digest[:],
	}
	for _, number := range slices.Sorted(maps.Keys(signed)) {
		encoded, err := signed[number].MarshalBinary()
		if err != nil {
			return err
		}
		archive.Rosters = append(archive.Rosters, encoded)
	}
	if _, err := enrollmentpb.WriteFile(filepath.Join(a.path, archiveName), archive); err != nil {
		return err
	}
	archive.Rosters = nil
	a.archive, a.signed = archive, signed
	return nil
}

// mergeRosters returns each neighborhood's latest roster after changes.
func (a *Authority) mergeRosters(changes []*change) map[uint32]*roster.Roster {
	rosters := maps.Clone(a.signed)
	for _, c := range changes {
		rosters[c.next.Neighborhood] = c.next
	}
	return rosters
}
