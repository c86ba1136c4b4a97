package admin

import (
	"context"
	"slices"
	"strings"

	"fogsum.example/fogsum/internal/center/audit"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// GetIdentity returns that of the client's certificate.
func (c *Client) GetIdentity() (pki.Identity, error) {
	credentials, err := c.TLS.Load()
	if err != nil {
		return pki.Identity{}, err
	}
	return pki.GetIdentity(credentials.Leaf())
}

// RemoveOperators makes the center refuse the operators with those numbers. It does so before it waits for the archive.
func (c *Client) RemoveOperators(ctx context.Context, numbers []uint32, revokedTokenNames []string) error {
	version, err := c.GetClusterVersion(ctx)
	if err != nil {
		return err
	} else if err := version.Require(clusterversion.V6, "the removal of an operator"); err != nil {
		return err
	}
	return c.Apply(ctx, &rpc.ApplyRequest{RemovedOperators: numbers, RevokedTokenNames: revokedTokenNames})
}

// CompleteRemovals removes those of the operators with these numbers whom the center still accepts, if it can.
func (c *Client) CompleteRemovals(ctx context.Context, numbers []uint32) error {
	if len(numbers) == 0 {
		return nil
	}
	revision, err := callUnary(ctx, c, rpcgrpc.AdminClient.GetRevision, &rpc.GetRevisionRequest{})
	isAccepted := func(number uint32) bool { return !slices.Contains(revision.RemovedOperators, number) }
	if err != nil || clusterversion.Decode(revision.ClusterVersion) < clusterversion.V6 ||
		!slices.ContainsFunc(numbers, isAccepted) {
		return err
	}
	return c.RemoveOperators(ctx, numbers, nil)
}

// ListCreatedTokens returns the names of the existing tokens that operator has created, according to the audit log.
func (c *Client) ListCreatedTokens(ctx context.Context, operator pki.Identity) (names []string, err error) {
	tokens, err := c.ListTokens(ctx)
	if err != nil || len(tokens) == 0 {
		return nil, err
	}
	creators := map[string]string{} // A name may have been revoked and used again, so its last record counts.
	err = c.ScanAudit(ctx, AuditFilter{Action: "change"}, func(record *rpc.AuditRecord) error {
		for _, value := range record.Values {
			if !strings.HasPrefix(value, "tokens=") {
				continue
			}
			for _, token := range tokens {
				if audit.IsTokenCreation(value, token.Name) {
					creators[token.Name], _, _ = strings.Cut(record.Actor, ":")
				}
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, token := range tokens {
		if creators[token.Name] == operator.String() {
			names = append(names, token.Name)
		}
	}
	return names, nil
}
