// Command example is a meter built on package meter. It reports a constant load.
//
//	go run ./meter/example STATE_DIRECTORY ROOT_ID            # prints the record to enroll
//	go run ./meter/example STATE_DIRECTORY DEPLOYMENT ROUTE   # reports until interrupted
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"fogsum.example/fogsum/meter"
)

const loadWatts = 1800

func main() {
	if len(os.Args) != 3 && len(os.Args) != 4 {
		log.Fatal("usage: example STATE_DIRECTORY {ROOT_ID | DEPLOYMENT ROUTE}")
	}
	exitOnError(os.MkdirAll(os.Args[1], 0o700))
	storage, err := meter.OpenFileStorage(os.Args[1])
	exitOnError(err)
	if len(os.Args) == 3 {
		var root meter.RootID
		exitOnError(root.UnmarshalText([]byte(os.Args[2])))
		record, err := meter.GenerateIdentity(storage, root, nil)
		exitOnError(err)
		fmt.Println(record)
		return
	}

	deployment, err := meter.LoadDeployment(os.Args[2])
	exitOnError(err)
	route, err := os.ReadFile(os.Args[3])
	exitOnError(err)
	socket, err := meter.ListenUDP(storage, nil)
	exitOnError(err)
	config := meter.Config{
		Deployment: deployment, Route: route, Storage: storage, ReportSpread: deployment.Timing.Cutoff * 2 / 3,
	}
	client, err := meter.NewClient(config, socket, func(event meter.Event) { log.Printf("%+v", event) })
	exitOnError(err)
	go recordReadings(client, deployment.Timing)
	exitOnError(client.Run(context.Background()))
}

// recordReadings stands in for the metrology: at each close, it records the
// energy since the previous one.
func recordReadings(client *meter.Client, timing meter.Timing) {
	for start := meter.ReadRawTimer(); ; {
		interval := timing.IntervalAt(time.Now())
		time.Sleep(time.Until(timing.CloseTime(interval)))
		end := meter.ReadRawTimer()
		duration := end - start // never from the wall clock, which the operator sets
		start = end
		// The meter refuses the first, partial interval with ErrDuration. A meter that runs
		// through a blackout must also set Outage, on the same timer.
		if err := client.Record(meter.Reading{
			Interval: interval, Wh: int64(loadWatts * duration.Hours()), Duration: duration, ClosedAt: end,
		}); err != nil {
			log.Printf("interval %d: %v", interval, err)
		}
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
