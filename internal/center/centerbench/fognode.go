package main

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/fog"
	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/tuning"
	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// fogNode is one client of the center. Its batches, polls, retries and failover are those of a real fog node,
// whose centerclient.Client and fog.CenterPool it uses. Methods other than runStep, awaitOperations
// and poll need the mutex.
type fogNode struct {
	*driver
	number uint32
	pool   *fog.CenterPool

	mutex      sync.Mutex
	timer      wakeup.Timer
	wakeTimer  *time.Timer
	client     *centerclient.Client
	operations centerclient.Operations
	tasks      map[centerclient.Key]task
	lastTaskID uint32
	// changed is signaled at the end of each step.
	changed sync.Cond
	// confirmedAt is the time of the last request that has succeeded.
	confirmedAt time.Duration
	// silentSince is the time of the last response, or of the start of a burst.
	silentSince, longestSilence time.Duration

	assignment *rpc.Assignment
	led        []*neighborhood
	uploader   *keyUploader
	// backlog has a copy of each of led for each interval.
	backlog []*neighborhood

	copyPage *rpc.CopyPage
	// copies holds those of copyInterval, by neighborhood.
	copies       map[uint32]*rpc.OutcomeCopy
	copyInterval uint32
	counts       fogCounts
}

// task is an operation that is repeated until it succeeds.
type task struct {
	operation *rpc.Operation
	handle    func(*rpc.Result)
}

func startFogNode(d *driver, c *config.Fog) *fogNode {
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	schemetest.Must(0, os.MkdirAll(c.DataDirectory, 0o700))
	f := &fogNode{
		driver: d, number: c.Node, pool: schemetest.Must(fog.NewCenterPool(c, d.newHost(), logger)),
		tasks:    map[centerclient.Key]task{},
		copyPage: &rpc.CopyPage{NextCursor: &rpc.CopyCursor{History: math.MaxUint64}},
	}
	f.changed.L, f.wakeTimer = &f.mutex, time.AfterFunc(wakeup.Never, func() { f.runStep(func() {}) })
	f.client = centerclient.New(centerclient.Config{
		Node: c.Node, Version: "centerbench", Delays: tuning.NewDelays(c.Deployment.Timing), Timer: &f.timer,
		Logger: logger,
	})
	f.operations = f.client.NewOperations()
	if d.ConnectsToAll {
		f.pool.ConnectAll()
	}
	return f
}

// runStep calls handleEvent with the mutex, and then starts the exchanges that are due.
func (f *fogNode) runStep(handleEvent func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.timer = wakeup.Timer{Now: time.Since(f.startTime), WakeAt: wakeup.Never}
	f.client.SetWallTime(time.Unix(0, f.unixNano.Load()), wakeup.Never)
	if f.client.IsRegistered() && f.client.IsUnreachable() {
		f.counts.UnreachableCount = 1
	}
	handleEvent()
	f.operations.ExpireRetries()
	for key, t := range f.tasks {
		f.operations.Request(key, func() *rpc.Operation { return t.operation }, func(result *rpc.Result) {
			if result.Code != rpc.Code_CODE_TOO_EARLY {
				delete(f.tasks, key)
				t.handle(centertest.RequireOK(result))
			}
		})
	}
	for _, exchange := range f.client.TakeExchanges() {
		exchange.Request.CopyCursor = f.copyPage.NextCursor
		go func() {
			response := f.pool.Exchange(context.Background(), exchange.Request)
			f.runStep(func() { f.handleResponse(exchange.ID, response) })
		}()
	}
	f.wakeTimer.Reset(f.timer.WakeAt - f.timer.Now)
	f.changed.Broadcast()
}

func (f *fogNode) handleResponse(id uint64, response *rpc.ExchangeResponse) {
	if f.counts.ExchangeCount++; response == nil {
		f.counts.FailedExchangeCount++
	}
	if page := response.GetCopyPage(); page != nil {
		f.addCopyPage(page)
	}
	accepted := f.client.HandleResponse(id, response)
	if accepted.IsIncarnationStale {
		f.operations = f.client.NewOperations()
	}
	if accepted.Assignment != nil {
		f.assignment = accepted.Assignment
	}
	if accepted.IsSuccess {
		f.confirmedAt = max(f.confirmedAt, accepted.SentAt)
		f.silentSince, f.longestSilence = f.timer.Now, max(f.longestSilence, f.timer.Now-f.silentSince)
	}
	f.client.Finish(accepted)
}

// addCopyPage panics on a copy that the node has already received at another sequence.
func (f *fogNode) addCopyPage(page *rpc.CopyPage) {
	cursor, fetchedCount := f.copyPage.NextCursor, 0
	if cursor.History == page.NextCursor.History {
		if page.NextCursor.Sequence < cursor.Sequence {
			return
		}
		fetchedCount, _ = slices.BinarySearch(page.Sequences, cursor.Sequence+1)
	}
	for _, sealed := range page.Copies[fetchedCount:] {
		if sealed.Interval != f.copyInterval {
			continue
		} else if f.copies[sealed.Neighborhood] != nil {
			panic(fmt.Sprintf("fog node %d got the copy of neighborhood %d twice", f.number, sealed.Neighborhood))
		}
		f.copies[sealed.Neighborhood] = sealed
	}
	if f.copyPage = page; page.HasMore {
		f.client.RequestPoll()
	}
}

// submit queues an operation, and passes its successful result to handle, which may be nil.
func (f *fogNode) submit(neighborhood uint32, kind proto.Message, handle func(*rpc.Result)) {
	if handle == nil {
		handle = func(*rpc.Result) {}
	}
	f.submitWithKey(centerclient.Key{}, centertest.NewOperation(neighborhood, kind), handle)
}

// submitWithKey gives key a new Subject.
func (f *fogNode) submitWithKey(key centerclient.Key, operation *rpc.Operation, handle func(*rpc.Result)) {
	f.lastTaskID++
	key.Subject = f.lastTaskID
	f.tasks[key] = task{operation, handle}
}

func (f *fogNode) waitUntil(condition func() bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for !condition() {
		f.changed.Wait()
	}
}

// awaitOperations runs submitAll as a step, and returns once no operation is left.
func (f *fogNode) awaitOperations(submitAll func()) {
	f.runStep(submitAll)
	f.waitUntil(func() bool { return len(f.tasks) == 0 })
}

// poll returns once a request that was sent after the call has succeeded.
func (f *fogNode) poll() {
	for start, isConfirmed := time.Since(f.startTime), false; !isConfirmed; {
		var exchangeCount int
		f.runStep(func() {
			exchangeCount = f.counts.ExchangeCount
			f.client.RequestPoll()
		})
		f.waitUntil(func() bool {
			isConfirmed = f.confirmedAt >= start && !f.copyPage.HasMore
			return f.counts.ExchangeCount > exchangeCount
		})
	}
}
