package sim

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/sim/record"
)

const (
	// maxQuerySize bounds the neighborhoods in one query, and so the URL's length.
	maxQuerySize = 200
	queryTimeout = 5 * time.Second
	// catchUpTimeout is how long a live center node may refuse the final read.
	catchUpTimeout = 15 * time.Second
)

type totalKey struct {
	neighborhood string
	interval     uint32
}

// feedObservation is an outcome as it first appeared in a feed, without its included list.
type feedObservation struct {
	client.Total
	observedMs int64
	center     int
}

// observer is a client of the public API, and writes what it reads to the record.
// It follows the feed of every center node, so that a fault on one does not
// delay an observation, and fetches the large included lists separately.
type observer struct {
	run     *run
	clients []*client.Client // by center node
	// otherWriter receives the outcomes of intervals outside the scenario.
	writer, otherWriter *record.Writer[record.Total]
	neighborhoodIDs     map[string]bool
	// notified has capacity 1, and complete is closed when every total has a final outcome in the record.
	notified, complete chan struct{}

	mutex        sync.Mutex
	seen         map[totalKey]bool
	unrecorded   []feedObservation
	statusCounts map[string]int
	// provisional holds the first read of each total as withheld provisionally.
	provisional   map[totalKey]*record.Total
	unreadCenters []int
}

func newObserver(r *run) (o *observer, err error) {
	o = &observer{
		run: r, neighborhoodIDs: map[string]bool{}, seen: map[totalKey]bool{}, statusCounts: map[string]int{},
		provisional: map[totalKey]*record.Total{}, notified: make(chan struct{}, 1), complete: make(chan struct{}),
	}
	for _, n := range r.neighborhoods {
		o.neighborhoodIDs[n.ID] = true
	}
	for _, url := range r.operator.config.APIURLs {
		centerClient, err := client.New(r.newClientConfig(url))
		if err != nil {
			return nil, err
		}
		r.addCleanup(centerClient.Close)
		o.clients = append(o.clients, centerClient)
	}
	if o.writer, err = record.NewWriter[record.Total](r.recordDirectory, record.TotalsFile, r.Compress); err != nil {
		return nil, err
	}
	r.addCleanup(func() { _ = o.writer.Close() })
	o.otherWriter, err = record.NewWriter[record.Total](r.recordDirectory, record.OtherTotalsFile, false)
	if err != nil {
		return nil, err
	}
	r.addCleanup(func() { _ = o.otherWriter.Close() })
	return o, nil
}

// observeOutcomes records each outcome as it first appears, until ctx is done.
func (o *observer) observeOutcomes(ctx context.Context) {
	var feeds sync.WaitGroup
	defer feeds.Wait()
	for center := range o.run.Scenario.CenterNodes {
		feeds.Go(func() { o.followFeed(ctx, center) })
		feeds.Go(func() { o.pollProvisional(ctx, center) })
	}
	for remainingCount := len(o.neighborhoodIDs) * o.run.Scenario.Intervals; remainingCount > 0; {
		select {
		case <-o.notified:
		case <-ctx.Done():
			return
		}
		byInterval := map[uint32][]feedObservation{}
		o.mutex.Lock()
		for _, s := range o.unrecorded {
			byInterval[s.Interval] = append(byInterval[s.Interval], s)
		}
		remainingCount, o.unrecorded = remainingCount-len(o.unrecorded), nil
		o.mutex.Unlock()
		for _, interval := range slices.Sorted(maps.Keys(byInterval)) {
			for observations := range slices.Chunk(byInterval[interval], maxQuerySize) {
				o.recordObservations(ctx, observations)
			}
		}
	}
	close(o.complete)
}

func (o *observer) followFeed(ctx context.Context, center int) {
	firstInterval := o.run.plan.FirstInterval
	for batch, err := range o.clients[center].FollowFeed(ctx, client.FeedOptions{}) {
		if err != nil {
			if ctx.Err() == nil {
				o.run.fail(fmt.Errorf("feed of center node %d: %w", center, err))
			}
			return
		}
		observedMs := time.Now().UnixMilli()
		o.mutex.Lock()
		for _, total := range batch.Totals {
			key := totalKey{total.Neighborhood, total.Interval}
			if !o.neighborhoodIDs[key.neighborhood] || o.seen[key] {
				continue
			}
			o.seen[key] = true
			if key.interval-firstInterval < uint32(o.run.Scenario.Intervals) {
				o.unrecorded = append(o.unrecorded, feedObservation{total, observedMs, center})
			} else {
				o.otherWriter.Write(o.convertTotal(total, observedMs))
			}
		}
		o.mutex.Unlock()
		select {
		case o.notified <- struct{}{}:
		default:
		}
	}
}

