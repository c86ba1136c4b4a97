//go:build linux

package operationstest

import (
	"io"
	"maps"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

func TestTrial(test *testing.T) {
	t := newTrial(test)
	output := t.runScript(t.extractCommands("trial.md") + "fogsum-trial stop")
	if !regexp.MustCompile(`(?m)^.*elm .*published`).MatchString(output) {
		t.Errorf("fogsum totals lists no published total:\n%s", output)
	}
}

func TestManual(test *testing.T) {
	t := newTrial(test)
	output := t.runScript(t.insertCommands("testdata/operations.sh", "operations.md"))
	t.Log(output)
	for _, expected := range []string{
		`neighborhood "elm": version 2 amends epoch 1 `,
		`(?m)^- \w{64} "elm-7"\n\+ \w{64} "elm-41"$`,
		`neighborhood "oak": version 2 starts epoch 2 `,
		`Version: +3\nEpoch: +3\nScheme: +paillier`,
		`Wrote renewal.proposal`,
		`Needs a decision: move 1, size 2`,
		`Missing: .*elm-9`,
		`Intervals held until imported or published: [1-9]`,
		`Rosters applied: 0, already present: 2`,
		`center-0 +ready.*\ncenter-2 +ready.*\n.*\n.*\n.*\ncenter-6 +ready.*\n` +
			`fog-1 +up.*\nfog-3 +up.*north.*\nfog-4 +up.*west`,
	} {
		if !regexp.MustCompile(expected).MatchString(output) {
			t.Errorf("the output has no match for %q", expected)
		}
	}
	t.checkTotals()
	t.checkAlertMetrics(t.openDeployment())
	t.runScript("fogsum-trial stop")
}

// readEffectiveInterval returns the start of a proposal, which depends on the time of its signing. Without a signed
// file NAME.signed or NAME.proposal.signed beside it, that is the requested one.
func (t *trial) readEffectiveInterval(proposalName string) uint32 {
	path, signed := filepath.Join(t.directory, proposalName), &enrollmentpb.SignedRosters{}
	for _, stem := range []string{path, strings.TrimSuffix(path, ".proposal")} {
		if _, err := enrollmentpb.ReadFile(stem+".signed", signed); err == nil {
			return signed.EffectiveInterval
		}
	}
	proposal := &enrollmentpb.RosterProposal{}
	if _, err := enrollmentpb.ReadFile(path, proposal); err != nil {
		t.Fatal(err)
	}
	return proposal.EffectiveInterval
}

// listMeters returns prefix-1 to prefix-count, without the numbers in omitted.
func listMeters(prefix string, count int, omitted ...int) (ids []string) {
	for number := 1; number <= count; number++ {
		if !slices.Contains(omitted, number) {
			ids = append(ids, prefix+"-"+strconv.Itoa(number))
		}
	}
	return ids
}

var (
	initialMeters = map[string][]string{"elm": listMeters("elm", 40), "oak": listMeters("oak", 12)}
	changedMeters = map[string][]string{
		"elm": listMeters("elm", 41, 7), "oak": listMeters("oak", 13, 2, 3),
		"ash": append(listMeters("ash", 9), "oak-3"),
	}
)

type totalKey struct {
	neighborhood string
	interval     uint32
}

func (t *trial) indexExport(name string) (totals map[totalKey]client.Total, lastInterval uint32) {
	totals = map[totalKey]client.Total{}
	for _, total := range t.readExport(name) {
		totals[totalKey{total.Neighborhood, total.Interval}] = total
		lastInterval = max(lastInterval, total.Interval)
	}
	return totals, lastInterval
}

// checkTotals requires an exact total for every interval of every neighborhood.
func (t *trial) checkTotals() {
	totals, lastInterval := t.indexExport("final.jsonl")
	beforeRestore, _ := t.indexExport("outcomes.jsonl")
	firstInterval := t.readEffectiveInterval("deployment/initial.proposal")
	changeInterval := t.readEffectiveInterval("changes.proposal")
	if rotationInterval := t.readEffectiveInterval("rotation.proposal"); lastInterval < rotationInterval {
		t.Fatalf("the export ends at interval %d, before the rotation at %d", lastInterval, rotationInterval)
	}
	unseenMeters := map[string]bool{"elm-41": true, "oak-13": true, "oak-3": true}
	var totalCount, includedCount, enrolledCount int
	for interval, meters := firstInterval, initialMeters; interval <= lastInterval; interval++ {
		if interval == changeInterval {
			meters = changedMeters
		}
		for neighborhood, enrolled := range meters {
			key := totalKey{neighborhood, interval}
			total, earlierSignature := totals[key], beforeRestore[key].Signature
			if earlierSignature != "" && total.Signature != earlierSignature {
				t.Errorf("the restore changed the outcome of %v", key)
			}
			t.checkTotal(key, total, enrolled)
			totalCount, includedCount, enrolledCount = totalCount+1, includedCount+len(total.Included),
				enrolledCount+len(enrolled)
			if interval >= changeInterval {
				maps.DeleteFunc(unseenMeters, func(meter string, _ bool) bool {
					return slices.Contains(total.Included, meter)
				})
			}
		}
	}
	if last := totals[totalKey{"elm", lastInterval}]; !slices.Contains(last.Included, "elm-9") {
		t.Error("elm-9, which was dark throughout the rotation, is missing from the last total")
	}
	if len(unseenMeters) > 0 {
		t.Errorf("no total after the change includes %v", unseenMeters)
	}
	t.Logf("checked %d totals, which include %d of %d readings", totalCount, includedCount, enrolledCount)
}

func (t *trial) checkTotal(key totalKey, total client.Total, enrolled []string) {
	if total.Status != client.StatusPublished || total.EnrolledCount != len(enrolled) {
		t.Errorf("%v is %q (%s) with %d enrolled, expected published with %d",
			key, total.Status, total.Reason, total.EnrolledCount, len(enrolled))
		return
	}
	var expectedWh int64
	for _, meter := range enrolled {
		if slices.Contains(total.Included, meter) {
			expectedWh += t.readReadings(meter)[total.Start.Unix()]
			total.IncludedCount--
		}
	}
	if *total.TotalWh != expectedWh || total.IncludedCount != 0 {
		t.Errorf("%v is %d Wh from %v, expected %d Wh from enrolled meters only",
			key, *total.TotalWh, total.Included, expectedWh)
	}
}

// checkAlertMetrics requires that running nodes export each series that an alert selects.
func (t *trial) checkAlertMetrics(directory *provision.Directory) {
	fogNodes, err := directory.ListFogNodes()
	if err != nil {
		t.Fatal(err)
	}
	addresses, exported := []string{fogNodes[0].MetricsAddress}, ""
	for _, center := range directory.Centers {
		addresses = append(addresses, center.MetricsAddress)
	}
	for _, address := range addresses {
		t.fetchText("http://" + address + "/readyz")
		exported += t.fetchText("http://" + address + "/metrics")
	}
	if !regexp.MustCompile(`last_backup_timestamp_seconds [1-9]`).MatchString(exported) {
		t.Error("no center node has the time of the last backup")
	}
	rules := string(t.readFile(repositoryRoot + "/deploy/prometheus/alerts.yml"))
	selectors := regexp.MustCompile(`fogsum_\w+(\{.*?\})?|process_\w+`).FindAllString(rules, -1)
	if len(selectors) == 0 {
		t.Fatal("the alert rules select no series")
	}
	for _, selector := range selectors {
		// A healthy cluster has no series for a finding, but a count for each kind.
		selector = strings.NewReplacer("_finding{", "_findings{", `=~"export.*"`, `="export"`,
			`=~"postgres.*"`, `="postgres"`).Replace(selector)
		if !strings.Contains(exported, "\n"+selector+" ") && !strings.Contains(exported, "\n"+selector+"{") {
			t.Errorf("no node exports %s", selector)
		}
	}
}

func (t *trial) fetchText(url string) string {
	response, err := http.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("%s returned status %d, body %q, error %v", url, response.StatusCode, body, err)
	}
	return string(body)
}
