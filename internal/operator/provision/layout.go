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

// GetDeploymentPath returns the path of the public deployment file.
func (d *Directory) GetDeploymentPath() string { return filepath.Join(d.Path, deploymentName) }

// GetCAPath returns the path of the certificates that clients of the API trust.
func (d *Directory) GetCAPath() string { return filepath.Join(d.Path, caName) }

// GetIdentityPath returns the subdirectory that holds all files of one identity.
func (d *Directory) GetIdentityPath(identity pki.Identity) string {
	return filepath.Join(d.Path, identity.String())
}

// GetFogConfigPath returns the path of the file for config.LoadFog.
func (d *Directory) GetFogConfigPath(node uint32) string {
	return d.configPath(pki.Identity{Role: pki.RoleFog, Node: node})
}

// GetCenterConfigPath returns the path of the file for config.LoadCenter.
func (d *Directory) GetCenterConfigPath(node uint32) string {
	return d.configPath(pki.Identity{Role: pki.RoleCenter, Node: node})
}

// GetOperatorConfigPath returns the path of the first operator's file for
// config.LoadOperator.
func (d *Directory) GetOperatorConfigPath() string {
	return d.configPath(pki.Identity{Role: pki.RoleOperator})
}

func (d *Directory) configPath(identity pki.Identity) string {
	return filepath.Join(d.GetIdentityPath(identity), configName)
}
