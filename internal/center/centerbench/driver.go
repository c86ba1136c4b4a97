package main

// A driver is a child process that runs some of the fog nodes.

import (
	"fmt"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/pki"
)

// maxDriverConnectionCount keeps a driver within the usual limits on open files.
const maxDriverConnectionCount = 12_000

type driverConfig struct {
	layout
	EpochCount    int
	ConnectsToAll bool
	Directory     string
	Centers       []string
	FogNodes      map[uint32]pki.Files
}

type fogStep string

const (
	stepSetClock     fogStep = "set clock"
	stepPoll         fogStep = "poll"
	stepLead         fogStep = "lead"
	stepFetchConfigs fogStep = "fetch configs"
	stepCollect      fogStep = "collect"
	stepPublish      fogStep = "publish"
	stepFetchCopies  fogStep = "fetch copies"
	stepCheckCopies  fogStep = "check copies"

	stepSignUploads  fogStep = "sign uploads"
	stepStartUploads fogStep = "start uploads"
	stepAwaitUploads fogStep = "await uploads"
	stepCheckUploads fogStep = "check uploads"

	stepCollectBacklog fogStep = "collect backlog"
	stepDrainBacklog   fogStep = "drain backlog"
)

// driverRequest has every fog node of a driver run Step at once. A node registers with its first step.
type driverRequest struct {
	Step     fogStep
	Now      time.Time
	Interval uint32
	KeySetup keySetup
	// FirstInterval is that of a backlog, and Delay the time from its start to the totals of Interval.
	FirstInterval uint32
	Delay         time.Duration
	Incarnations  map[uint32]uint64
	profileRequest
}

type driverResponse struct {
	fogCounts
	Incarnations map[uint32]uint64
}

// fogCounts covers the time since the previous step, other than stepSetClock.
type fogCounts struct {
	// An exchange has failed if no center node has answered it.
	ExchangeCount, FailedExchangeCount int
	// UnreachableCount is the number of fog nodes that took the center for unreachable, and would give up leading.
	UnreachableCount int
	// Latencies has the samples of each phase of stepPublish.
	Latencies [phaseCount][]time.Duration
	// UploadLatencies has a sample for each key that was stored, of UploadCount.
	UploadLatencies []time.Duration
	UploadCount     int
}

func (c *fogCounts) add(other fogCounts) {
	c.ExchangeCount += other.ExchangeCount
	c.FailedExchangeCount += other.FailedExchangeCount
	c.UnreachableCount += other.UnreachableCount
	c.UploadLatencies = append(c.UploadLatencies, other.UploadLatencies...)
	c.UploadCount += other.UploadCount
	for phase, samples := range other.Latencies {
		c.Latencies[phase] = append(c.Latencies[phase], samples...)
	}
}

type driver struct {
	driverConfig
	fleet *centertest.Fleet
	keys  keyPool
	// service only decrypts copies.
	service   *service.Service
	startTime time.Time
	unixNano  atomic.Int64
	nodes     []*fogNode
}

func runDriver(c driverConfig) {
	d := &driver{
		driverConfig: c, fleet: c.newTestFleet(), startTime: time.Now(),
	}
	d.keys = newKeyPool(d.fleet)
	d.service = service.New(service.Config{Deployment: d.fleet.Deployment, Secrets: d.fleet.Secrets})
	serveParent(d.handleRequest)
}

func (d *driver) handleRequest(request driverRequest) driverResponse {
	response := driverResponse{Incarnations: map[uint32]uint64{}}
	request.updateProfile()
	if d.unixNano.Store(request.Now.UnixNano()); request.Step == stepSetClock {
		return response
	}
	if d.nodes == nil {
		for number, files := range d.FogNodes {
			d.nodes = append(d.nodes, startFogNode(d, &config.Fog{
				Node: number, Deployment: d.fleet.Deployment, TLS: files, Centers: d.Centers,
				DataDirectory: filepath.Join(d.Directory, fmt.Sprint("fog", number)),
			}))
		}
	}
	var steps sync.WaitGroup
	for _, f := range d.nodes {
		steps.Go(func() { f.runRequest(request) })
	}
	if steps.Wait(); request.Step == stepCollect {
		runtime.GC() // Real fog nodes share no heap, whose collection would delay thousands of them in the burst.
	}
	for _, f := range d.nodes {
		f.mutex.Lock()
		if response.add(f.counts); request.Step == stepPoll {
			response.Incarnations[f.number] = f.client.GetIncarnation()
		}
		f.counts = fogCounts{}
		f.mutex.Unlock()
	}
	return response
}

func (f *fogNode) runRequest(request driverRequest) {
	switch request.Step {
	case stepPoll:
		f.poll()
	case stepLead:
		f.leadMesh(request.Incarnations)
	case stepFetchConfigs:
		f.fetchConfigs()
	case stepCollect:
		f.collectInterval(request.Interval)
	case stepPublish:
		f.publishInterval()
	case stepFetchCopies:
		f.fetchCopies()
	case stepCheckCopies:
		f.checkCopies()
	case stepSignUploads:
		f.signUploads(request.KeySetup)
	case stepStartUploads:
		go f.uploader.sendUploads(request.KeySetup)
	case stepAwaitUploads:
		f.uploader.awaitUploads()
	case stepCheckUploads:
		f.uploader.checkUploads()
	case stepCollectBacklog:
		f.collectBacklog(request.FirstInterval, request.Interval)
	case stepDrainBacklog:
		f.drainBacklog(request.Interval, request.Delay)
	case stepSetClock:
	}
}
