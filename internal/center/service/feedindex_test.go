package service_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// scanCounter counts the scans of a store.
type scanCounter struct {
	keyvalue.Reader
	count int
}

func (c *scanCounter) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	c.count++
	return c.Reader.Scan(lower, upper, visit)
}

func fetchCopySequences(c *centertest.Center, reader keyvalue.Reader, node uint32, after uint64) (sequences []uint64) {
	for page := (&rpc.CopyPage{HasMore: true, NextCursor: &rpc.CopyCursor{Sequence: after}}); page.HasMore; {
		request := rpc.NewPollRequest()
		request.CopyCursor = page.NextCursor
		page = schemetest.Must(c.Respond(context.Background(), reader, node, request, nil)).CopyPage
		sequences = append(sequences, page.Sequences...)
	}
	return sequences
}

// Neighborhood 0 outgrows its part of the index, and the index starts after the first outcomes.
func TestCopyPagesEqualAScanFromEveryCursor(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5), centertest.NewSpec(2, 5))
	c.LeadMesh(0, 0)
	c.LeadMesh(2, 2)
	for interval := uint32(centertest.FirstInterval); interval < centertest.FirstInterval+30; interval++ {
		c.SetClock(interval, time.Minute)
		if c.PublishInterval(0, 0, interval, schemetest.NewSlotRange(0, 5)); interval%4 == 0 {
			c.PublishInterval(2, 2, interval, schemetest.NewSlotRange(0, 5))
		}
		if interval < centertest.FirstInterval+10 {
			continue
		}
		feed := schemetest.Must(ledger.ReadFeedEntries(c.Store, 0, 1000))
		for _, node := range []uint32{0, 2, 4, 5} {
			var expected []uint64
			for after := len(feed) - 1; after >= 0; after-- {
				if c.Ledger().GetState().GetAssignedGroup(node, feed[after].Neighborhood) != nil {
					expected = slices.Insert(expected, 0, uint64(after+1))
				}
				if actual := fetchCopySequences(c, c.Store, node, uint64(after)); !slices.Equal(actual, expected) {
					t.Fatalf("node %d gets the sequences %v after %d, expected %v", node, actual, after, expected)
				}
			}
		}
	}
}

func TestFogNodesShareOneScanOfTheFeed(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
	c.LeadMesh(0, 0)
	c.SetClock(centertest.FirstInterval, time.Minute)
	c.PublishInterval(0, 0, centertest.FirstInterval, schemetest.NewSlotRange(0, 5))
	reader, copyCount := &scanCounter{Reader: c.Store}, 0
	for node := range uint32(6) {
		copyCount += len(fetchCopySequences(c, reader, node, 0))
	}
	if copyCount != 3 || reader.count != 1 {
		t.Errorf("%d copies took %d scans, expected 3 and 1", copyCount, reader.count)
	}
}

func TestResponseIsNotComputedForACallerThatHasLeft(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	reader := &scanCounter{Reader: c.Store}
	_, err := c.Respond(ctx, reader, 0, c.NewRequest(0, 0, &rpc.GetConfig{}), nil)
	if !errors.Is(err, context.Canceled) || reader.count > 0 {
		t.Errorf("the error is %v after %d scans, expected a cancellation and none", err, reader.count)
	}
}
