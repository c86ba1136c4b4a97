package roster

// An encoded route is:
//
//	format version (1) || neighborhood (4) || version (4) || replica count (1)
//	for each replica: node (4) || key (32) || port (2) || IP length (1) || IP (4 or 16)
//	signature (64)

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

const (
	// MaxRouteLength is the largest number of replicas in a route.
	MaxRouteLength = 15

	routePrefixSize    = 10
	endpointPrefixSize = 4 + keys.Size + 3
)

// Route tells a neighborhood's meters where to send. The center signs it.
type Route struct {
	Neighborhood uint32
	// Version increases with every change.
	Version uint32
	// Replicas is in order of preference for leadership.
	Replicas  []Endpoint
	Link      Link
	Signature []byte
}

// Link tells the meters of a mesh when they may transmit.
type Link struct {
	// Cutoff and Deadline replace those of the deployment file, unless they are 0.
	Cutoff, Deadline time.Duration
	// ContentionWindow is the period over which meters spread the datagrams that no
	// fog node has requested. If it is not 0, they send reports only on request.
	ContentionWindow time.Duration
	// HasNAT means that a fog node cannot reach a meter first.
	HasNAT bool
	// MulticastGroup is not valid if the mesh has no multicast.
	MulticastGroup netip.AddrPort
}

// ApplyTiming returns timing with the link's cutoff and deadline.
func (l Link) ApplyTiming(timing deployment.Timing) deployment.Timing {
	timing.Cutoff, timing.Deadline = cmp.Or(l.Cutoff, timing.Cutoff), cmp.Or(l.Deadline, timing.Deadline)
	return timing
}

// Endpoint is a fog node as meters reach it.
type Endpoint struct {
	Node    uint32
	Address netip.AddrPort
	Key     keys.Public
	// SigningKey verifies multicast datagrams. It is zero until the node has registered.
	SigningKey [ed25519.PublicKeySize]byte
}

// Sign validates the route and sets Signature.
func (r *Route) Sign(deploymentID []byte, key ed25519.PrivateKey) error {
	fields, err := r.encodeFields()
	if err == nil {
		r.Signature, err = signMessage(key, routeSignatureLabel, deploymentID, fields)
	}
	return err
}

// Verify checks the center's signature.
func (r *Route) Verify(d *deployment.Deployment) error {
	fields, err := r.encodeFields()
	if err == nil && !isSignatureValid(d.CenterSigningKey, routeSignatureLabel, d.ID, fields, r.Signature) {
		return fmt.Errorf("route version %d of neighborhood %d: %w", r.Version, r.Neighborhood, ErrSignature)
	}
	return err
}

// MarshalBinary encodes a signed route.
func (r *Route) MarshalBinary() ([]byte, error) {
	fields, err := r.encodeFields()
	if err != nil {
		return nil, err
	}
	return appendSignature(fields, r.Signature)
}

func (r *Route) validateReplicas() error {
	if err := checkRange("route replica count", len(r.Replicas), 1, MaxRouteLength); err != nil {
		return err
	}
	for index, replica := range r.Replicas {
		if !replica.Address.IsValid() || replica.Address.Addr().Zone() != "" {
			return fmt.Errorf("route address of fog node %d is %q, expected an IP address without a zone, and a port",
				replica.Node, replica.Address)
		}
		if slices.ContainsFunc(r.Replicas[:index], func(other Endpoint) bool { return other.Node == replica.Node }) {
			return fmt.Errorf("route lists fog node %d twice", replica.Node)
		}
	}
	return nil
}

func (r *Route) encodeFields() ([]byte, error) {
	if err := r.validateReplicas(); err != nil {
		return nil, err
	}
	data := binary.BigEndian.AppendUint32([]byte{FormatVersion}, r.Neighborhood)
	data = binary.BigEndian.AppendUint32(data, r.Version)
	data = append(data, byte(len(r.Replicas)))
	for _, replica := range r.Replicas {
		data = binary.BigEndian.AppendUint32(data, replica.Node)
		data = append(data, replica.Key[:]...)
		data = binary.BigEndian.AppendUint16(data, replica.Address.Port())
		ip := replica.Address.Addr().AsSlice()
		data = append(append(data, byte(len(ip))), ip...)
	}
	return data, nil
}

// ParseRoute decodes a route, and keeps no reference to data. It does not check
// the signature.
func ParseRoute(data []byte) (*Route, error) {
	signatureOffset := len(data) - ed25519.SignatureSize
	if signatureOffset < routePrefixSize {
		return nil, fmt.Errorf("route has %d bytes, expected at least %d",
			len(data), routePrefixSize+ed25519.SignatureSize)
	}
	if data[0] != FormatVersion {
		return nil, fmt.Errorf("route format version is %d, expected %d", data[0], FormatVersion)
	}
	route := &Route{
		Neighborhood: binary.BigEndian.Uint32(data[1:]),
		Version:      binary.BigEndian.Uint32(data[5:]),
		Replicas:     make([]Endpoint, data[9]),
		Signature:    slices.Clone(data[signatureOffset:]),
	}
	remaining := data[routePrefixSize:signatureOffset]
	for index := range route.Replicas {
		endpointSize := endpointPrefixSize
		if len(remaining) >= endpointPrefixSize {
			endpointSize += int(remaining[endpointPrefixSize-1])
		}
		if len(remaining) < endpointSize {
			return nil, fmt.Errorf("route is truncated in replica %d", index)
		}
		// An IP length other than 4 or 16 gives the zero Addr, which is rejected below.
		ip, _ := netip.AddrFromSlice(remaining[endpointPrefixSize:endpointSize])
		route.Replicas[index] = Endpoint{
			Node:    binary.BigEndian.Uint32(remaining),
			Key:     keys.Public(remaining[4:]),
			Address: netip.AddrPortFrom(ip, binary.BigEndian.Uint16(remaining[4+keys.Size:])),
		}
		remaining = remaining[endpointSize:]
	}
	if len(remaining) != 0 {
		return nil, fmt.Errorf("route has %d trailing bytes", len(remaining))
	}
	if err := route.validateReplicas(); err != nil {
		return nil, err
	}
	return route, nil
}
