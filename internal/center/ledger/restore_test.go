package ledger_test

import (
	"testing"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestRestoreRevokesEveryToken(t *testing.T) {
	c := centertest.NewProvisionedCenter()
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Tokens: []*rpc.Token{{Name: "billing", Hash: make([]byte, 32)}}}))
	schemetest.Must(c.Restore(c.Store, &rpc.ApplyRequest{}, c.Now, c.Now))
	if tokens := c.Ledger().GetState().Tokens; len(tokens) != 0 {
		t.Errorf("tokens after the restore are %v, expected none", tokens)
	}
	checkReload(t, c)
}
