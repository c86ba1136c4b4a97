package centerclient_test

import (
	"log/slog"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/tuning"
	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

var centerTime = time.Unix(1_800_000_000, 0)

type harness struct {
	*centerclient.Client
	operations centerclient.Operations
	// results holds the codes that the handlers have got.
	results []rpc.Code
}

// newHarness returns a client that is registered as incarnation 7.
func newHarness() *harness {
	h := &harness{Client: centerclient.New(centerclient.Config{
		Delays: tuning.NewDelays(deployment.DefaultTiming()), Timer: &wakeup.Timer{},
		Logger: slog.New(slog.DiscardHandler),
	})}
	h.operations = h.NewOperations()
	h.answer(h.TakeExchanges()[0], rpc.Code_CODE_OK)
	return h
}

func (h *harness) answer(exchange centerclient.Exchange, code rpc.Code) {
	response := &rpc.ExchangeResponse{Incarnation: 7, NowUnixMs: centerTime.Add(h.Timer.Now).UnixMilli()}
	for range exchange.Request.Operations {
		response.Results = append(response.Results, &rpc.Result{Code: code})
	}
	h.Finish(h.HandleResponse(exchange.ID, response))
}

func (h *harness) request(key centerclient.Key) {
	h.operations.ExpireRetries()
	h.operations.Request(key, func() *rpc.Operation { return &rpc.Operation{} }, func(result *rpc.Result) {
		h.results = append(h.results, result.Code)
	})
}

func TestOperationIsRepeatedOnlyAfterItsResultAndItsRetryDelay(t *testing.T) {
	h, key := newHarness(), centerclient.Key{Kind: centerclient.Freeze, Subject: 1}
	h.request(key)
	h.request(centerclient.Key{Kind: key.Kind, Subject: key.Subject, IsBacklog: true})
	exchanges := h.TakeExchanges()
	if len(exchanges) != 1 || len(exchanges[0].Request.Operations) != 1 {
		t.Fatalf("two requests with one key gave %v, expected one operation", exchanges)
	}
	h.answer(exchanges[0], rpc.Code_CODE_TOO_EARLY)
	revision := h.GetRevision()
	h.Timer.Now += h.Delays.CenterRetry + h.Delays.Heartbeat - 1
	if h.request(key); len(h.TakeExchanges()) > 0 || h.GetRevision() != revision {
		t.Fatal("the operation was permitted before its retry delay had passed")
	}
	h.Timer.Now++
	if h.request(key); len(h.TakeExchanges()) != 1 || h.GetRevision() == revision {
		t.Fatal("after the retry delay, expected a new revision and the operation")
	}
}

func TestCenterIsUnreachableAfterTheTimeoutUnlessTheProcessWasPaused(t *testing.T) {
	for _, wasPaused := range []bool{false, true} {
		h := newHarness()
		h.request(centerclient.Key{Kind: centerclient.GetState})
		exchange := h.TakeExchanges()[0]
		if h.Timer.Now += h.GetTimeout(); wasPaused {
			h.HandleResume()
		}
		if h.IsUnreachable() == wasPaused {
			t.Errorf("IsUnreachable is %t after a pause: %t", h.IsUnreachable(), wasPaused)
		}
		if h.answer(exchange, rpc.Code_CODE_OK); h.IsUnreachable() || h.HasJustRecovered() == wasPaused {
			t.Errorf("after the response, IsUnreachable is %t and HasJustRecovered %t, with a pause: %t",
				h.IsUnreachable(), h.HasJustRecovered(), wasPaused)
		}
	}
}

func TestStaleIncarnationDiscardsTheResponsesInFlight(t *testing.T) {
	h := newHarness()
	h.Enqueue(&rpc.Operation{Kind: &rpc.Operation_GetConfig{GetConfig: &rpc.GetConfig{}}}, func(*rpc.Result) {})
	h.request(centerclient.Key{Kind: centerclient.GetState})
	exchanges := h.TakeExchanges()
	if !h.HandleResponse(exchanges[0].ID, &rpc.ExchangeResponse{StaleIncarnation: true}).IsIncarnationStale {
		t.Fatal("IsIncarnationStale is false, expected true")
	}
	if h.answer(exchanges[1], rpc.Code_CODE_OK); h.IsRegistered() || len(h.results) > 0 {
		t.Errorf("an old response gave incarnation %d and results %v, expected none", h.GetIncarnation(), h.results)
	}
}

func TestTimeIsTheCentersWhateverTheWallClockShows(t *testing.T) {
	h := newHarness()
	h.Timer.Now = time.Minute
	h.SetWallTime(centerTime.AddDate(50, 0, 0), time.Second)
	h.answer(h.TakeExchanges()[0], rpc.Code_CODE_OK)
	if expected := centerTime.Add(time.Minute); !h.GetTime().Equal(expected) {
		t.Errorf("the time is %s, expected %s", h.GetTime(), expected)
	}
}

func TestBusyCenterDelaysThePollAndTheTimeoutByALimitedTime(t *testing.T) {
	for busyMs, busyTime := range map[uint32]time.Duration{0: 0, 400: 400 * time.Millisecond, 1 << 31: time.Second} {
		h := newHarness()
		h.request(centerclient.Key{Kind: centerclient.Freeze})
		h.Finish(h.HandleResponse(h.TakeExchanges()[0].ID, &rpc.ExchangeResponse{
			Results: []*rpc.Result{{}}, NowUnixMs: centerTime.UnixMilli(), BusyMs: busyMs,
		}))
		h.request(centerclient.Key{Kind: centerclient.Publish})
		h.TakeExchanges()
		h.Timer.Now = busyTime + h.GetTimeout()/3 - 1
		earlyCount := len(h.TakeExchanges())
		if h.Timer.Now++; earlyCount != 0 || len(h.TakeExchanges()) != 1 {
			t.Errorf("busy_ms %d: expected the first poll after %s", busyMs, h.Timer.Now)
		}
		h.Timer.Now = busyTime + h.GetTimeout() - 1
		wasUnreachable := h.IsUnreachable()
		if h.Timer.Now++; wasUnreachable || !h.IsUnreachable() {
			t.Errorf("busy_ms %d: expected the center to become unreachable after %s", busyMs, h.Timer.Now)
		}
	}
}

func TestSlowBackhaulLengthensTheTimeout(t *testing.T) {
	h := newHarness()
	roundTrip := h.Delays.StallTimeout / 2
	for range 20 {
		h.RequestPoll()
		exchanges := h.TakeExchanges()
		h.Timer.Now += roundTrip
		for _, exchange := range exchanges {
			h.answer(exchange, rpc.Code_CODE_OK)
		}
	}
	if timeout, expected := h.GetTimeout(), h.Delays.StallTimeout+2*roundTrip; timeout < expected {
		t.Errorf("the timeout is %s after round trips of %s, expected at least %s", timeout, roundTrip, expected)
	}
}
