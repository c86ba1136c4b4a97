package meterinput

import (
	"bufio"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"fogsum.example/fogsum/meter"
)

func TestUnreadOutputDelaysTheMeterOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		log, start := &eventLog{output: writer, timing: timing}, time.Now()
		for interval := range uint32(100) {
			log.writeEvent(meter.Event{Kind: meter.EventAcked, Interval: 1 + interval})
		}
		if elapsed := time.Since(start); elapsed != writeTimeout {
			t.Errorf("writing took %s, expected %s", elapsed, writeTimeout)
		}
		scanner := bufio.NewScanner(reader)
		for interval := range uint32(100) {
			if expected := timing.StartTime(1 + interval).Format(time.RFC3339); !scanner.Scan() ||
				!strings.Contains(scanner.Text(), expected) {
				t.Fatalf("line is %q, expected %s", scanner.Text(), expected)
			}
		}
	})
}
