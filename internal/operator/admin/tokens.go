package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// ListTokens returns the center's record of each API token.
func (c *Client) ListTokens(ctx context.Context) ([]*rpc.Token, error) {
	response, err := callUnary(ctx, c, rpcgrpc.AdminClient.ListTokens, &rpc.ListTokensRequest{})
	return response.GetTokens(), err
}

func (c *Client) hasToken(ctx context.Context, name string) (bool, error) {
	tokens, err := c.ListTokens(ctx)
	return slices.ContainsFunc(tokens, func(token *rpc.Token) bool { return token.Name == name }), err
}

// CreateToken returns a new API token. The center receives only its hash. The
// name must be unused, because replacing a token would cut off its users at once.
func (c *Client) CreateToken(
	ctx context.Context, name string, scopes []string, validity time.Duration,
) (string, error) {
	if exists, err := c.hasToken(ctx, name); err != nil {
		return "", err
	} else if exists {
		return "", fmt.Errorf("token %q exists; create one with another name, hand it out, and then revoke this one",
			name)
	}
	token := api.GenerateToken()
	return token, c.Apply(ctx, &rpc.ApplyRequest{Tokens: []*rpc.Token{{
		Name: name, Hash: api.HashToken(token), Scopes: scopes, ExpiryUnixMs: time.Now().Add(validity).UnixMilli(),
	}}})
}

// RevokeToken deletes a token. An unknown name is an error, so that a misspelled
// one does not pass for a revocation.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	if exists, err := c.hasToken(ctx, name); err != nil {
		return err
	} else if !exists {
		return cmp.Or(c.ConfirmArchived(ctx), fmt.Errorf("no token has the name %q", name))
	}
	return c.Apply(ctx, &rpc.ApplyRequest{RevokedTokenNames: []string{name}})
}
