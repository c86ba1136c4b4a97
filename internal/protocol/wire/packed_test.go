package wire

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

func drawBytes(random *rand.Rand, size int) []byte {
	data := make([]byte, size)
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return data
}

func makeEntry(random *rand.Rand, datagramType Type, body []byte) Entry {
	header := Header{Type: datagramType, Neighborhood: random.Uint32N(2), Epoch: 1, Slot: uint16(random.IntN(500))}
	return Entry{Datagram: slices.Concat(AppendHeader(nil, header), body, drawBytes(random, keys.TagSize))}
}

func TestBundleOmitsWhatItsEntriesShare(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, test := range []struct {
		datagramType  Type
		makeBody      func() []byte
		expectedCount int
	}{
		{TypeReport, func() []byte { return Report{Interval: 7, Payload: drawBytes(random, 32)}.Append(nil) }, 14},
		{TypeReport, func() []byte { return Report{Interval: 7, Payload: drawBytes(random, 64)}.Append(nil) }, 8},
		{TypeReport, func() []byte { return drawBytes(random, MaxEntrySize-Overhead) }, 2},
		{TypeShareResponse, func() []byte { return ShareResponse{Value: drawBytes(random, 96)}.Append(nil) }, 6},
		{TypeAck, func() []byte { return Ack{SendDelay: uint16(random.IntN(30))}.Append(nil) }, 38},
		{TypeShareRequest, func() []byte {
			return ShareRequest{
				Authorization: keys.Tag(drawBytes(random, keys.TagSize)),
				SlotCount:     500, Included: slotset.NewFull(460),
			}.Append(nil)
		}, 24},
	} {
		var entries []Entry
		for range 50 {
			entries = append(entries, makeEntry(random, test.datagramType, test.makeBody()))
		}
		if count := CountPackable(entries); count != test.expectedCount {
			t.Errorf("a bundle has %d datagrams of type %s and %d bytes, expected %d",
				count, test.datagramType, len(entries[0].Datagram), test.expectedCount)
		}
	}
}

// The entries have any first byte, size and epoch, as those of a faulty neighbor may.
func TestPackedEntriesAreUnchanged(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 2))
		var entries []Entry
		for range 120 {
			size := []int{HeaderSize, HeaderSize + random.IntN(30), HeaderSize + random.IntN(MaxEntrySize-HeaderSize+1)}
			e := Entry{Datagram: drawBytes(random, size[random.IntN(1+int(seed%3))]), HasNoRoute: random.IntN(4) == 0}
			if len(entries) > 0 && random.IntN(4) > 0 {
				e.Datagram = slices.Clone(entries[len(entries)-1].Datagram)
				e.Datagram[random.IntN(len(e.Datagram))]++
			}
			entries = append(entries, e)
		}
		entries = entries[:CountPackable(entries)]
		packed := appendPacked(nil, entries)
		if parsed, err := parsePacked(packed); err != nil || !reflect.DeepEqual(parsed, entries) {
			t.Fatalf("seed %d: the entries of %d bytes have changed, with error %v", seed, len(packed), err)
		}
		if _, err := parsePacked(packed[:len(packed)-1]); err == nil {
			t.Fatalf("seed %d: a truncated bundle was accepted", seed)
		}
	}
}

func TestTreeDatagramsAreUnchanged(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	entries := []Entry{makeEntry(random, TypePoll, AppendRelayedPoll(nil, []uint32{5, 3})).GetName(), {
		Datagram: drawBytes(random, RelayedReportSize), HasNoRoute: true,
	}}
	handoff := PackedHandoff{Interval: 7, End: 9, Entries: entries}
	ack := PathAck{
		Interval: 7, End: 9, State: PathStranded, IsFull: true, Head: Header{Type: TypeHandoffAck},
		Path: []uint16{1, 2},
	}
	forward := Forward{HopLimit: 5, Entries: entries}
	fetch := Fetch{ReportRequest: ReportRequest{Sequence: 1, Cursor: 2}, NameEnd: 3, PollDelay: 4, Entries: entries}
	answer := Answer{
		TakesFetches: true, Reports: []Report{{Payload: []byte{1}}},
		Fetched: &Fetched{
			HeldCount: 1, Cursor: 2, RemainingCount: 1, ExpectsPolls: true, Entries: entries,
		},
	}
	check := func(expected any) func(any, error) {
		return func(parsed any, err error) {
			if err != nil || !reflect.DeepEqual(parsed, expected) {
				t.Errorf("%+v was parsed as %+v, with error %v", expected, parsed, err)
			}
		}
	}
	check(handoff)(ParsePackedHandoff(handoff.Encode()))
	check(ack)(ParsePathAck(ack.Encode()))
	check(forward)(ParseForward(forward.Encode()))
	query := ParentQuery{Interval: 7, MaxPathLength: 3, SampleExponent: 7, IsForElected: true, AvoidedID: 9}
	check(query)(ParseParentQuery(query.Encode()))
	check(Advertisement{Interval: 7})(ParseAdvertisement(Advertisement{Interval: 7}.Encode()))
	check(fetch)(ParseFetch(fetch.Append(nil)))
	check(answer)(ParseAnswer(answer.Append(nil), 1))
	check([]uint32{5, 3})(ParseRelayedPoll(AppendRelayedPoll(nil, []uint32{5, 3})))
}

func FuzzTreeDatagram(f *testing.F) {
	random := rand.New(rand.NewPCG(4, 4))
	entries := []Entry{makeEntry(random, TypeAck, Ack{}.Append(nil)), makeEntry(random, TypeAck, Ack{}.Append(nil))}
	f.Add(PackedHandoff{End: 2, Entries: entries}.Encode())
	f.Add(PathAck{Head: Header{Type: TypeHandoffAck}, Path: []uint16{1}}.Encode())
	f.Add(Forward{Entries: entries}.Encode())
	f.Add(ParentQuery{SampleExponent: 1}.Encode())
	f.Add(Fetch{Entries: entries}.Append(nil))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if len(datagram) == 0 {
			return
		}
		if ack, err := ParsePathAck(datagram); err == nil && !bytes.Equal(ack.Encode()[1:], datagram[1:]) {
			t.Errorf("%+v has another encoding", ack)
		}
		if query, err := ParseParentQuery(datagram); err == nil && !bytes.Equal(query.Encode()[1:], datagram[1:]) {
			t.Errorf("%+v has another encoding", query)
		}
		handoff, _ := ParsePackedHandoff(datagram)
		forward, _ := ParseForward(datagram)
		fetch, _ := ParseFetch(datagram)
		for _, entries := range [][]Entry{handoff.Entries, forward.Entries, fetch.Entries} {
			entries = entries[:CountPackable(entries)]
			if again, err := parsePacked(appendPacked(nil, entries)); err != nil || !reflect.DeepEqual(again, entries) {
				t.Errorf("%d entries have changed, with error %v", len(entries), err)
			}
		}
	})
}
