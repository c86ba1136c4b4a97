package meter_test

import (
	"fmt"
	"log"
	"os"
	"time"

	"fogsum.example/fogsum/meter"
)

// This drives the state machine directly, as firmware with its own radio and
// timers would. No fog node answers here, so the meter keeps the reading and asks
// each replica in turn for its roster. The program in the example directory
// uses Client against a running cluster.
func Example() {
	deployment, err := meter.LoadDeployment("testdata/deployment.yaml")
	if err != nil {
		log.Fatal(err)
	}
	route, err := os.ReadFile("testdata/neighborhood.route")
	if err != nil {
		log.Fatal(err)
	}
	storage := meter.NewMemoryStorage() // a real meter needs a durable Storage
	if _, err := meter.GenerateIdentity(storage, deployment.Root.ComputeID(), nil); err != nil {
		log.Fatal(err)
	}
	m, err := meter.New(meter.Config{Deployment: deployment, Route: route, Storage: storage})
	if err != nil {
		log.Fatal(err)
	}

	var out meter.Output
	start := time.Date(2027, 1, 8, 10, 30, 0, 0, time.UTC)
	reading := meter.Reading{Interval: deployment.Timing.IntervalAt(start) - 1, Wh: 412, Duration: 15 * time.Minute}
	if err := m.Record(meter.Time{Wall: start}, reading, &out); err != nil {
		log.Fatal(err)
	}
	for range 2 {
		wakeup, _ := m.NextWakeup() // until then, pass each datagram that arrives to m.Receive
		if err := m.Tick(meter.Time{Wall: start.Add(wakeup), Monotonic: wakeup}, &out); err != nil {
			log.Fatal(err)
		}
	}
	for _, datagram := range out.Datagrams {
		fmt.Printf("send %d bytes to %s\n", len(datagram.Data), datagram.Address)
	}
	fmt.Println("pending readings:", m.PendingCount())
	// Output:
	// send 60 bytes to 127.0.0.1:7000
	// send 60 bytes to 127.0.0.1:7001
	// send 60 bytes to 127.0.0.1:7002
	// pending readings: 1
}
