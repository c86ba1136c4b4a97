// Package rostersync delivers rosters and routes from fog nodes to meters, and
// epoch keys in the other direction.
//
// A fog node publishes a few byte strings, called sections, and a meter reads
// those that it lacks in chunks of one datagram each. The server keeps no state
// per meter, and every replica serves identical sections, so a download can
// continue on another replica. Fog nodes are not trusted: each section is signed
// or committed to by a signed header, except the manifest, which only says what
// to fetch. docs/protocol.md specifies the formats.
package rostersync

import (
	"encoding/binary"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
)

// Section names a byte string that a meter can download.
type Section uint8

// The ID of the enrollment, the committee and the members is a roster version. That of the late keys
// and of an upload is an epoch. That of the others is a nonce that the reply echoes.
// A section that the server lacks is empty.
const (
	// SectionManifest lists the versions that the server holds.
	SectionManifest Section = iota + 1
	// SectionRoute is the neighborhood's signed route.
	SectionRoute
	// SectionForward is the first route of SectionForwards.
	SectionForward
	// SectionEnrollment is the signed header, with the meter's own membership
	// proof and grant if it is a member.
	SectionEnrollment
	// SectionCommittee lists the share holders.
	SectionCommittee
	// SectionMembers lists all members, and replaces SectionCommittee for holders.
	SectionMembers
	// SectionLateKeys lists the roster's late keys, for holders.
	SectionLateKeys
	// SectionEpochKey is the result of an upload: see upload.go.
	SectionEpochKey
	// SectionForwards concatenates the signed routes of the meter's next neighborhood, and of
	// each former one with unsettled totals.
	SectionForwards
	// SectionTime is the time on the center's clock, as the fog node follows it, and that of the meters.
	SectionTime
	// SectionClockNotice has no content and no reply: see AppendClockNotice.
	SectionClockNotice
	// SectionRendezvous lists the neighborhood's rendezvous nodes: see rendezvous.go.
	SectionRendezvous
)

const (
	// RequestSize is the length of a request body: public key, section, ID, offset.
	RequestSize = keys.Size + chunkAddressSize
	// ChunkSize is the length of every chunk but the last. It fills a datagram.
	ChunkSize = 1200
	// MaxSectionSize bounds the memory that a reply can make a meter allocate.
	MaxSectionSize = 384 << 10

	chunkAddressSize = 7
	replyPrefixSize  = chunkAddressSize + 4
)

// chunkAddress identifies a chunk in a request and in its reply.
type chunkAddress struct {
	section Section
	id      uint16
	offset  uint32
}

func (a chunkAddress) append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint16(append(dst, byte(a.section)), a.id)
	return binary.BigEndian.AppendUint32(dst, a.offset)
}

func parseChunkAddress(data []byte) chunkAddress {
	return chunkAddress{
		section: Section(data[0]), id: binary.BigEndian.Uint16(data[1:]), offset: binary.BigEndian.Uint32(data[3:]),
	}
}

// RequestKey returns the public key of the meter that claims to have sent the
// request body.
func RequestKey(body []byte) (keys.Public, error) {
	if len(body) != RequestSize && GetUploadedKey(body) == nil {
		return keys.Public{}, fmt.Errorf("sync request has %d bytes, expected %d", len(body), RequestSize)
	}
	return keys.Public(body), nil
}

// IsPublicRequest reports whether body asks for a section that tells a meter outside the
// rosters nothing about their members.
func IsPublicRequest(body []byte) bool {
	if len(body) != RequestSize {
		return false
	}
	section := parseChunkAddress(body[keys.Size:]).section
	return section == SectionManifest || section == SectionEnrollment || section == SectionRoute ||
		section == SectionForward || section == SectionForwards || section == SectionTime
}

// IsManifestRequest reports whether body asks for SectionManifest.
func IsManifestRequest(body []byte) bool {
	return len(body) >= RequestSize && Section(body[keys.Size]) == SectionManifest
}

// ParseGeneration returns the generation of the manifest in a reply body, if that has the first chunk of one.
func ParseGeneration(body []byte) (generation uint8, isManifest bool) {
	address, _, chunk, err := parseReply(body)
	if err != nil || address.section != SectionManifest || address.offset != 0 || len(chunk) == 0 {
		return 0, false
	}
	return chunk[0], true
}

// MakeEmptyReply returns the reply body of a server that lacks the section of a valid request.
func MakeEmptyReply(requestBody []byte) []byte {
	return makeReply(parseChunkAddress(requestBody[keys.Size:]), nil)
}

// MakeRedirect returns the reply body to a valid manifest request, from a node that is no replica in route.
func MakeRedirect(requestBody, route []byte) []byte {
	return makeReply(chunkAddress{section: SectionRoute, id: parseChunkAddress(requestBody[keys.Size:]).id}, route)
}

// ParseRedirect returns the route in body, or nil unless body redirects the manifest request of d.
func (d *Download) ParseRedirect(body []byte) (route []byte) {
	address, size, chunk, err := parseReply(body)
	if err != nil || d.section != SectionManifest || size != len(chunk) ||
		address != (chunkAddress{section: SectionRoute, id: d.id}) {
		return nil
	}
	return slices.Clone(chunk)
}

// MakeRouteNotice returns the reply body, which answers no request, that gives a meter the route. It returns nil
// if there has been no other route.
func (s *Server) MakeRouteNotice() []byte {
	if s.routeVersion <= 1 {
		return nil
	}
	return makeReply(chunkAddress{section: SectionRoute}, s.route)
}

// ListRouteNotices is MakeRouteNotice for a meter that may know no later key of the center than firstSerial. It has a
// notice for each key from that one on, oldest first.
func (s *Server) ListRouteNotices(firstSerial uint16) (notices [][]byte) {
	latest := s.MakeRouteNotice()
	if latest == nil {
		return nil
	}
	for _, route := range s.EarlierKeyRoutes[min(int(firstSerial), len(s.EarlierKeyRoutes)):] {
		notices = append(notices, makeReply(chunkAddress{section: SectionRoute}, route))
	}
	return append(notices, latest)
}

// ParseRouteNotice returns the route in body, or nil. A notice has the form of a redirect with id 0.
func ParseRouteNotice(body []byte) (route []byte) {
	return (&Download{section: SectionManifest}).ParseRedirect(body)
}

// makeReply returns the reply body that carries one chunk of section.
func makeReply(address chunkAddress, section []byte) []byte {
	chunk := section[min(address.offset, uint32(len(section))):]
	chunk = chunk[:min(len(chunk), ChunkSize)]
	reply := address.append(make([]byte, 0, replyPrefixSize+len(chunk)))
	return append(binary.BigEndian.AppendUint32(reply, uint32(len(section))), chunk...)
}

func parseReply(body []byte) (address chunkAddress, sectionSize int, chunk []byte, err error) {
	if len(body) < replyPrefixSize {
		return address, 0, nil, fmt.Errorf("sync reply has %d bytes, expected at least %d", len(body), replyPrefixSize)
	}
	address, chunk = parseChunkAddress(body), body[replyPrefixSize:]
	size := binary.BigEndian.Uint32(body[chunkAddressSize:])
	if size > MaxSectionSize {
		return address, 0, nil, fmt.Errorf("section has %d bytes, expected at most %d", size, MaxSectionSize)
	}
	if expected := int(min(size-min(address.offset, size), ChunkSize)); len(chunk) != expected {
		return address, 0, nil, fmt.Errorf("chunk at offset %d has %d bytes, expected %d",
			address.offset, len(chunk), expected)
	}
	return address, int(size), chunk, nil
}
