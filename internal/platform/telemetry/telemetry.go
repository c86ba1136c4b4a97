// Package telemetry serves a node's metrics and health, and builds its logger.
package telemetry

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"fogsum.example/fogsum/internal/platform/pki"
)

// NewRegistry returns a registry with the metrics that every node exports:
// those of the process and the Go runtime, the version, and the expiry of the
// certificate in files.
func NewRegistry(files pki.Files) (*prometheus.Registry, error) {
	credentials, err := files.Load()
	if err != nil {
		return nil, fmt.Errorf("load TLS files: %w", err)
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "fogsum_build_info", Help: "Always 1. The label holds the version of the program.",
			ConstLabels: prometheus.Labels{"version": GetVersion()},
		}, func() float64 { return 1 }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "fogsum_certificate_expiry_timestamp_seconds",
			Help: "Unix time at which the node's certificate expires.",
		}, func() float64 { return float64(credentials.Expiry().Unix()) }),
	)
	return registry, nil
}

// Serve answers /metrics, /healthz and /readyz on address until ctx is done.
// /readyz returns status 503 with the text of the error from ready. An empty
// address disables the server, and Serve then only waits for ctx.
func Serve(ctx context.Context, address string, registry *prometheus.Registry, ready func() error) error {
	if address == "" {
		<-ctx.Done()
		return nil
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return fmt.Errorf("metrics_listen: %w", err)
	}
	server := &http.Server{
		Handler: newHandler(registry, ready), MaxHeaderBytes: 16 << 10,
		ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: 2 * time.Minute,
	}
	stop := context.AfterFunc(ctx, func() { _ = server.Close() })
	defer stop()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve metrics on %s: %w", address, err)
	}
	return nil
}

func newHandler(registry *prometheus.Registry, ready func() error) http.Handler {
	mux := http.NewServeMux()
	// A gzip writer takes about 1 MB, which is more than the response.
	mux.Handle("GET /metrics",
		promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4, DisableCompression: true}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	return mux
}
