package provision

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"

	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/pki"
)

// Operator is an operator's subdirectory.
type Operator struct {
	Identity    pki.Identity
	Certificate *x509.Certificate
}

// ListOperators returns the operators that are not retired, in ascending order of number.
func (d *Directory) ListOperators() (operators []Operator, err error) {
	identities, err := listIdentities(d.Path)
	for _, identity := range identities {
		if identity.Role != pki.RoleOperator {
			continue
		}
		certificate, err := d.loadCertificate(identity)
		if err != nil {
			return nil, err
		}
		operators = append(operators, Operator{identity, certificate})
	}
	slices.SortFunc(operators, func(a, b Operator) int { return cmp.Compare(a.Identity.Node, b.Identity.Node) })
	return operators, err
}

// findOperator ignores the case of name, so that no two operators are told apart by that alone.
func (d *Directory) findOperator(name string) (identity pki.Identity, exists bool, err error) {
	operators, err := d.ListOperators()
	for _, operator := range operators {
		if name != "" && strings.EqualFold(pki.GetName(operator.Certificate), name) {
			return operator.Identity, true, nil
		}
	}
	return identity, false, err
}

// AddOperator creates the subdirectory of an operator whose certificate has name, and returns its configuration file.
func (d *Directory) AddOperator(name string) (configPath string, err error) {
	if err := pki.ValidateName(name); err != nil {
		return "", err
	}
	err = d.runUpdate(func() error {
		if identity, exists, err := d.findOperator(name); err != nil {
			return err
		} else if exists {
			return fmt.Errorf("%s already has the name %q", d.GetIdentityPath(identity), name)
		}
		number, err := d.FindUnusedNumber(pki.RoleOperator)
		if err != nil {
			return err
		}
		configPath = d.configPath(pki.Identity{Role: pki.RoleOperator, Node: number})
		return d.createOperator(number, name)
	})
	return configPath, err
}

func (d *Directory) createOperator(number uint32, name string) error {
	identity := pki.Identity{Role: pki.RoleOperator, Node: number}
	pair, err := d.ca.IssueNamed(identity, name, nil, pki.DefaultValidity)
	if err != nil {
		return err
	}
	return d.writeIdentity(identity, pair,
		config.OperatorFile{CommonFile: commonFile, Centers: d.listCenterAddresses(), APIURLs: d.listAPIURLs()})
}

// RemoveOperator retires a named operator, so that no later certificate authority issues a certificate to it.
func (d *Directory) RemoveOperator(name string) error {
	return d.runUpdate(func() error {
		identity, exists, err := d.findOperator(name)
		if !exists {
			return cmp.Or(err, fmt.Errorf("no operator has the name %q", name))
		}
		return d.retireIdentity(identity)
	})
}
