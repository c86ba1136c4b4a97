package transport

import (
	"os"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/pki/pkitest"
)

func TestRejectionDelayIsBoundedAndEndsWithAChangeOfFiles(t *testing.T) {
	files := pkitest.IssueFiles(t, pkitest.NewCA(t), pki.Identity{Role: pki.RoleFog})
	source, err := files.Load()
	if err != nil {
		t.Fatal(err)
	}
	backoff, now := &rejectionBackoff{source: source}, time.Now()
	for range 100 {
		now = now.Add(maxRejectionDelay)
		if err := backoff.checkAttempt(now); err != nil {
			t.Fatalf("after maxRejectionDelay: %v", err)
		}
		backoff.recordRejection(now, errUnconfirmed)
	}
	if backoff.checkAttempt(now.Add(maxRejectionDelay-time.Second)) == nil {
		t.Error("an attempt was allowed before maxRejectionDelay")
	}
	other := pkitest.IssueFiles(t, pkitest.NewCA(t), pki.Identity{Role: pki.RoleFog})
	if err := os.Rename(other.CA, files.CA); err != nil {
		t.Fatal(err)
	}
	if err := backoff.checkAttempt(now); err != nil {
		t.Errorf("after a change of the CA file: %v", err)
	}
}
