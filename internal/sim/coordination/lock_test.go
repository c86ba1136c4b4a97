package coordination

import (
	"testing"
	"testing/synctest"
)

func TestLockHasOneHolderAndToleratesRepeatedRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewCoordinator(Config{})
		call := func(kind Kind, host string) {
			if _, err := c.Call(t.Context(), Request{Kind: kind, Host: host}); err != nil {
				t.Error(err)
			}
		}
		call(Lock, "a")
		call(Lock, "a")
		hasLock := make(chan bool, 1)
		go func() {
			call(Lock, "b")
			hasLock <- true
		}()
		call(Unlock, "b")
		if synctest.Wait(); len(hasLock) > 0 {
			t.Fatal("b has the lock while a holds it")
		}
		call(Unlock, "a")
		call(Unlock, "a")
		<-hasLock
	})
}
