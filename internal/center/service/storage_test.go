package service_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestFillingDiskIsAFinding(t *testing.T) {
	const gigabyte = 1e9
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 10))
	for _, test := range []struct {
		freeBytes, totalBytes uint64
		age                   time.Duration
		expectedCount         uint32
	}{
		{0.002 * gigabyte, 0.1 * gigabyte, 0, 1},
		{0.05 * gigabyte, 0.1 * gigabyte, 0, 0},
		{1 * gigabyte, 1000 * gigabyte, 0, 1},
		{10 * gigabyte, 1000 * gigabyte, 0, 0}, // That lasts for centuries.
		{1 * gigabyte, 1000 * gigabyte, time.Minute, 0},
		{0, 0, 0, 0},
	} {
		c.RecordStorage(&rpc.StorageStatus{Node: 2, FreeBytes: test.freeBytes, TotalBytes: test.totalBytes}, c.Now)
		status := schemetest.Must(c.GetStatus(c.Store, 1, c.Now.Add(test.age)))
		if actual := status.FindingCounts["low_disk"]; actual != test.expectedCount {
			t.Errorf("%+v gives %d findings", test, actual)
		}
	}
}
