package roster

// An encoded route is:
//
//	format version (1) || neighborhood (4) || version (4) || replica count (1)
//	for each replica: node (4) || key (32) || address
//	cutoff (4) || deadline (4) || NAT (1) || key serial (2) || mesh key (32)
//	signature (64)
//
// An address is port (2) || IP length (1) || IP (4 or 16), and durations are in
// milliseconds.
//
// Meters may have stored two earlier formats. Format 1 lacks the third line. Format 2 has
// 32 more bytes for each replica, and this third line, whose unnamed parts are ignored:
//
//	cutoff (4) || deadline (4) || 4 bytes || NAT (1) || an address, or port and IP length 0

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

const (
	// MaxRouteLength is the largest number of replicas in a route.
	MaxRouteLength = 15

	routeFormatVersion = 3
	routePrefixSize    = 10
)

// Route tells a neighborhood's meters where to send. The center signs it.
type Route struct {
	Neighborhood uint32
	// KeySerial is the serial of the center's keys that sign the route. It is zero in
	// formats 1 and 2.
	KeySerial uint16
	// Version increases with every change under one KeySerial.
	Version uint32
	// Replicas is in order of preference for leadership.
	Replicas []Endpoint
	Link     Link
	// MeshKey is the X25519 key whose private half the replicas share. It changes when an
	// operator changes them, and is zero in formats 1 and 2.
	MeshKey   keys.Public
	Signature []byte

	// legacyFields is the signed part of a route that was parsed from format 1 or 2.
	legacyFields []byte
}

// IsLegacy reports whether the route has format 1 or 2, which names no KeySerial.
func (r *Route) IsLegacy() bool { return r.legacyFields != nil }

// Link holds the operator's settings of a mesh.
type Link struct {
	// Cutoff and Deadline replace those of the deployment file, unless they are 0.
	Cutoff, Deadline time.Duration
	// HasNAT means that a fog node cannot reach a meter first.
	HasNAT bool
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
}

// Append appends the encoding that e has in a route.
func (e Endpoint) Append(dst []byte) []byte {
	return appendAddress(append(binary.BigEndian.AppendUint32(dst, e.Node), e.Key[:]...), e.Address)
}

// ReadEndpoint is the inverse of Endpoint.Append.
func ReadEndpoint(input io.Reader) (Endpoint, error) { return readEndpoint(input, routeFormatVersion) }

// Sign validates the route and sets Signature.
func (r *Route) Sign(deploymentID []byte, key ed25519.PrivateKey) error {
	r.legacyFields = nil
	fields, err := r.encodeFields()
	if err == nil {
		r.Signature, err = signMessage(key, routeSignatureLabel, deploymentID, fields)
	}
	return err
}

