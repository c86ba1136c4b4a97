package api

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
)

// The scopes that a token can have. None implies another.
const (
	// ScopeTotals permits totals, roll-ups, exports, the feed and the directory.
	ScopeTotals = "totals"
	// ScopeMeters adds included meter lists, which show which homes are dark.
	ScopeMeters = "meters"
	// ScopeHealth permits the state of the fog nodes.
	ScopeHealth = "health"
)

// ListScopes returns every scope.
func ListScopes() []string { return []string{ScopeTotals, ScopeMeters, ScopeHealth} }

// ValidateScopes returns an error unless scopes is a non-empty list of scopes.
func ValidateScopes(scopes []string) error {
	if len(scopes) == 0 {
		return fmt.Errorf("scopes is empty, expected some of %q", ListScopes())
	}
	for _, scope := range scopes {
		if !slices.Contains(ListScopes(), scope) {
			return fmt.Errorf("scope is %q, expected one of %q", scope, ListScopes())
		}
	}
	return nil
}

// GenerateToken returns a new bearer token with at least 128 random bits.
func GenerateToken() string { return "fogsum_" + rand.Text() }

// HashToken returns the form in which the center stores token.
func HashToken(token string) []byte {
	hash := sha256.Sum256([]byte(token))
	return hash[:]
}
