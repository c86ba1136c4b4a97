package outcomecopy

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const pageLength = 100

// fakeCenter has one outcome for each interval from 1 to head, whose sequence is the interval.
type fakeCenter struct {
	sync.Mutex
	history, head     uint64
	held              *rpc.HeldRange
	assignment        *rpc.Assignment
	returnCount       int
	returnedIntervals []uint32
	// restoreHead, unless 0, is the head from which the center has a restored history.
	restoreHead uint64
}

// serveExchange fails every second return of copies.
func (c *fakeCenter) serveExchange(_ context.Context, request *rpc.ExchangeRequest) *rpc.ExchangeResponse {
	c.Lock()
	defer c.Unlock()
	if c.restoreHead != 0 && c.head >= c.restoreHead {
		c.history = 1
	}
	if request.ReturnedCopies != nil {
		if c.returnCount++; c.returnCount%2 == 1 {
			return nil
		}
		for _, sealed := range request.ReturnedCopies.Copies {
			c.returnedIntervals = append(c.returnedIntervals, sealed.Interval)
		}
		return &rpc.ExchangeResponse{HeldRange: c.held}
	}
	if inventory := request.CopyInventory; inventory != nil {
		missing := &rpc.OutcomeCopies{}
		for interval := uint32(1); interval <= inventory.LatestInterval && len(missing.Copies) < 16; interval++ {
			if !slotset.Set(inventory.Stored[0]).Contains(int(inventory.LatestInterval - interval)) {
				missing.Copies = append(missing.Copies, &rpc.OutcomeCopy{Interval: interval})
			}
		}
		return &rpc.ExchangeResponse{MissingCopies: missing}
	}
	if request.CopyCursor == nil {
		return &rpc.ExchangeResponse{Assignment: c.assignment}
	}
	next := &rpc.CopyCursor{History: c.history, Sequence: request.CopyCursor.Sequence}
	if request.CopyCursor.History != c.history {
		next.Sequence = c.head
	}
	page := &rpc.CopyPage{NextCursor: next, LatestInterval: uint32(c.head)}
	for next.Sequence < c.head && len(page.Copies) < pageLength {
		next.Sequence++
		page.Sequences = append(page.Sequences, next.Sequence)
		page.Copies = append(page.Copies, &rpc.OutcomeCopy{Interval: uint32(next.Sequence), Ciphertext: []byte{1}})
	}
	page.HasMore = next.Sequence < c.head
	return &rpc.ExchangeResponse{CopyPage: page, Assignment: c.assignment}
}

// runNode runs a client with concurrent exchanges for each of heads, and returns its disk after a power failure.
func runNode(t *testing.T, disk *vfs.MemFS, center *fakeCenter, heads ...uint64) *vfs.MemFS {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer synctest.Wait()
	defer cancel()
	exchange := func(ctx context.Context, request *rpc.ExchangeRequest) *rpc.ExchangeResponse {
		time.Sleep(time.Millisecond)
		return center.serveExchange(ctx, request)
	}
	client, err := NewClient(disk, "/", deployment.DefaultTiming(), exchange, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		if err := client.Run(ctx); err != nil {
			t.Error(err)
		}
	}()
	for _, head := range heads {
		center.Lock()
		center.head = head
		center.Unlock()
		for range 2 {
			go client.Exchange(ctx, rpc.NewPollRequest())
		}
		time.Sleep(time.Minute)
	}
	return disk.CrashClone(vfs.CrashCloneCfg{})
}

func checkReturnedRange(t *testing.T, center *fakeCenter, from, to uint32) {
	t.Helper()
	var expected []uint32
	for interval := from; interval < to; interval++ {
		expected = append(expected, interval)
	}
	if last := len(expected) - 1; last > 0 {
		expected = slices.Concat(expected[last:], expected[:last])
	}
	if !slices.Equal(center.returnedIntervals, expected) {
		t.Errorf("the returned intervals are %v, expected [%d, %d) with the last first",
			center.returnedIntervals, from, to)
	}
}

func TestHeldCopiesAreReturnedOnceAfterAPowerFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original := &fakeCenter{}
		disk := runNode(t, vfs.NewCrashableMem(), original, 0, 1, 2, 500)
		if original.returnCount != 0 {
			t.Errorf("a center that was never restored got %d returns, expected none", original.returnCount)
		}
		// The restored center may be far ahead when the node returns.
		restored := &fakeCenter{history: 1, held: &rpc.HeldRange{From: 2, To: 500}}
		runNode(t, disk, restored, 5000)
		checkReturnedRange(t, restored, 2, 500)
	})
}