// recordObservations fetches the included lists of outcomes of one interval.
func (o *observer) recordObservations(ctx context.Context, observations []feedObservation) {
	missing := map[string]feedObservation{}
	for _, s := range observations {
		missing[s.Neighborhood] = s
	}
	first := observations[0]
	for center := first.center; len(missing) > 0; center++ {
		if center > first.center && !sleepUntil(ctx, time.Now().Add(pollPeriod)) {
			return
		}
		queryContext, cancel := context.WithTimeout(ctx, queryTimeout)
		query := client.Query{
			Neighborhoods: slices.Sorted(maps.Keys(missing)), From: first.Start, To: first.End, Included: true,
		}
		for total, err := range o.clients[center%o.run.Scenario.CenterNodes].ListTotals(queryContext, query) {
			if s, isMissing := missing[total.Neighborhood]; err == nil && isMissing {
				delete(missing, total.Neighborhood)
				o.recordFirstObservation(s, total)
			}
		}
		cancel()
	}
}

func (o *observer) recordFirstObservation(s feedObservation, fetched client.Total) {
	// If the two reads differ, both are recorded, for the checker to reject.
	isSame := fetched.Signature == s.Signature
	if isSame {
		s.Included = fetched.Included
	}
	line := o.convertTotal(s.Total, s.observedMs)
	o.writer.Write(line)
	if !isSame {
		o.writer.Write(o.convertTotal(fetched, time.Now().UnixMilli()))
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.statusCounts[line.Status]++
	if o.run.OnOutcome != nil {
		o.run.OnOutcome(line, true)
	}
}

func (o *observer) convertTotal(total client.Total, observedMs int64) record.Total {
	if total.Included == nil {
		total.Included = []string{}
	}
	line := record.Total{
		Neighborhood: total.Neighborhood, Interval: int(total.Interval) - int(o.run.plan.FirstInterval),
		ObservedMs: observedMs,
		Status:     total.Status, TotalWh: total.TotalWh, Included: total.Included, Reason: total.Reason,
		TotalVarh: total.TotalVarh, NoSupplyCount: total.NoSupplyCount, IsSupplyOutage: total.SupplyOutage,
	}
	for _, subtotal := range total.Subtotals {
		if subtotal.TotalWh != nil {
			line.AddSubtotal(subtotal.Label, *subtotal.TotalWh)
		}
	}
	return line
}

// countUnansweredReadings counts the readings of live meters that lack the ack of an observed outcome.
func (o *observer) countUnansweredReadings() int {
	o.mutex.Lock()
	seen := maps.Clone(o.seen)
	o.mutex.Unlock()
	return o.run.fleet.CountUnansweredReadings(func(neighborhoodID string, interval uint32) bool {
		return seen[totalKey{neighborhoodID, interval}]
	})
}

func (o *observer) countOutcomes() (publishedCount, withheldCount int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.statusCounts[record.StatusPublished], o.statusCounts[record.StatusWithheld] + len(o.listWithheld())
}

// readAllCenters reads every outcome again from each of centers. Call it after
// observeOutcomes has returned.
func (o *observer) readAllCenters(ctx context.Context, centers []int) {
	var reads sync.WaitGroup
	for _, center := range centers {
		reads.Go(func() {
			for ids := range slices.Chunk(slices.Sorted(maps.Keys(o.neighborhoodIDs)), maxQuerySize) {
				start := time.Now()
				err := o.readCenter(ctx, center, ids)
				for err != nil && time.Since(start) < catchUpTimeout && sleepUntil(ctx, time.Now().Add(pollPeriod)) {
					err = o.readCenter(ctx, center, ids)
				}
				if err != nil {
					o.run.printProgress("center node %d did not answer the final read: %v",
						center, cmp.Or(context.Cause(ctx), err))
					o.mutex.Lock()
					defer o.mutex.Unlock()
					o.unreadCenters = append(o.unreadCenters, center)
					return
				}
			}
		})
	}
	reads.Wait()
}

func (o *observer) readCenter(ctx context.Context, center int, neighborhoodIDs []string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimer := time.AfterFunc(catchUpTimeout, cancel)
	defer idleTimer.Stop()
	timing, firstInterval := o.run.Scenario.Timing, o.run.plan.FirstInterval
	for total, err := range o.clients[center].ListTotals(ctx, client.Query{
		Neighborhoods: neighborhoodIDs, Included: true, Provisional: true,
		From: timing.StartTime(firstInterval), To: timing.StartTime(firstInterval + uint32(o.run.Scenario.Intervals)),
	}) {
		if err != nil {
			return err
		}
		idleTimer.Reset(catchUpTimeout)
		if total.Final || o.seen[totalKey{total.Neighborhood, total.Interval}] {
			line := o.convertTotal(total, time.Now().UnixMilli())
			line.Center = &center
			o.writer.Write(line)
		} else {
			o.recordNonFinal(total)
		}
	}
	return nil
}

func (r *run) newClientConfig(urls ...string) client.Config {
	return client.Config{URLs: urls, Token: r.plan.Token, CAFile: r.operator.config.TLS.CA}
}
