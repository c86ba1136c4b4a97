// Package client reads neighborhood totals from the HTTPS API of a fogsum center.
//
// Every center node gives the same answers and accepts the same cursors, so a
// Client fails over between them, also in the middle of a range or of the feed.
package client

import (
	"crypto/tls"

	"fogsum.example/fogsum/internal/platform/failover"
)

// Config holds the parameters of New.
type Config struct {
	// URLs lists the center nodes, as in "https://center-0.example:7412".
	URLs []string
	// Token is a bearer token of the deployment.
	Token string
	// CAFile is the PEM certificate of the deployment's certificate authority. If
	// it is empty, the roots of TLS are used, or else the system's.
	CAFile string
	// TLS, unless nil, configures the connections. New copies it.
	TLS *tls.Config
	// Deployment, unless nil, makes ListTotals, FollowFeed and GetIncluded fail on a
	// row that does not pass VerifyTotal. Roll-ups and exports are not verified.
	Deployment *Deployment
}

// Client is safe for concurrent use.
type Client struct {
	nodes      *failover.Pool
	token      string
	deployment *Deployment
}

// New returns a Client. It does not connect.
func New(config Config) (*Client, error) {
	nodes, err := failover.NewPool(config.URLs, config.TLS, config.CAFile)
	if err != nil {
		return nil, err
	}
	return &Client{nodes: nodes, token: config.Token, deployment: config.Deployment}, nil
}

// Close closes the idle connections.
func (c *Client) Close() { c.nodes.Close() }