func TestCopiesExpireAfterTheRetainedIntervals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const head = 3 + deployment.DefaultRetainedIntervals
		disk := runNode(t, vfs.NewCrashableMem(), &fakeCenter{}, 0, 1, 2, 3, head)
		restored := &fakeCenter{history: 1, held: &rpc.HeldRange{To: head + 1}}
		runNode(t, disk, restored, 0)
		checkReturnedRange(t, restored, 3, head+1)
	})
}

func TestInterruptedWriteHidesNoOtherCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := runNode(t, vfs.NewCrashableMem(), &fakeCenter{}, 0, 2)
		names, _ := disk.List(directoryName)
		file, err := disk.OpenReadWrite(disk.PathJoin(directoryName, names[0]), vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		info, _ := file.Stat()
		if _, err := file.WriteAt([]byte{100, 8}, info.Size()); err != nil {
			t.Fatal(err)
		}
		disk = runNode(t, disk, &fakeCenter{}, 2, 4)
		restored := &fakeCenter{history: 1, held: &rpc.HeldRange{To: 10}}
		runNode(t, disk, restored, 0)
		checkReturnedRange(t, restored, 1, 5)
	})
}

func TestRestartedNodeFetchesTheCopiesThatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original := &fakeCenter{assignment: &rpc.Assignment{Neighborhoods: []*rpc.AssignedNeighborhood{{}}}}
		disk := runNode(t, runNode(t, vfs.NewCrashableMem(), original, 20, 21), original, 300)
		restored := &fakeCenter{history: 1, held: &rpc.HeldRange{To: 1000}}
		runNode(t, disk, restored, 0)
		checkReturnedRange(t, restored, 1, 301)
	})
}

func TestNodeThatWasCutOffAcrossARestoreFetchesTheCopiesThatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := runNode(t, vfs.NewCrashableMem(), &fakeCenter{
			assignment: &rpc.Assignment{Neighborhoods: []*rpc.AssignedNeighborhood{{}}},
			held:       &rpc.HeldRange{}, restoreHead: 30,
		}, 20, 21, 40)
		restored := &fakeCenter{history: 2, held: &rpc.HeldRange{To: 1000}}
		runNode(t, disk, restored, 0)
		checkReturnedRange(t, restored, 1, 41)
	})
}

// The node returns from an outage 30 pages behind, and sends a request every second. The backhaul is one queue.
func TestBacklogOfCopiesCrossesASlowBackhaulOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pageCount, pageTime, senderCount = 30, 4 * time.Second, 6
		center, backhaul := &fakeCenter{}, make(chan struct{}, 1)
		sentCount := 0
		client, err := NewClient(vfs.NewMem(), "/", deployment.DefaultTiming(),
			func(ctx context.Context, request *rpc.ExchangeRequest) *rpc.ExchangeResponse {
				response := center.serveExchange(ctx, request)
				backhaul <- struct{}{}
				if len(response.GetCopyPage().GetCopies()) > 0 {
					sentCount++
					time.Sleep(pageTime)
				}
				<-backhaul
				return response
			}, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		client.Exchange(t.Context(), rpc.NewPollRequest())
		center.head = pageCount * pageLength
		go func() { _ = client.Run(t.Context()) }()
		var senders sync.WaitGroup
		start := time.Now()
		for range senderCount {
			senders.Go(func() {
				for ; client.getLatestPage().NextCursor.Sequence < center.head; time.Sleep(time.Second) {
					client.Exchange(t.Context(), rpc.NewPollRequest())
				}
			})
		}
		senders.Wait()
		if limit := pageCount + senderCount; sentCount > limit {
			t.Errorf("the center sent %d pages in %s, expected at most %d pages", sentCount, time.Since(start), limit)
		}
	})
}

func TestLatestCopyOfEachNeighborhoodIsReturnedFirst(t *testing.T) {
	copies := []*rpc.OutcomeCopy{{Interval: 1}, {Neighborhood: 1, Interval: 1}, {Interval: 3}, {Interval: 2}}
	expected := []*rpc.OutcomeCopy{copies[1], copies[2], copies[0], copies[3]}
	if actual := orderLatestFirst(copies); !slices.Equal(actual, expected) {
		t.Errorf("the order is %v, expected %v", actual, expected)
	}
}
