package rostersync

// A meter uploads an epoch key with a request for SectionEpochKey that is followed by
// the signed key. The fog node passes it to the center, and replies with the result.

import (
	"math"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
)

const noticeOffset = math.MaxUint32

// NewUpload returns the Download whose request carries key. Its result is empty if
// the center has refused the key.
func NewUpload(key identity.EpochKey) *Download {
	upload := NewDownload(SectionEpochKey, key.Epoch, nil)
	upload.payload = key.Append(nil)
	return upload
}

// GetUploadedKey returns the encoded identity.EpochKey in a request body, or nil.
func GetUploadedKey(requestBody []byte) []byte {
	if len(requestBody) != RequestSize+identity.EpochKeySize || Section(requestBody[keys.Size]) != SectionEpochKey {
		return nil
	}
	return requestBody[RequestSize:]
}

// RespondToUpload replaces Respond for a request with an uploaded key, once the
// center has stored or refused it.
func (s *Server) RespondToUpload(key keys.Public, requestBody []byte, isStored bool) (replyBody []byte) {
	address := parseChunkAddress(requestBody[keys.Size:])
	if !isStored {
		return makeReply(address, nil)
	}
	if address.id != 0 && address.id == s.FindNextKeyEpoch(key) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.nextKeySlots.Add(s.epochs[len(s.epochs)-1].findSlot(key))
	}
	return makeReply(address, []byte{1})
}

// FindNextKeyEpoch returns Manifest.NextKeyEpoch for the meter with key.
func (s *Server) FindNextKeyEpoch(key keys.Public) uint16 {
	if len(s.epochs) == 0 {
		return 0
	}
	latest := &s.epochs[len(s.epochs)-1]
	slot := latest.findSlot(key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slot < 0 || latest.Roster.Members[slot].Until != 0 || s.nextKeySlots.Contains(slot) {
		return 0
	}
	return latest.Roster.Epoch + 1
}

// MakeLateKeyNotice returns the reply body, which answers no request, that tells a holder
// the size of the SectionLateKeys of r.
func MakeLateKeyNotice(r *roster.Roster) []byte {
	section := roster.AppendLateKeys(nil, r.LateKeys)
	return makeReply(chunkAddress{section: SectionLateKeys, id: r.Epoch, offset: noticeOffset}, section)
}

// ParseLateKeyNotice is the inverse of MakeLateKeyNotice.
func ParseLateKeyNotice(replyBody []byte) (epoch uint16, lateKeyCount int, isNotice bool) {
	address, sectionSize, _, err := parseReply(replyBody)
	return address.id, sectionSize / roster.LateKeySize,
		err == nil && address.section == SectionLateKeys && address.offset == noticeOffset
}
