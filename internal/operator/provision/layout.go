package provision

import (
	"path/filepath"

	"fogsum.example/fogsum/internal/platform/pki"
)

// Files in the deployment directory and in each identity's subdirectory.
const (
	deploymentName = "deployment.yaml"
	caName         = "ca.pem"
)

// Files in the deployment directory only.
const (
	centersName       = "centers.yaml"
	issuerName        = "ca-secrets.pem"
	centerSecretsName = "center-secrets.pem"
	retiredName       = "retired"
)

// Files in an identity's subdirectory only.
const (
	configName      = "config.yaml"
	certificateName = "certificate.pem"
	keyName         = "key.pem"
	secretsName     = "secrets.pem"
	dataName        = "data"
	substationName  = "substation.yaml"
)

// DeploymentPath returns the path of the public deployment file.
func (d *Directory) DeploymentPath() string { return filepath.Join(d.Path, deploymentName) }

// CAPath returns the path of the certificates that clients of the API trust.
func (d *Directory) CAPath() string { return filepath.Join(d.Path, caName) }

// IdentityPath returns the subdirectory that holds all files of one identity.
func (d *Directory) IdentityPath(identity pki.Identity) string {
	return filepath.Join(d.Path, identity.String())
}

// FogConfigPath returns the path of the file for config.LoadFog.
func (d *Directory) FogConfigPath(node uint32) string {
	return d.configPath(pki.Identity{Role: pki.RoleFog, Node: node})
}

// CenterConfigPath returns the path of the file for config.LoadCenter.
func (d *Directory) CenterConfigPath(node uint32) string {
	return d.configPath(pki.Identity{Role: pki.RoleCenter, Node: node})
}

// OperatorConfigPath returns the path of the first operator's file for
// config.LoadOperator.
func (d *Directory) OperatorConfigPath() string {
	return d.configPath(pki.Identity{Role: pki.RoleOperator})
}

func (d *Directory) configPath(identity pki.Identity) string {
	return filepath.Join(d.IdentityPath(identity), configName)
}
