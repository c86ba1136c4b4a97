package loopback

import "testing"

func TestReservedPortsAreExclusiveWhileUnused(t *testing.T) {
	first, err := ReservePorts(40, nil)
	if err != nil || len(first.Ports) < 40 {
		t.Fatalf("reservation is %+v: %v", first, err)
	}
	if second, err := ReservePorts(1, first.Blocks); err == nil {
		t.Errorf("ports %v were reserved twice", second.Ports)
	}
	first.Release()
	second, err := ReservePorts(40, first.Blocks)
	if err != nil {
		t.Fatal(err)
	}
	second.Release()
}
