package authority

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/secretfile"
	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/trust"
)

// DefaultCertificateValidity is how long a signing key may be used.
const DefaultCertificateValidity = 730 * day

const (
	day = 24 * time.Hour

	certificateName          = "certificate.yaml"
	certificateFormatVersion = 1
	// signingKeyPattern takes the public key, so that a request never replaces a key.
	signingKeyPattern = "signing-key-%s.pem"
)

// CertificateRequest is a certificate on its way from one root key holder to the next.
type CertificateRequest struct {
	Root        trust.Root
	Certificate trust.Certificate
}

// certificateFile is the stored form of a CertificateRequest.
type certificateFile struct {
	FormatVersion int            `yaml:"format_version"`
	Root          trust.Root     `yaml:"root"`
	Certificate   deployment.Hex `yaml:"certificate"`
}

// ReadCertificateRequest reads what WriteFile wrote.
func ReadCertificateRequest(path string) (*CertificateRequest, error) {
	var file certificateFile
	if err := yamlfile.Read(path, &file); err != nil {
		return nil, err
	}
	certificate, _, err := trust.CutCertificate(file.Certificate)
	err = cmp.Or(yamlfile.CheckVersion(file.FormatVersion, certificateFormatVersion), file.Root.Validate(), err)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &CertificateRequest{Root: file.Root, Certificate: certificate}, nil
}

// WriteFile atomically creates or replaces the file at path.
func (r *CertificateRequest) WriteFile(path string) error {
	return atomicfile.Write(path,
		yamlfile.Encode(certificateFile{certificateFormatVersion, r.Root, r.Certificate.Append(nil)}), 0o644)
}

// Sign adds the signature of the root key in the directory keyPath.
func (r *CertificateRequest) Sign(keyPath string) error {
	key, err := secretfile.LoadSigningKey(filepath.Join(keyPath, privateKeyName), keyType)
	if err != nil {
		return err
	}
	return r.Certificate.Sign(r.Root, key)
}

func (r *CertificateRequest) String() string {
	c := r.Certificate
	return fmt.Sprintf("certificate %d for signing key %s, valid until %s, with %s",
		c.Serial, c.Key, formatTime(c.NotAfter), r.FormatSignatureCount())
}

// FormatSignatureCount says how many signatures the request has, and how many it needs.
func (r *CertificateRequest) FormatSignatureCount() string {
	c := r.Certificate
	text := fmt.Sprintf("%d of %d required signatures", len(c.Signatures), c.GetIssuer(r.Root).Threshold)
	if c.Succession != nil {
		text += fmt.Sprintf(" of the successor root, and %d of %d for the handover to it",
			len(c.Succession.Signatures), r.Root.Threshold)
	}
	return text
}

// RequestCertificate generates the next signing key. The current one stays in use
// until InstallCertificate, and is not needed for either step. Unless successor is nil,
// the certificate also hands over to that root, for good.
func (a *Authority) RequestCertificate(validity time.Duration, successor *trust.Root) (*CertificateRequest, error) {
	current, err := a.readCertificate()
	if err != nil {
		return nil, err
	}
	next := trust.Certificate{Serial: current.Serial + 1, NotAfter: a.now.Add(validity), Succession: current.Succession}
	if successor != nil && successor.ComputeID() != current.GetIssuer(a.root).ComputeID() {
		next.Succession = &trust.Succession{Root: *successor}
	}
	if err := checkSameSuccessor(current, next); err != nil {
		return nil, err
	}
	next.Key, err = generateKey(a.getSigningKeyPath)
	return &CertificateRequest{Root: a.root, Certificate: next}, err
}

func checkSameSuccessor(current, next trust.Certificate) error {
	if current.Succession != nil && next.GetSuccessorID() != current.GetSuccessorID() {
		return fmt.Errorf("the root has handed over to %s, and meters accept no other", current.GetSuccessorID())
	}
	return nil
}

// InstallCertificate switches to the signing key of request, which enough root key
// holders have signed, and deletes every other signing key.
func (a *Authority) InstallCertificate(request *CertificateRequest) error {
	next := request.Certificate
	current, err := a.readCertificate()
	if err = cmp.Or(err, next.Verify(a.root, a.now), checkSameSuccessor(current, next)); err != nil {
		return err
	}
	if next.Serial <= current.Serial && next.Key != current.Key {
		return fmt.Errorf("the certificate has serial %d, expected more than the installed %d",
			next.Serial, current.Serial)
	}
	if _, err := a.loadSigner(next); err != nil {
		return err
	}
	if err := a.commit("installed " + request.String()); err != nil {
		return err
	}
	if err := request.WriteFile(filepath.Join(a.path, certificateName)); err != nil {
		return err
	}
	names, err := fs.Glob(os.DirFS(a.path), fmt.Sprintf(signingKeyPattern, "*"))
	for _, name := range names {
		if path := filepath.Join(a.path, name); path != a.getSigningKeyPath(next.Key) {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return errors.Join(err, atomicfile.SyncDirectory(a.path))
}

func (a *Authority) getSigningKeyPath(key trust.PublicKey) string {
	return filepath.Join(a.path, fmt.Sprintf(signingKeyPattern, key))
}

// readCertificate returns the installed certificate, whose Serial is 0 if there is none.
func (a *Authority) readCertificate() (trust.Certificate, error) {
	installed, err := ReadCertificateRequest(filepath.Join(a.path, certificateName))
	if errors.Is(err, fs.ErrNotExist) {
		return trust.Certificate{}, nil
	} else if err != nil {
		return trust.Certificate{}, err
	}
	return installed.Certificate, nil
}

func (a *Authority) loadSigner(certificate trust.Certificate) (trust.Signer, error) {
	key, err := secretfile.LoadSigningKey(a.getSigningKeyPath(certificate.Key), keyType)
	if err != nil {
		return trust.Signer{}, fmt.Errorf("signing key of certificate %d: %w", certificate.Serial, err)
	}
	return trust.Signer{Key: key, Certificate: certificate}, nil
}
