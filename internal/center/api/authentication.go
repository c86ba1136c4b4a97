package api

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// authenticate returns the unexpired token that request presents.
func (s *server) authenticate(request *http.Request) (*rpc.Token, error) {
	scheme, secret, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if secret = strings.TrimSpace(secret); !strings.EqualFold(scheme, "Bearer") || secret == "" {
		return nil, newError(http.StatusUnauthorized, "unauthenticated",
			"expected the header Authorization: Bearer TOKEN")
	}
	hash := HashToken(secret)
	token := s.Store.FindToken(hash)
	if token == nil {
		if !s.unknownTokenLimiter.Allow() {
			return nil, newError(http.StatusTooManyRequests, "too_many_requests",
				"over %d requests a second have an unknown token", unknownTokensPerSecond)
		}
		// A node that is catching up must not call a valid token invalid.
		if err := s.waitForReadBarrier(request.Context()); err != nil {
			return nil, err
		}
		if token = s.Store.FindToken(hash); token == nil {
			return nil, newError(http.StatusUnauthorized, "unauthenticated", "the token is unknown or revoked")
		}
	}
	if expiry := time.UnixMilli(token.ExpiryUnixMs).UTC(); token.ExpiryUnixMs != 0 && !s.Now().Before(expiry) {
		if !s.Store.IsClockSynchronized() {
			return nil, newError(http.StatusServiceUnavailable, "unavailable",
				"this center node cannot check the token's expiry before a majority has confirmed its clock")
		}
		// On a node that is cut off from the others, the fog nodes' clocks outvote its own.
		if err := s.waitForReadBarrier(request.Context()); err != nil {
			return nil, err
		}
		return nil, newError(http.StatusUnauthorized, "unauthenticated", "token %q expired at %s",
			token.Name, expiry.Format(time.RFC3339))
	}
	return token, nil
}

func (c *call) requireScope(scope string) error {
	if scope != "" && !slices.Contains(c.token.Scopes, scope) {
		return newError(http.StatusForbidden, "missing_scope", "token %q lacks the scope %q", c.token.Name, scope)
	}
	return nil
}
