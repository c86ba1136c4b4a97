package center

import (
	"context"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

type applyStream = grpc.ClientStreamingClient[rpc.ApplyRequest, rpc.ApplyResponse]

// pausedNode buffers the messages of ApplyStream, as the socket of a paused node does.
type pausedNode struct {
	rpcgrpc.AdminClient
	applyStream
	parts []*rpc.ApplyRequest
}

func (n *pausedNode) ApplyStream(context.Context, ...grpc.CallOption) (applyStream, error) {
	return n, nil
}

func (n *pausedNode) Send(part *rpc.ApplyRequest) error {
	n.parts = append(n.parts, part)
	return nil
}

func (*pausedNode) CloseAndRecv() (*rpc.ApplyResponse, error) { return &rpc.ApplyResponse{}, nil }

func TestDelayedChangeDoesNotReviveARevokedToken(t *testing.T) {
	c := newCluster(t)
	c.bootstrap()
	applyChange := func(node rpcgrpc.AdminClient, change *rpc.ApplyRequest) {
		schemetest.Must(retryUnavailable(t, func() (*rpc.ApplyResponse, error) {
			return rpcgrpc.ApplyParts(t.Context(), node, change)
		}))
	}
	token := &rpc.Token{Name: "billing", Hash: make([]byte, 32), Scopes: []string{"totals"}}
	paused, creation := &pausedNode{AdminClient: c.admins[0]}, &rpc.ApplyRequest{Tokens: []*rpc.Token{token}}
	applyChange(paused, creation)
	applyChange(c.admins[1], creation)
	applyChange(c.admins[1], &rpc.ApplyRequest{RevokedTokenNames: []string{token.Name}})
	stream := schemetest.Must(c.admins[1].ApplyStream(t.Context()))
	for _, part := range paused.parts {
		schemetest.Must(0, stream.Send(part))
	}
	_, err := stream.CloseAndRecv()
	tokens := schemetest.Must(c.admins[1].ListTokens(t.Context(), &rpc.ListTokensRequest{})).Tokens
	isListed := slices.ContainsFunc(tokens, func(listed *rpc.Token) bool { return listed.Name == token.Name })
	if status.Code(err) != codes.Unavailable || isListed {
		t.Errorf("the delayed change returned %v, and isListed is %t, expected Unavailable and false", err, isListed)
	}
}

func TestDelayedMembershipChangeUndoesNoLaterOne(t *testing.T) {
	c := newCluster(t)
	c.bootstrap()
	addNode := func(index uint64) (any, error) {
		return c.admins[0].AddCenterNode(t.Context(), &rpc.AddCenterNodeRequest{
			Node: clusterSize, RpcAddress: c.configs[0].MetricsListen, ExpectedMembershipIndex: index,
		})
	}
	removeNode := func(index uint64) (any, error) {
		return c.admins[0].RemoveCenterNode(t.Context(),
			&rpc.RemoveCenterNodeRequest{Node: clusterSize, ExpectedMembershipIndex: index})
	}
	changes := []func(uint64) (any, error){addNode, removeNode, addNode}
	var previous *rpc.GetRevisionResponse
	for step, change := range changes {
		revision := schemetest.Must(retryUnavailable(t, func() (*rpc.GetRevisionResponse, error) {
			revision, err := c.admins[0].GetRevision(t.Context(), &rpc.GetRevisionRequest{})
			if err == nil {
				_, err = change(revision.MembershipIndex)
			}
			return revision, err
		}))
		if step > 0 {
			if _, err := changes[step-1](previous.MembershipIndex); status.Code(err) != codes.Unavailable {
				t.Errorf("the delayed copy of change %d returned %v, expected Unavailable", step-1, err)
			}
		}
		previous = revision
	}
}
