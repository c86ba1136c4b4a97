package rostersync

import (
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// maxWindow is the largest number of requests in flight. The window opens by one
// with each reply and closes to one after a timeout, so an unreachable or
// congested fog node costs one small datagram per retry.
const maxWindow = 8

// lossThreshold is the number of replies that may overtake a request before it
// counts as lost. Other replies keep restarting the caller's timer, so without
// this each loss would occupy the window until the end of the section.
const lossThreshold = 5 * maxWindow / 2

type request struct {
	chunk int
	// receivedCount is that of the download when the request was sent.
	receivedCount int
}

// Download reassembles one section. The caller owns the retry timer.
type Download struct {
	section Section
	id      uint16
	// payload follows the request of an upload.
	payload []byte
	// prefixSize is the offset of chunk 0.
	prefixSize int
	// data is the known prefix before the first reply, and then has the length
	// of the section.
	data     []byte
	received slotset.Set

	chunkCount, receivedCount, nextChunk int
	window                               int
	inFlight                             []request // oldest first
}

// NewDownload starts the download of a section, of which the caller already
// holds prefix.
func NewDownload(section Section, id uint16, prefix []byte) *Download {
	return &Download{section: section, id: id, prefixSize: len(prefix), data: prefix, chunkCount: 1, window: 1}
}

// Section returns the section being downloaded.
func (d *Download) Section() Section { return d.section }

// HasReceivedChunk reports whether any chunk has arrived.
func (d *Download) HasReceivedChunk() bool { return d.receivedCount > 0 }

// HasRequest reports whether AppendRequest may be called.
func (d *Download) HasRequest() bool {
	return len(d.inFlight) < d.window && d.findMissingChunk() < d.chunkCount
}

// findMissingChunk returns the first chunk from nextChunk that is neither received nor requested.
func (d *Download) findMissingChunk() int {
	chunk := d.nextChunk
	for d.received.Contains(chunk) || d.findRequest(chunk) >= 0 {
		chunk++
	}
	return chunk
}

func (d *Download) findRequest(chunk int) int {
	return slices.IndexFunc(d.inFlight, func(r request) bool { return r.chunk == chunk })
}

// AppendRequest appends the body of the request for the next missing chunk.
func (d *Download) AppendRequest(dst []byte, meter keys.Public) []byte {
	d.nextChunk = d.findMissingChunk()
	address := chunkAddress{section: d.section, id: d.id, offset: uint32(d.prefixSize + d.nextChunk*ChunkSize)}
	d.inFlight = append(d.inFlight, request{chunk: d.nextChunk, receivedCount: d.receivedCount})
	return append(address.append(append(dst, meter[:]...)), d.payload...)
}

// HandleTimeout treats the requests in flight as lost.
func (d *Download) HandleTimeout() { d.nextChunk, d.inFlight, d.window = 0, nil, 1 }

// HandleReply stores the chunk in a reply body, and reports whether it was new.
// Duplicates and replies to other downloads are not errors.
func (d *Download) HandleReply(body []byte) (isNew bool, err error) {
	address, sectionSize, chunk, err := parseReply(body)
	if err != nil || address.section != d.section || address.id != d.id || address.offset > MaxSectionSize {
		return false, err
	}
	distance := int(address.offset) - d.prefixSize
	index := distance / ChunkSize
	if distance < 0 || distance%ChunkSize != 0 || index >= d.chunkCount || d.received.Contains(index) {
		return false, nil
	}
	if d.receivedCount == 0 {
		prefix := d.data
		d.data = make([]byte, sectionSize)
		copy(d.data, prefix)
		d.chunkCount = max((sectionSize-d.prefixSize+ChunkSize-1)/ChunkSize, 1)
	} else if sectionSize != len(d.data) {
		return false, fmt.Errorf("section size changed from %d to %d bytes", len(d.data), sectionSize)
	}
	copy(d.data[min(int(address.offset), sectionSize):], chunk)
	d.received.Add(index)
	d.receivedCount++
	d.advanceWindow(index)
	return true, nil
}

func (d *Download) advanceWindow(receivedChunk int) {
	d.window = min(d.window+1, maxWindow)
	if index := d.findRequest(receivedChunk); index >= 0 {
		d.inFlight = slices.Delete(d.inFlight, index, index+1)
	}
	for len(d.inFlight) > 0 && d.receivedCount-d.inFlight[0].receivedCount > lossThreshold {
		d.nextChunk, d.inFlight = min(d.nextChunk, d.inFlight[0].chunk), d.inFlight[1:]
	}
}

// IsComplete reports whether every chunk has arrived.
func (d *Download) IsComplete() bool { return d.receivedCount == d.chunkCount }

// GetResult returns the section of a complete download. It is empty if the server
// does not have it.
func (d *Download) GetResult() []byte { return d.data }
