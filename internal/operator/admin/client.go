// Package admin implements the operator's procedures on a running cluster, over
// the center's Admin service. Each procedure is idempotent: after an
// interruption, running it again completes it.
package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

const (
	pollInterval = 200 * time.Millisecond
	// handshakeWait is the time after which the next center node is tried too.
	handshakeWait = time.Second
	// partSize is the size in bytes at which a large request is split.
	partSize = 1 << 20
)

// Client reaches whichever center node is available. It is not safe for
// concurrent use.
type Client struct {
	*config.Operator
	// ForcesPlacement permits a change of replicas that meters cannot follow.
	ForcesPlacement bool
	// timeout bounds each wait for the center or for a condition.
	timeout     time.Duration
	connections map[string]*grpc.ClientConn
	// preferredIndex is the index in Centers of the node that last answered.
	preferredIndex int
}

// NewClient returns a client that connects on first use. timeout bounds each
// wait for a center quorum, or for nodes to reach a state.
func NewClient(operator *config.Operator, timeout time.Duration) *Client {
	return &Client{Operator: operator, timeout: timeout, connections: map[string]*grpc.ClientConn{}}
}

// Close closes the client's connections.
func (c *Client) Close() (err error) {
	for _, connection := range c.connections {
		err = errors.Join(err, connection.Close())
	}
	return err
}

func (c *Client) dialNode(address string) (rpcgrpc.AdminClient, error) {
	if c.connections[address] == nil {
		connection, err := transport.Dial(host.System(), c.TLS, address,
			pki.Identity{Role: pki.RoleCenter, Node: pki.AnyNode})
		if err != nil {
			return nil, err
		}
		c.connections[address] = connection
	}
	return rpcgrpc.NewAdminClient(c.connections[address]), nil
}

// waitForHandshake fails if connection is neither established nor refused within timeout, as with a
// paused node. The handshake continues, so a slow node serves a later attempt.
func waitForHandshake(ctx context.Context, connection *grpc.ClientConn, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		connection.Connect()
		if state := connection.GetState(); state != connectivity.Idle && state != connectivity.Connecting {
			return nil
		} else if !connection.WaitForStateChange(ctx, state) {
			return status.Error(codes.Unavailable, "the node has not completed the handshake")
		}
	}
}

// waitUntil polls check until it returns an error or an empty unmetCondition. After
// the timeout, the error states the last unmetCondition.
func (c *Client) waitUntil(ctx context.Context, check func() (unmetCondition string, err error)) error {
	for deadline := time.Now().Add(c.timeout); ; {
		unmetCondition, err := check()
		if err != nil || unmetCondition == "" {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("timeout after %s: %s", c.timeout, unmetCondition)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %s", ctx.Err(), unmetCondition)
		case <-time.After(pollInterval):
		}
	}
}

// callCenter repeats call on one center node after another while they are
// unavailable.
func (c *Client) callCenter(ctx context.Context, call func(rpcgrpc.AdminClient) error) error {
	return c.waitUntil(ctx, func() (string, error) {
		unmetCondition := "no center node can serve the request"
		for range c.Centers {
			address := c.Centers[c.preferredIndex]
			node, err := c.dialNode(address)
			if err == nil {
				err = waitForHandshake(ctx, c.connections[address], handshakeWait)
			}
			if err == nil {
				err = call(node)
			}
			switch result := status.Convert(err); result.Code() {
			case codes.OK:
				return "", nil
			case codes.Unavailable, codes.DeadlineExceeded:
				unmetCondition += fmt.Sprintf("\n  %s: %s", address, result.Message())
				c.preferredIndex = (c.preferredIndex + 1) % len(c.Centers)
			default:
				return "", errors.New(result.Message())
			}
		}
		return unmetCondition, nil
	})
}

// unaryMethod is the type of a method expression such as rpcgrpc.AdminClient.ListTokens.
type unaryMethod[Request, Response any] func(
	rpcgrpc.AdminClient, context.Context, *Request, ...grpc.CallOption,
) (*Response, error)

// callUnary is callCenter for method.
func callUnary[Request, Response any](
	ctx context.Context, c *Client, method unaryMethod[Request, Response], request *Request,
) (response *Response, err error) {
	err = c.callCenter(ctx, func(node rpcgrpc.AdminClient) (err error) {
		ctx, cancel := context.WithTimeout(ctx, c.timeout/2)
		defer cancel()
		response, err = method(node, ctx, request)
		return err
	})
	return response, err
}

// fetchPages returns the items of every page of a list.
func fetchPages[Item any](fetchPage func(*rpc.Page) (items []Item, next *rpc.Page, err error)) (all []Item, _ error) {
	for page := (&rpc.Page{}); page != nil; {
		items, next, err := fetchPage(page)
		if err != nil {
			return nil, err
		}
		all, page = append(all, items...), next
	}
	return all, nil
}

// receiveAll calls visit for each message of stream.
func receiveAll[Response any](stream grpc.ServerStreamingClient[Response], visit func(*Response) error) error {
	for {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = visit(response)
		}
		if err != nil {
			return err
		}
	}
}

// Apply commits request atomically, however many rosters it has.
func (c *Client) Apply(ctx context.Context, request *rpc.ApplyRequest) error {
	rosters := request.Rosters
	request.Rosters = nil
	parts, size := []*rpc.ApplyRequest{proto.CloneOf(request)}, 0
	request.Rosters = rosters
	if size := proto.Size(parts[0]); size > transport.MaxMessageSize {
		return fmt.Errorf("the change has %d bytes, expected at most %d: split its file", size,
			transport.MaxMessageSize)
	}
	for _, encoded := range rosters {
		if size += len(encoded); size > partSize {
			parts, size = append(parts, &rpc.ApplyRequest{}), len(encoded)
		}
		last := parts[len(parts)-1]
		last.Rosters = append(last.Rosters, encoded)
	}
	return c.callCenter(ctx, func(node rpcgrpc.AdminClient) error {
		_, err := rpcgrpc.ApplyParts(ctx, node, parts...)
		return err
	})
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339) }

func (c *Client) formatInterval(interval uint32) string {
	return formatTime(c.Deployment.Timing.StartTime(interval))
}