// Verify checks that one of signingKeys has signed the route.
func (r *Route) Verify(deploymentID []byte, signingKeys []ed25519.PublicKey) error {
	fields, err := r.encodeFields()
	if err == nil && !slices.ContainsFunc(signingKeys, func(key ed25519.PublicKey) bool {
		return isSignatureValid(key, routeSignatureLabel, deploymentID, fields, r.Signature)
	}) {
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
	if r.IsLegacy() {
		return slices.Clone(r.legacyFields), nil
	}
	if err := r.validateReplicas(); err != nil {
		return nil, err
	}
	data := binary.BigEndian.AppendUint32([]byte{routeFormatVersion}, r.Neighborhood)
	data = binary.BigEndian.AppendUint32(data, r.Version)
	data = append(data, byte(len(r.Replicas)))
	for _, replica := range r.Replicas {
		data = replica.Append(data)
	}
	fields := linkFields{
		CutoffMs: uint32(r.Link.Cutoff.Milliseconds()), DeadlineMs: uint32(r.Link.Deadline.Milliseconds()),
		KeySerial: r.KeySerial, MeshKey: r.MeshKey,
	}
	if r.Link.HasNAT {
		fields.NAT = 1
	}
	return binary.Append(data, binary.BigEndian, fields)
}

// linkFields is the part of an encoded route between the replicas and the signature.
type linkFields struct {
	CutoffMs, DeadlineMs uint32
	NAT                  uint8
	KeySerial            uint16
	MeshKey              keys.Public
}

func appendAddress(dst []byte, address netip.AddrPort) []byte {
	ip := address.Addr().AsSlice()
	return append(append(binary.BigEndian.AppendUint16(dst, address.Port()), byte(len(ip))), ip...)
}

func readAddress(input io.Reader) (netip.AddrPort, error) {
	var prefix struct {
		Port     uint16
		IPLength uint8
	}
	if err := binary.Read(input, binary.BigEndian, &prefix); err != nil {
		return netip.AddrPort{}, err
	}
	encodedIP := make([]byte, prefix.IPLength)
	_, err := io.ReadFull(input, encodedIP)
	ip, isValid := netip.AddrFromSlice(encodedIP)
	if !isValid && prefix.IPLength != 0 {
		err = fmt.Errorf("IP length is %d, expected 0, 4 or 16", prefix.IPLength)
	}
	return netip.AddrPortFrom(ip, prefix.Port), err
}

func readEndpoint(input io.Reader, formatVersion uint8) (endpoint Endpoint, err error) {
	var prefix [4 + keys.Size]byte
	if _, err := io.ReadFull(input, prefix[:]); err != nil {
		return endpoint, err
	}
	endpoint.Node, endpoint.Key = binary.BigEndian.Uint32(prefix[:]), keys.Public(prefix[4:])
	if endpoint.Address, err = readAddress(input); err == nil && formatVersion == 2 {
		_, err = io.CopyN(io.Discard, input, ed25519.PublicKeySize)
	}
	return endpoint, err
}

func readLinkFields(input io.Reader, formatVersion uint8) (fields linkFields, err error) {
	switch formatVersion {
	case 2:
		var stored struct {
			CutoffMs, DeadlineMs, _ uint32
			NAT                     uint8
		}
		if err = binary.Read(input, binary.BigEndian, &stored); err == nil {
			_, err = readAddress(input)
		}
		fields = linkFields{CutoffMs: stored.CutoffMs, DeadlineMs: stored.DeadlineMs, NAT: stored.NAT}
	case routeFormatVersion:
		err = binary.Read(input, binary.BigEndian, &fields)
	}
	return fields, cmp.Or(err, checkRange("NAT flag", int(fields.NAT), 0, 1))
}

// ParseRoute decodes a route, and keeps no reference to data. It does not check
// the signature.
func ParseRoute(data []byte) (*Route, error) {
	signatureOffset := len(data) - ed25519.SignatureSize
	if signatureOffset < routePrefixSize {
		return nil, fmt.Errorf("route has %d bytes, expected at least %d",
			len(data), routePrefixSize+ed25519.SignatureSize)
	}
	if data[0] < 1 || data[0] > routeFormatVersion {
		return nil, fmt.Errorf("route format version is %d, expected 1 to %d", data[0], routeFormatVersion)
	}
	formatVersion := data[0]
	route := &Route{
		Neighborhood: binary.BigEndian.Uint32(data[1:]),
		Version:      binary.BigEndian.Uint32(data[5:]),
		Replicas:     make([]Endpoint, data[9]),
		Signature:    slices.Clone(data[signatureOffset:]),
	}
	input := bytes.NewReader(data[routePrefixSize:signatureOffset])
	var err error
	for index := range route.Replicas {
		if route.Replicas[index], err = readEndpoint(input, formatVersion); err != nil {
			return nil, fmt.Errorf("route is truncated or malformed in replica %d: %w", index, err)
		}
	}
	fields, err := readLinkFields(input, formatVersion)
	if err != nil {
		return nil, fmt.Errorf("route is truncated or malformed in its link settings: %w", err)
	}
	route.KeySerial, route.MeshKey, route.Link = fields.KeySerial, fields.MeshKey, Link{
		Cutoff:   time.Duration(fields.CutoffMs) * time.Millisecond,
		Deadline: time.Duration(fields.DeadlineMs) * time.Millisecond,
		HasNAT:   fields.NAT == 1,
	}
	if formatVersion < routeFormatVersion {
		route.legacyFields = slices.Clone(data[:signatureOffset])
	}
	if input.Len() != 0 {
		return nil, fmt.Errorf("route has %d trailing bytes", input.Len())
	}
	if err := route.validateReplicas(); err != nil {
		return nil, err
	}
	return route, nil
}

// SplitRoutes returns the parts of a concatenation of encoded routes. Any malformed rest is the last part.
func SplitRoutes(data []byte) (routes [][]byte) {
	for len(data) > 0 {
		size := len(data)
		if size >= routePrefixSize {
			// ParseRoute reports the errors of these reads.
			input := bytes.NewReader(data[routePrefixSize:])
			for range data[routePrefixSize-1] {
				_, _ = readEndpoint(input, data[0])
			}
			_, _ = readLinkFields(input, data[0])
			size -= max(input.Len()-ed25519.SignatureSize, 0)
		}
		routes, data = append(routes, data[:size]), data[size:]
	}
	return routes
}
