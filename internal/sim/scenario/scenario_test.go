package scenario

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

const (
	baseYAML = "neighborhoods: [{count: 4, meters: 100}]\nfog_nodes: 4\nintervals: 2\n"
	fileYAML = "neighborhoods: [{count: 2, meters: 1}]\nfog_nodes: 3\nreadings: {file: readings.csv}\n"
)

func loadText(t *testing.T, scenarioText, readingsText string) (*Scenario, error) {
	t.Helper()
	directory := t.TempDir()
	path := filepath.Join(directory, "scenario.yaml")
	if err := errors.Join(
		os.WriteFile(path, []byte(scenarioText), 0o600),
		os.WriteFile(filepath.Join(directory, "readings.csv"), []byte(readingsText), 0o600),
	); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func loadValidText(t *testing.T, scenarioText, readingsText string) *Scenario {
	t.Helper()
	s, err := loadText(t, scenarioText, readingsText)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

var invalidAdditions = map[string]string{
	"radio: {los: 0.1}":                                                  "line 4: unknown key los",
	"faults: [{action: kill, fog: 1}]":                                   "line 4: found int `1`, expected a list",
	"faults: [{action: kill, fog: [0], interval: 0.5}]":                  "line 4: expected a whole number",
	"---\nexpect: {published: 1}":                                        "expected one YAML document",
	"radio: {loss: .nan}":                                                "radio.loss is NaN",
	"replicas: 4":                                                        "replicas is",
	"replicas: 5":                                                        "fog_nodes is 4",
	"scheme: rsa":                                                        "rsa",
	"timing: {deadline: 10s}":                                            "timing.deadline is 10s",
	"readings: {min_wh: 5}":                                              "must be given together",
	"readings: {min_wh: 0, max_wh: 8388609}":                             "readings.max_wh is 8388609",
	"faults: [{action: explode}]":                                        `faults[0].action is "explode"`,
	"faults: [{action: kill}]":                                           "name no node",
	"faults: [{action: kill, fog: [4]}]":                                 "faults[0].fog[0] is 4",
	"faults: [{action: kill, center: [first]}]":                          `line 4: center has "first"`,
	"faults: [{action: kill, fog: [0], interval: 2}]":                    "faults[0].interval is 2",
	"faults: [{action: kill, fog: [0], disk: old}]":                      "disk_age is required",
	"faults: [{action: pause, fog: [0], disk: empty}]":                   "disk does not apply to action pause",
	"faults: [{action: partition, fog: [0], from: [users]}]":             `from is "users"`,
	"faults: [{action: radio_degraded, fraction: 0.5}]":                  "radio.bandwidth_kbps are required",
	"radio: {queue: 10s}":                                                "radio.queue requires",
	"radio: {multihop: {relays: true}}":                                  "radio.multihop.phy_kbps is 0",
	"radio: {multihop: {phy_kbps: 50, collectors: -1}}":                  "radio.multihop.collectors is -1",
	"radio: {multihop: {phy_kbps: 50, repair: fast}}":                    `radio.multihop.repair is "fast"`,
	"radio: {multihop: {phy_kbps: 50, radius: 3}}":                       "unknown key radius",
	"radio: {cap_setup: true}":                                           "radio.cap_setup requires",
	"radio: {multicast_cost: 0.5}":                                       "radio.multicast_cost is 0.5",
	"radio: {frame_overhead_bytes: -1}":                                  "radio.frame_overhead_bytes is -1",
	"backhaul: {round_trip: -1s}":                                        "backhaul.round_trip is -1s",
	"faults: [{action: meters_dark}]":                                    "fraction or count is required",
	"faults: [{action: meters_dark, count: 1, fog: [1]}]":                "fog does not apply",
	"faults: [{action: meters_dark, count: 1, neighborhoods: [0, 4]}]":   "neighborhoods[1] is 4",
	"random_faults: {mean_gap: 1m, max_duration: 1s, actions: [freeze]}": `random_faults.actions is "freeze"`,

	"radio: {loss: 8%}":       "line 4: found str `8%`, expected an unquoted number",
	"timing: {interval: 900}": "line 4: found int `900`, expected a duration",

	"faults: [{action: meters_dark, count: 1, substations: 5}]":            "faults[0].substations is 5",
	"faults: [{action: rotate_epoch, substations: 1, neighborhoods: [0]}]": "substations excludes neighborhoods",
}

func TestErrorsNameTheKey(t *testing.T) {
	for addition, expected := range invalidAdditions {
		if _, err := loadText(t, baseYAML+addition, ""); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %s is %v, expected %q", addition, err, expected)
		}
	}
}

func TestPlacement(t *testing.T) {
	if last := loadValidText(t, baseYAML, "").ListNeighborhoods()[3]; last.ID != "n3" || last.FirstMeter != 300 ||
		!slices.Equal(last.Fog, []int{3, 0, 1}) {
		t.Errorf("last neighborhood is %+v", last)
	}
	primaryCounts := make([]float64, 10)
	for _, n := range loadValidText(t,
		"neighborhoods: [{count: 20000, meters: 1}]\nfog_nodes: 10\nintervals: 1\nplacement_skew: 1",
		"").ListNeighborhoods() {
		primaryCounts[n.Fog[0]]++
	}
	for node, count := range primaryCounts {
		if ratio := count * float64(node+1) / primaryCounts[0]; math.Abs(ratio-1) > 0.15 {
			t.Errorf("fog node %d is the primary %g times and node 0 %g times, expected Zipf(1)",
				node, count, primaryCounts[0])
		}
	}
}

func TestDrawsFollowTheirDistributions(t *testing.T) {
	s := loadValidText(t, baseYAML+
		"arrivals: {straggler_fraction: 0.1, dropout_fraction: 0.2}\nreadings: {min_wh: -1, max_wh: 1}\nclock_skew: 2s",
		"")
	const drawCount = 100_000
	counts := map[any]float64{}
	for meter := range drawCount {
		if wh, ok := s.DrawReading(meter, 1); ok {
			counts[wh]++
		}
		arrival, skew := s.DrawArrival(meter, 1), s.DrawMeterSkew(meter)
		if arrival < 0 || arrival > 90*time.Second || skew.Abs() > 2*time.Second {
			t.Fatalf("meter %d has arrival %s and skew %s", meter, arrival, skew)
		}
		for name, holds := range map[string]bool{
			"straggler": arrival > 30*time.Second, "early": arrival < 10*time.Second, "slow clock": skew < 0,
		} {
			if holds {
				counts[name]++
			}
		}
	}
	for key, expected := range map[any]float64{
		int64(-1): 0.8 / 3, int64(0): 0.8 / 3, int64(1): 0.8 / 3, "straggler": 0.1, "early": 0.3, "slow clock": 0.5,
	} {
		if fraction := counts[key] / drawCount; math.Abs(fraction-expected) > 0.01 {
			t.Errorf("fraction of %v is %g, expected %g", key, fraction, expected)
		}
	}
}

func TestSubstationsSelectNeighborhoodsByPrimary(t *testing.T) {
	s := loadValidText(t, "neighborhoods: [{count: 7, meters: 10}]\nfog_nodes: 4\nintervals: 1\n"+
		"faults: [{action: meters_dark, count: 1, substations: 2}]", "")
	if actual, expected := s.ListTargetNeighborhoods(&s.Faults[0]), []int{0, 1, 4, 5}; !slices.Equal(actual, expected) {
		t.Errorf("target neighborhoods are %v, expected %v", actual, expected)
	}
}

func TestFaultTargets(t *testing.T) {
	s := loadValidText(t, baseYAML+`faults:
  - {action: meters_dark, fraction: 0.29}
  - {action: meters_dark, fraction: 0.089, contiguous: true}
  - {action: kill, center: [leader, 2], interval: 1, at: -1s, repeat: 3, every: 5s}`, "")
	if targets := s.DrawTargets(0, 0, 100); len(targets) != 29 || slices.Equal(targets, s.DrawTargets(0, 1, 100)) {
		t.Errorf("targets are %v, expected 29 that differ by neighborhood", targets)
	}
	if targets := s.DrawTargets(1, 0, 100); len(targets) != 8 || targets[7] != targets[0]+7 {
		t.Errorf("targets are %v, expected 8 adjacent ones", targets)
	}
	last := &s.Faults[len(s.Faults)-1]
	if offset := s.GetStartOffset(last); len(s.Faults) != 5 || offset != 15*time.Minute+9*time.Second {
		t.Errorf("the last of %d faults starts at %s", len(s.Faults), offset)
	}
	if nodes := s.ListNodes(last.NodeSet, 2); !slices.Equal(nodes, []Node{{TierCenter, 2}}) {
		t.Errorf("nodes are %v, expected the leader once", nodes)
	}
}

func TestRandomFaultsDependOnlyOnTheSeedAndDoNotOverlap(t *testing.T) {
	text := baseYAML + "random_faults: {mean_gap: 10s, max_duration: 5s}\n"
	faults := loadValidText(t, text, "").Faults
	if len(faults) < 50 || !reflect.DeepEqual(faults, loadValidText(t, text, "").Faults) ||
		reflect.DeepEqual(faults, loadValidText(t, text+"seed: 1", "").Faults) {
		t.Fatalf("%d faults do not follow the seed", len(faults))
	}
	for index, fault := range faults[1:] {
		if previous := faults[index]; fault.At < previous.At+*previous.For+5*time.Second {
			t.Errorf("fault %d starts at %s, too soon after the previous one", index+1, fault.At)
		}
	}
}

func TestReadingsFile(t *testing.T) {
	s := loadValidText(t, fileYAML, `Export of May
Meter;Interval Start;kWh
b;2024-05-01 00:15;-1,0779999

a;2024-05-01 00:00;0,5005
a;2024-05-01 00:15;
a;2024-05-01 00:30;0
a;2024-05-01 00:30;0
`)
	actual := map[string][]any{}
	for _, n := range s.ListNeighborhoods() {
		for interval := range s.Intervals {
			var value any
			if wh, ok := s.DrawReading(n.FirstMeter, interval); ok {
				value = int(wh)
			}
			key := n.ID + "/" + s.GetMeterID(&n, 0)
			actual[key] = append(actual[key], value)
		}
	}
	if expected := (map[string][]any{
		"n0/b": {nil, -1078, nil}, "n1/a": {501, nil, 0},
	}); !reflect.DeepEqual(actual, expected) {
		t.Errorf("readings are %v, expected %v", actual, expected)
	}
	for readings, expected := range map[string]string{
		"meter,interval_start\na,2024-05-01 00:00":                            "exactly one of the columns wh and kwh",
		"meter,interval_start,wh\na,2024-05-01 00:00,1":                       "readings.file has 1 meters",
		"meter,interval_start,wh\na,2024-05-01 00:00,9000000":                 "wh is 9000000",
		"meter,interval_start,wh\na,2024-05-01 00:00,1\na,2024-05-01 00:00,2": "two readings",
	} {
		if _, err := loadText(t, fileYAML, readings); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %q is %v, expected %q", readings, err, expected)
		}
	}
}

func FuzzLoad(f *testing.F) {
	for addition := range invalidAdditions {
		f.Add(baseYAML + addition)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if strings.ContainsAny(text, `/\!`) {
			t.Skip("readings.file could name a path outside the test's directory")
		}
		s, err := loadText(t, text, "")
		if err != nil {
			return
		}
		if wh, _ := s.DrawReading(s.CountMeters()-1, s.Intervals-1); max(wh, -wh) > 1<<23 {
			t.Errorf("reading is %d Wh", wh)
		}
		for index := range s.Faults {
			if targets := s.DrawTargets(index, 0, 7); len(targets) > 7 {
				t.Errorf("fault %d has targets %v among 7 meters", index, targets)
			}
		}
	})
}

func TestLeaderSiteIsEveryNodeOfTheLeadersSite(t *testing.T) {
	s := Scenario{CenterNodes: 6, CenterSites: CenterSites{Count: 3}}
	nodes := s.ListNodes(NodeSet{Center: []CenterTarget{LeaderSite}}, 4)
	if !slices.Equal(nodes, []Node{{TierCenter, 1}, {TierCenter, 4}}) {
		t.Errorf("the nodes are %v, expected center nodes 1 and 4", nodes)
	}
}
