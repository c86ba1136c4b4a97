// Package pki issues and loads the certificates with which fog nodes, center
// nodes and operators authenticate each other. Meters have no certificates.
package pki

import (
	"crypto/x509"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Role is the set of operations that a certificate permits.
type Role string

// The roles of a deployment.
const (
	RoleFog      Role = "fog"
	RoleCenter   Role = "center"
	RoleOperator Role = "operator"
)

// AnyNode matches every node of the role in an expected Identity.
const AnyNode uint32 = math.MaxUint32

// serverNameSuffix is under a reserved top-level domain, so that an identity
// never equals a real host name.
const serverNameSuffix = ".fogsum.invalid"

// Identity is the subject of a certificate.
type Identity struct {
	Role Role
	Node uint32
}

// String returns the form that ParseIdentity accepts, such as "fog-3", or the
// role alone for AnyNode.
func (i Identity) String() string {
	if i.Node == AnyNode {
		return string(i.Role)
	}
	return fmt.Sprintf("%s-%d", i.Role, i.Node)
}

// ServerName returns the DNS name under which crypto/tls verifies the identity.
// It does not depend on the node's address.
func (i Identity) ServerName() string { return i.String() + serverNameSuffix }

// ParseIdentity parses a name such as "fog-3".
func ParseIdentity(name string) (Identity, error) {
	role, number, _ := strings.Cut(name, "-")
	node, err := strconv.ParseUint(number, 10, 32)
	identity := Identity{Role: Role(role), Node: uint32(node)}
	isKnownRole := identity.Role == RoleFog || identity.Role == RoleCenter || identity.Role == RoleOperator
	if err != nil || !isKnownRole || identity.String() != name {
		return Identity{}, fmt.Errorf("identity %q: expected fog-N, center-N or operator-N", name)
	}
	return identity, nil
}

// GetIdentity returns the subject of a certificate that the caller has verified.
func GetIdentity(certificate *x509.Certificate) (Identity, error) {
	return ParseIdentity(certificate.Subject.CommonName)
}
