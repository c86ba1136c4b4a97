package api

import (
	"io"
	"net/http/httptest"
	"testing"
	"time"
)

// observedResponse checks the state of a call whenever it may block on its client.
type observedResponse struct {
	*httptest.ResponseRecorder
	deadline   time.Time
	checkState func()
}

func (r *observedResponse) Flush() { r.checkState() }

func (r *observedResponse) SetWriteDeadline(deadline time.Time) error {
	r.deadline = deadline
	return nil
}

func TestCallHoldsAWorkerOrADeadlineButNeverBoth(t *testing.T) {
	lease, err := newPool(maxQueries, nil).acquireLease("test")
	if err != nil || lease.acquireWorker(t.Context()) != nil {
		t.Fatal("the call has no worker")
	}
	response := &observedResponse{ResponseRecorder: httptest.NewRecorder(), deadline: time.Now().Add(writeTimeout)}
	response.checkState = func() {
		if lease.hasWorker || response.deadline.IsZero() {
			t.Errorf("a flush has hasWorker %t and deadline %s", lease.hasWorker, response.deadline)
		}
	}
	c := &call{ctx: t.Context(), response: response, lease: lease}
	if err := c.sendBody(jsonContentType, func(output io.Writer) (err error) {
		for range 3 {
			if !lease.hasWorker || !response.deadline.IsZero() {
				t.Errorf("a scan has hasWorker %t and deadline %s", lease.hasWorker, response.deadline)
			}
			_, err = output.Write(make([]byte, writeSize+1))
		}
		return err
	}); err != nil {
		t.Error(err)
	}
}

func TestEachPartOfALargeRowHasItsOwnDeadline(t *testing.T) {
	lease, err := newPool(maxQueries, nil).acquireLease("test")
	if err != nil {
		t.Fatal(err)
	}
	response, sentSize := &observedResponse{ResponseRecorder: httptest.NewRecorder()}, 0
	response.checkState = func() {
		if partSize := response.Body.Len() - sentSize; partSize > writeSize {
			t.Errorf("one deadline is for %d bytes, expected at most %d", partSize, writeSize)
		}
		sentSize = response.Body.Len()
	}
	c := &call{ctx: t.Context(), response: response, lease: lease}
	if byteCount, err := c.Write(make([]byte, 3*writeSize+1)); err != nil || byteCount != 3*writeSize+1 ||
		sentSize != byteCount {
		t.Errorf("the write returned %d and %v, and sent %d bytes", byteCount, err, sentSize)
	}
}
