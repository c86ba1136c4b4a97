package api_test

import (
	"net/http"
	"testing"

	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// newToken returns a token whose secret is its name.
func newToken(name string, scopes ...string) *rpc.Token {
	return &rpc.Token{Name: name, Hash: api.HashToken(name), Scopes: scopes}
}

func TestEveryEndpointNeedsValidToken(t *testing.T) {
	state, expired := newSampleState(), newToken("old", api.ListScopes()...)
	expired.ExpiryUnixMs, state.Tokens = state.Now.UnixMilli(), append(state.Tokens, expired)
	cluster := apitest.StartCluster(t, 1, state)
	for path := range api.ListParametersByPath() {
		for token, expectedText := range map[string]string{
			"": "Bearer TOKEN", "other": "unknown or revoked", "old": "expired at",
		} {
			checkResponse(t, cluster, token, path, http.StatusUnauthorized, expectedText)
		}
	}
}

func TestNodeThatIsCutOffCallsNoTokenExpired(t *testing.T) {
	state, expired := newSampleState(), newToken("old", api.ScopeTotals)
	expired.ExpiryUnixMs, state.Tokens = state.Now.UnixMilli(), append(state.Tokens, expired)
	state.HadQuorum, state.HasNoQuorum = true, true
	checkResponse(t, apitest.StartCluster(t, 1, state), "old", "/v1/totals", http.StatusServiceUnavailable, "no quorum")
}

func TestScopesAreIndependent(t *testing.T) {
	state := newSampleState()
	for _, scope := range api.ListScopes() {
		state.Tokens = append(state.Tokens, newToken(scope, scope))
	}
	cluster := apitest.StartCluster(t, 1, state)
	for target, sufficientScope := range map[string]string{
		"/v1/totals": "totals", "/v1/rollups": "totals", "/v1/feed": "totals", "/v1/neighborhoods": "totals",
		"/v1/fog-nodes":            "health",
		"/v1/totals?included=true": "", "/v1/totals?included=TRUE&format=parquet": "", "/v1/feed?included=true": "",
	} {
		for _, scope := range api.ListScopes() {
			if scope == sufficientScope {
				checkResponse(t, cluster, scope, target, http.StatusOK, "rows")
			} else {
				checkResponse(t, cluster, scope, target, http.StatusForbidden, "lacks the scope")
			}
		}
	}
}

func TestStaleNodeAppliesTokenChangesFirst(t *testing.T) {
	state := newSampleState()
	state.CatchUp = func(s *apitest.State) { s.Tokens = []*rpc.Token{newToken("new", api.ScopeTotals)} }
	for _, target := range []string{"/v1/totals", "/v1/feed"} {
		checkResponse(t, apitest.StartCluster(t, 1, state), "new", target, http.StatusOK, "rows")
		checkResponse(t, apitest.StartCluster(t, 1, state), apitest.Token, target, http.StatusUnauthorized, "revoked")
	}
	state.HasNoQuorum = true
	checkResponse(t, apitest.StartCluster(t, 1, state), "new", "/v1/totals", http.StatusServiceUnavailable, "no quorum")
}

func TestStaleNodeGivesNoIncludedListsToARevokedToken(t *testing.T) {
	// The node holds outcomes after this cursor, so it could answer without a barrier.
	state := newSampleState()
	state.CatchUp = func(s *apitest.State) { s.Tokens = nil }
	cluster := apitest.StartCluster(t, 1, state)
	target := "/v1/feed?included=true&cursor=" + api.FormatFeedCursor(cluster.Stores[0].GetFeedHead().History, 0)
	checkResponse(t, cluster, apitest.Token, target, http.StatusUnauthorized, "revoked")
	state.HasNoQuorum = true
	checkResponse(t, apitest.StartCluster(t, 1, state), apitest.Token, target, http.StatusServiceUnavailable,
		"no quorum")
}
