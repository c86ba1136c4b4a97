package center

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestPagesHaveEachItemOnceAndFitAMessage(t *testing.T) {
	for idLength, count := range map[int]int{1: 2*maxPageLength + 1, 1 << 20: 20} {
		var list, joined []*rpc.Neighborhood
		for index := range count {
			list = append(list, &rpc.Neighborhood{Number: uint32(2 * index), Id: strings.Repeat("n", idLength)})
		}
		getKey := func(_ int, n *rpc.Neighborhood) uint32 { return n.Number }
		for page := (&rpc.Page{}); page != nil; {
			var part []*rpc.Neighborhood
			part, page = cutPage(list, page, getKey)
			size := proto.Size(&rpc.ApplyRequest{Neighborhoods: part})
			if joined = append(joined, part...); len(part) > maxPageLength || size > transport.MaxMessageSize/2 {
				t.Fatalf("a page has %d items and %d bytes", len(part), size)
			}
		}
		whole, next := cutPage(list, nil, getKey)
		if !slices.Equal(joined, list) || len(whole) != count || next != nil {
			t.Errorf("the pages have %d items, and a response without paging %d, expected %d",
				len(joined), len(whole), count)
		}
	}
}
