package center

// These metrics say where a node's time goes: each stage of a request, the queues of the workers, and the two
// serial loops of the log. centerbench prints them for a burst.

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"fogsum.example/fogsum/internal/center/admission"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

type stage int

const (
	// stageAwait is the wait for an election or a read barrier.
	stageAwait stage = iota
	// stagePrepare includes the decryptions, and stageRespond the authorizations, configs and copies.
	stagePrepare
	stageCommit
	stageRespond
	stageCount
)

var stageNames = [stageCount]string{"await", "prepare", "commit", "respond"}

// stageMetrics has the observers of each kind of request, which is that of its first operation.
type stageMetrics struct{ poll, freeze, publish, other stageObservers }

type stageObservers [stageCount]prometheus.Observer

func registerStages(registry *prometheus.Registry, n *node, workers *admission.Pool) *stageMetrics {
	factory := promauto.With(registry)
	addCounter := func(name, help string, labels prometheus.Labels, read func() time.Duration) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: metricPrefix + name, Help: help, ConstLabels: labels},
			func() float64 { return read().Seconds() })
	}
	for class := range workers.ListUsage() {
		labels := prometheus.Labels{"class": admission.Class(class).String()}
		addCounter("worker_wait_seconds_total", "The time that requests have waited for a worker.", labels,
			func() time.Duration { return workers.ListUsage()[class].WaitTime })
		addCounter("worker_run_seconds_total", "The time that requests have held a worker.", labels,
			func() time.Duration { return workers.ListUsage()[class].RunTime })
	}
	addCounter("log_write_seconds_total", "The time spent writing and syncing the log.", nil, func() time.Duration {
		writeTime, _ := n.raft.GetBusyTimes()
		return writeTime
	})
	addCounter("log_apply_seconds_total", "The time spent applying the log.", nil, func() time.Duration {
		_, applyTime := n.raft.GetBusyTimes()
		return applyTime
	})
	addCounter("leaderless_seconds_total", "The time for which this node has known no leader.", nil,
		n.raft.GetLeaderlessTime)
	durations := factory.NewSummaryVec(prometheus.SummaryOpts{
		Name: metricPrefix + "exchange_stage_seconds",
		Help: "Duration of each stage of the requests of fog nodes, by their first operation.",
	}, []string{"kind", "stage"})
	newObservers := func(kind string) (observers stageObservers) {
		for index, name := range stageNames {
			observers[index] = durations.WithLabelValues(kind, name)
		}
		return observers
	}
	return &stageMetrics{newObservers("poll"), newObservers("freeze"), newObservers("publish"), newObservers("other")}
}

// stageTimer measures the consecutive stages of one request.
type stageTimer struct {
	observers *stageObservers
	start     time.Time
}

func (m *stageMetrics) startTimer(request *rpc.ExchangeRequest) *stageTimer {
	timer := &stageTimer{&m.other, time.Now()}
	switch {
	case len(request.Operations) == 0:
		timer.observers = &m.poll
	case request.Operations[0].GetFreeze() != nil:
		timer.observers = &m.freeze
	case request.Operations[0].GetPublish() != nil:
		timer.observers = &m.publish
	}
	return timer
}

func (t *stageTimer) finishStage(finished stage) {
	now := time.Now()
	t.observers[finished].Observe(now.Sub(t.start).Seconds())
	t.start = now
}
