//go:build linux

package operationstest

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/meterinput/dsmr"
	"fogsum.example/fogsum/internal/meterinput/dsmr/dsmrtest"
)

// exportP1Totals waits for three published totals.
const exportP1Totals = `
export FOGSUM_CONFIG=deployment/operator-0/config.yaml FOGSUM_TOKEN=$(<api.token)
for attempt in {1..120}; do
  fogsum totals --from "$(date -u -d '-5 minutes' +%FT%TZ)" --included --output totals.jsonl
  (($(grep -c '"published"' totals.jsonl) < 3)) || exit 0
  sleep 1
done
exit 1
`

// printMeterClockFinding waits until status has that finding, and m-3 has logged a held reading.
const printMeterClockFinding = `
export FOGSUM_CONFIG=deployment/operator-0/config.yaml
for attempt in {1..120}; do
  fogsum status >status.txt || true
  if grep -q '"held"' run/m-3.log && grep -A3 meter_clock status.txt; then exit 0; fi
  sleep 1
done
exit 1
`

// makeTelegram returns the telegram of a home at instant. Its load varies by the second, it
// changes its tariff every 5 s, and odd homes export more than they import.
func makeTelegram(home int, instant time.Time) dsmr.Telegram {
	second := instant.Unix() % 1_000_000
	computeRegister := func(phase, wh int64) int64 {
		return wh * ((second+phase)/10*5 + min((second+phase)%10, 5))
	}
	return dsmr.Telegram{
		Time: instant, EquipmentID: fmt.Sprint("453", home),
		ImportWh: []int64{computeRegister(0, int64(7+home)), computeRegister(5, int64(31*home))},
		ExportWh: []int64{computeRegister(0, int64(home%2*90)), computeRegister(5, int64(home%2*110))},
	}
}

func computeNetRegister(home int, instant time.Time) int64 {
	telegram := makeTelegram(home, instant)
	return telegram.ImportWh[0] + telegram.ImportWh[1] - telegram.ExportWh[0] - telegram.ExportWh[1]
}

// sendTelegrams writes one telegram a second, and corrupts one in each interval.
func sendTelegrams(ctx context.Context, port *os.File, home int, clockErrorS *atomic.Int64) {
	for instant := time.Now().Truncate(time.Second); ctx.Err() == nil; instant = instant.Add(time.Second) {
		time.Sleep(time.Until(instant))
		telegram := makeTelegram(home, instant)
		telegram.Time = instant.Add(time.Duration(clockErrorS.Load()) * time.Second)
		text := dsmrtest.Encode(42+home%2*8, telegram)
		if instant.Unix()%8 == 4 {
			text = strings.Replace(text, "1.8.1(0", "1.8.1(9", 1)
		}
		_, _ = port.WriteString(text) // A lost telegram shows as a missing total.
	}
}

func TestP1TelegramsGiveExactTotals(test *testing.T) {
	t := newTrial(test)
	ports := map[int]*os.File{}
	for home := 1; home <= 6; home++ {
		ports[home] = dsmrtest.CreatePort(test, filepath.Join(t.directory, fmt.Sprintf("m-%d.p1", home)), home <= 2)
	}
	t.runScript(string(t.readFile("testdata/single-neighborhood.sh")) + string(t.readFile("testdata/p1.sh")))
	ctx, cancel := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer cancel()
	var clockErrorsS [7]atomic.Int64
	for home, port := range ports {
		senders.Go(func() { sendTelegrams(ctx, port, home, &clockErrorsS[home]) })
	}
	t.runScript(exportP1Totals)
	totals := slices.DeleteFunc(t.readExport("totals.jsonl"), func(total client.Total) bool {
		return total.Status != client.StatusPublished
	})
	for _, total := range totals {
		var expectedWh int64
		for home := range ports {
			expectedWh += computeNetRegister(home, total.Start.Add(8*time.Second)) -
				computeNetRegister(home, total.Start)
		}
		if *total.TotalWh != expectedWh || len(total.Included) != len(ports) {
			t.Errorf("the total at %s is %d Wh of %v, expected %d Wh of all", total.Start, *total.TotalWh,
				total.Included, expectedWh)
		}
	}
	t.Logf("checked %d totals", len(totals))

	clockErrorsS[3].Store(3600)
	if finding := t.runScript(printMeterClockFinding); !strings.Contains(finding, "m-3") ||
		!strings.Contains(finding, "clock: 1.") {
		t.Errorf("status is %q, expected it to name only m-3 for its clock", finding)
	} else {
		t.Log(finding)
	}
}
