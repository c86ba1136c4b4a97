package api

import (
	"context"
	"crypto/tls"
	_ "embed"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"fogsum.example/fogsum/internal/center/api/dashboard"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

//go:embed openapi.yaml
var openAPIDocument string

// Config holds the parameters of Serve.
type Config struct {
	Store Store
	// Signer provides the deployment, and the salts of included lists.
	Signer outcome.Signer
	TLS    *tls.Config
	// Now returns the node's wall clock.
	Now    func() time.Time
	Logger *slog.Logger
	// Registry may be nil.
	Registry prometheus.Registerer
}

type server struct {
	Config
	timing      deployment.Timing
	connections connectionTable
	// The feed has its own pool, so that exports cannot delay it.
	queryPool, feedPool *pool
	feedCache           feedCache
	unknownTokenLimiter *rate.Limiter
	requestSeconds      *prometheus.HistogramVec
	caughtUpTimes       *prometheus.GaugeVec
	// storeUsers is held for reading by every request that may use the Store.
	storeUsers sync.RWMutex
}

// endpoint is one path of the API.
type endpoint struct {
	path string
	// scope is empty if any valid token suffices.
	scope      string
	parameters []string
	handle     func(*server, *call) error
}

const feedPath = "/v1/feed"

var endpoints = []endpoint{
	{"/v1/info", "", nil, (*server).serveInfo},
	{"/v1/neighborhoods", ScopeTotals, nil, (*server).serveNeighborhoods},
	{"/v1/fog-nodes", ScopeHealth, nil, (*server).serveFogNodes},
	{"/v1/collectors", ScopeHealth, nil, (*server).serveCollectors},
	{"/v1/findings", ScopeHealth, nil, (*server).serveFindings},
	{"/v1/overdue", ScopeTotals, nil, (*server).serveOverdue},
	{"/v1/provisional", ScopeTotals, nil, (*server).serveProvisional},
	{"/v1/feeders", ScopeTotals, []string{"from", "to"}, (*server).serveFeeders},
	{"/v1/thresholds", ScopeTotals, []string{"from"}, (*server).serveThresholds},
	{"/v1/meter", ScopeMeters, []string{"id"}, (*server).serveMeter},
	{"/v1/totals", ScopeTotals, append([]string{"included"}, rangeParameters...), (*server).serveTotals},
	{
		"/v1/rollups", ScopeTotals, append([]string{"period", "group_by", "missing", "subtotals"}, rangeParameters...),
		(*server).serveRollups,
	},
	{feedPath, ScopeTotals, []string{"cursor", "limit", "wait", "included"}, (*server).serveFeed},
}

// Serve serves HTTPS on a TCP listener until ctx is done. When it returns, the
// listener is closed and no request is using the Store.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	ctx, cancel := context.WithCancel(ctx)
	s := newServer(config)
	httpServer := &http.Server{
		Handler:        s.newHandler(),
		TLSConfig:      config.TLS,
		BaseContext:    func(net.Listener) context.Context { return ctx },
		ErrorLog:       slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
		ConnContext:    s.connections.addConnection,
		ConnState:      s.connections.observeState,
		ReadTimeout:    readTimeout,
		WriteTimeout:   maxFeedWait + writeTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderSize,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreamsPerConnection, WriteByteTimeout: writeTimeout,
		},
	}
	context.AfterFunc(ctx, func() { // Clients fail over, so nothing is drained.
		s.connections.resetAuthenticated()
		_ = httpServer.Close()
	})
	err := httpServer.ServeTLS(listener, "", "")
	cancel()
	s.storeUsers.Lock() // Never unlocked: later requests are refused.
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

func newServer(config Config) *server {
	return &server{
		Config:              config,
		timing:              config.Signer.Deployment.Timing,
		queryPool:           newPool(maxQueries, config.Store.YieldToPublication),
		feedPool:            newPool(maxFeedRequests, nil),
		unknownTokenLimiter: rate.NewLimiter(unknownTokensPerSecond, 2*unknownTokensPerSecond),
		requestSeconds: promauto.With(config.Registry).NewHistogramVec(prometheus.HistogramOpts{
			Name: "fogsum_api_request_duration_seconds",
			Help: "Duration of API requests, by path and HTTP status.",
		}, []string{"path", "status"}),
		caughtUpTimes: promauto.With(config.Registry).NewGaugeVec(prometheus.GaugeOpts{
			Name: "fogsum_api_feed_caught_up_timestamp_seconds",
			Help: "When a reader of the feed last showed this node that it had every outcome, by token name.",
		}, []string{"token"}),
	}
}

func (s *server) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /", dashboard.NewHandler())
	mux.HandleFunc("GET /v1/openapi.yaml", func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Type", "application/yaml")
		fmt.Fprint(response, openAPIDocument)
	})
	mux.HandleFunc("GET /v1/", func(response http.ResponseWriter, request *http.Request) {
		s.reportError(&call{ctx: request.Context(), response: response},
			newError(http.StatusNotFound, "not_found", "path %.100q does not exist: see /v1/openapi.yaml",
				request.URL.Path))
	})
	for _, e := range endpoints {
		mux.HandleFunc("GET "+e.path, func(response http.ResponseWriter, request *http.Request) {
			start := time.Now()
			c := &call{ctx: request.Context(), request: request, response: response}
			err := s.runCall(c, e)
			statusCode := s.reportError(c, err)
			s.requestSeconds.WithLabelValues(e.path, strconv.Itoa(statusCode)).Observe(time.Since(start).Seconds())
			if err != nil && c.hasHeader {
				if request.ProtoMajor == 1 {
					resetConnection(request.Context().Value(connectionKey{}).(net.Conn))
				}
				panic(http.ErrAbortHandler) // A truncated body must not end like a complete one.
			}
		})
	}
	return mux
}

func (s *server) runCall(c *call, e endpoint) (err error) {
	if !s.storeUsers.TryRLock() {
		return newError(http.StatusServiceUnavailable, "unavailable", "this center node is shutting down")
	}
	defer s.storeUsers.RUnlock()
	if c.token, err = s.authenticate(c.request); err != nil {
		return err
	}
	s.connections.recordToken(c.ctx, c.token.Name)
	if err := c.requireScope(e.scope); err != nil {
		return err
	}
	if c.parameters, err = url.ParseQuery(c.request.URL.RawQuery); err != nil {
		return newParameterError("query string: %v", err)
	}
	if err := c.checkParameterNames(e.parameters); err != nil {
		return err
	}
	if c.withIncluded, err = c.parseIncluded(); err != nil {
		return err
	}
	requestPool := s.queryPool
	if e.path == feedPath && !c.withIncluded {
		requestPool = s.feedPool
	}
	if c.lease, err = requestPool.acquireLease(c.token.Name); err != nil {
		return err
	}
	defer c.lease.close()
	if err := s.waitForReadBarrier(c.ctx); err != nil {
		return err
	}
	// The barrier may have applied the token's revocation.
	if _, err := s.authenticate(c.request); err != nil {
		return err
	}
	if err := s.recordDisclosure(c, e.path); err != nil {
		return err
	}
	return e.handle(s, c)
}

// waitForReadBarrier returns nil once the Store is current. Without it, a node with an
// old disk or without a quorum would call a published total pending.
func (s *server) waitForReadBarrier(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	if err := s.Store.Barrier(ctx); err != nil {
		return newError(http.StatusServiceUnavailable, "unavailable",
			"this center node has no quorum, is catching up or may be superseded: %v", err)
	}
	return nil
}
