package center

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// These leave room in a message for what is added to a page, such as a route for each neighborhood.
const maxPageSize, maxPageLength = 4 << 20, 10_000

// cutPage returns the part of list that page selects, and the next page or nil. getKey ascends in list.
func cutPage[Item proto.Message](
	list []Item, page *rpc.Page, getKey func(index int, item Item) uint32,
) (_ []Item, next *rpc.Page) {
	if page == nil {
		return list, nil
	}
	var selected []Item
	size := 0
	for index, item := range list {
		switch key := getKey(index, item); {
		case key < page.First:
		case size >= maxPageSize || len(selected) == maxPageLength:
			return slices.Clip(selected), &rpc.Page{First: key}
		default:
			selected, size = append(selected, item), size+proto.Size(item)
		}
	}
	return selected, nil
}
