package provision

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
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

// findOperator returns the last operator with name as its name or identity. It ignores case, so that no two operators
// are told apart by that alone.
func (d *Directory) findOperator(name string) (identity pki.Identity, exists bool, err error) {
	operators, err := d.ListOperators()
	for _, operator := range slices.Backward(operators) {
		if name != "" && strings.EqualFold(pki.GetName(operator.Certificate), name) ||
			name == operator.Identity.String() {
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

// RetireOperator moves the subdirectory of an operator out of use, so that no later certificate authority issues a
// certificate to it. name is also its identity, as in "operator-0". It returns the operator of that name who was
// retired last, so a repetition succeeds. caller is the operator who runs it, and cannot be retired.
func (d *Directory) RetireOperator(name string, caller pki.Identity) (identity pki.Identity, err error) {
	err = d.runUpdate(func() (err error) {
		var exists bool
		if identity, exists, err = d.findOperator(name); !exists && err == nil {
			identity, exists, err = (&Directory{Path: filepath.Join(d.Path, retiredName)}).findOperator(name)
		}
		if !exists {
			return cmp.Or(err, fmt.Errorf("no operator has the name %q", name))
		} else if identity == caller {
			return fmt.Errorf("%s cannot remove itself: pass the --config of another operator", identity)
		}
		return d.retireIdentity(identity)
	})
	return identity, err
}

// ListRetiredOperators returns the numbers of those in the deployment directory that has configPath, which is the
// configuration file of a node or an operator. It returns none if that file was installed elsewhere, or the
// caller may not read the directory.
func ListRetiredOperators(configPath string) (numbers []uint32, err error) {
	identities, err := listIdentities(filepath.Join(filepath.Dir(configPath), "..", retiredName))
	if errors.Is(err, fs.ErrPermission) { // The caller has only its own subdirectory.
		return nil, nil
	}
	for _, identity := range identities {
		if identity.Role == pki.RoleOperator {
			numbers = append(numbers, identity.Node)
		}
	}
	return numbers, err
}
