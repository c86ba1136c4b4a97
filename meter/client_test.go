package meter_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/meterinput"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/meter"
)

func listenOnLoopback() *net.UDPConn {
	return requireValue(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
}

// startSocketGroup enrolls one device from an hour ago by the real clock, and
// serves it on a loopback socket. It returns a function that runs the device's
// process to completion, and passes each event to observers.
func startSocketGroup(
	t *testing.T, observers ...func(meter.Storage, string),
) (runProcess func(readingsPath, input string) (events string, err error)) {
	n := newNetwork(t)
	d := n.addDevices(1)[0]
	g := n.addGroup(scheme.ElGamal, n.devices)
	g.rosters, d.nextKey = nil, g.rosters[0].Members[0].EpochKey
	g.rotateEpoch(scheme.ElGamal, n.timing.IntervalAt(time.Now())-4, n.devices)
	g.skew = time.Since(n.getWallTime())
	server := listenOnLoopback()
	route := roster.Route{Neighborhood: g.number, Version: 1, Replicas: []roster.Endpoint{
		{Address: server.LocalAddr().(*net.UDPAddr).AddrPort(), Key: g.fogKeys[0].Public()},
	}}
	requireNoError(route.Sign(n.deployment.ID, n.signingKey))
	var serving sync.WaitGroup
	t.Cleanup(func() { requireNoError(server.Close()); serving.Wait() })
	serving.Go(func() {
		for buffer := make([]byte, 2048); ; {
			size, source, err := server.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			for _, reply := range g.makeReplies(d, 0, buffer[:size]) {
				requireValue(server.WriteToUDPAddrPort(g.makeDatagram(d, 0, reply.header, reply.body), source))
			}
		}
	})
	return func(readingsPath, input string) (string, error) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var output strings.Builder
		process := meterinput.Process{
			Config: meter.Config{
				Deployment: n.deployment, Route: requireValue(route.MarshalBinary()), Storage: d.storage,
			},
			Socket: listenOnLoopback(), ReadingsPath: readingsPath, Location: time.UTC,
			Input: strings.NewReader(input), ExitWhenDone: true,
			Output: writerFunc(func(line []byte) {
				for _, observe := range observers {
					observe(d.storage, string(line))
				}
				output.Write(line)
			}),
			ReadClocks: meterinput.ReadSystemClocks,
		}
		// With this deadline no reading is backlog, which would wait for its window.
		n.deployment.Timing.Deadline = 2 * time.Hour
		err := process.Run(ctx)
		requireNoError(process.Socket.Close())
		return output.String(), err
	}
}

type writerFunc func([]byte)

func (f writerFunc) Write(data []byte) (int, error) {
	f(data)
	return len(data), nil
}

func TestReportIsStoredUntilItsFinalEventIsDelivered(t *testing.T) {
	var storage meter.Storage
	var sizeAtEvent int
	runProcess := startSocketGroup(t, func(observed meter.Storage, line string) {
		if strings.Contains(line, `"acked"`) {
			storage, sizeAtEvent = observed, sumStoredBytes(observed)
		}
	})
	events, err := runProcess("", addStamps(fmt.Sprintf("%s,7,900,0\n", listRecentStarts()[2])))
	if err != nil || storage == nil || sumStoredBytes(storage) >= sizeAtEvent {
		t.Errorf("error is %v, expected the state to shrink only after the ack in:\n%s", err, events)
	}
}

// addStamps adds closed_at_s to each line that has the other four fields.
func addStamps(lines string) string {
	return regexp.MustCompile(`(?m)^[^,\n]+Z(,[^,\s]+){3}`).ReplaceAllStringFunc(lines, func(line string) string {
		field, _, _ := strings.Cut(line, ",")
		age := time.Since(requireValue(time.Parse(time.RFC3339, field)).Add(15 * time.Minute))
		return fmt.Sprintf("%s,%f", line, (meter.ReadRawTimer() - age).Seconds())
	})
}

// listRecentStarts returns the start times of the last three closed intervals.
func listRecentStarts() (starts [3]any) {
	now := time.Now().UTC().Truncate(15 * time.Minute)
	for index := range starts {
		starts[index] = now.Add(time.Duration(index-3) * 15 * time.Minute).Format(time.RFC3339)
	}
	return starts
}

func TestProcessReportsValidLinesAndRefusesTheOthers(t *testing.T) {
	runProcess, starts := startSocketGroup(t), listRecentStarts()
	events, err := runProcess("",
		addStamps(fmt.Sprintf(
			"interval_start,wh\n%[1]s,14321,900,0\n%[1]s,14322,900,0\n%[2]s,8388609,900,0\n%[2]s,100,2.5,0\n\n"+
				"%[3]s,-7,900,0\r\nx\n%[2]s,100\n", starts[:]...)))
	if err == nil || strings.Count(events, `"acked"`) != 2 || strings.Contains(events, "1432") {
		t.Errorf("error is %v, expected a refusal, two acks and no reading in:\n%s", err, events)
	}
	for _, expected := range []string{
		"line 3: reading conflicts", "line 4: reading is out of range", "line 5: reading does not cover",
		"line 8: 1 comma-separated", "line 9: duration_s is missing",
	} {
		if !strings.Contains(events, expected) {
			t.Errorf("expected %q in:\n%s", expected, events)
		}
	}
	for expected, input := range map[string]string{
		"header is": "interval_start,kWh\n", "longer than": strings.Repeat("1", 1<<20),
	} {
		if _, err := runProcess("", input); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestProcessRecordsNothingFromAConflictingFile(t *testing.T) {
	runProcess, starts, path := startSocketGroup(t), listRecentStarts(), filepath.Join(t.TempDir(), "readings.csv")
	for _, step := range []struct {
		rows, expectedError string
		expectedAckCount    int
	}{
		{"%[2]s,5\n%[3]s,7\n", "<nil>", 2},
		{"%[1]s,4\n%[2]s,6\n%[3]s,8\n", "row 3: reading conflicts", 0},
		{"%[1]s,3\n%[2]s,5\n%[3]s,7\n", "<nil>", 1},
	} {
		requireNoError(os.WriteFile(path, fmt.Appendf(nil, "interval_start,wh\n"+step.rows, starts[:]...), 0o600))
		if events, err := runProcess(path, ""); !strings.Contains(fmt.Sprint(err), step.expectedError) ||
			strings.Count(events, `"acked"`) != step.expectedAckCount {
			t.Fatalf("error is %v, expected %s and %d acks in:\n%s",
				err, step.expectedError, step.expectedAckCount, events)
		}
	}
}
