//go:build dependencies

// Package dependencies pins modules in go.mod until a package imports them.
package dependencies

import (
	_ "filippo.io/edwards25519"
	_ "github.com/cockroachdb/pebble/v2"
	_ "github.com/google/go-cmp/cmp"
	_ "github.com/google/renameio/v2"
	_ "github.com/prometheus/client_golang/prometheus/promhttp"
	_ "go.etcd.io/raft/v3"
	_ "go.yaml.in/yaml/v3"
	_ "golang.org/x/net/ipv4"
	_ "golang.org/x/sync/errgroup"
	_ "golang.org/x/sys/unix"
	_ "golang.org/x/text/encoding/unicode"
	_ "golang.org/x/time/rate"
)
