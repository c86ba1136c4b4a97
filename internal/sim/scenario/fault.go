package scenario

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"go.yaml.in/yaml/v3"
)

// Action names what a fault does.
type Action string

// Faults of meters.
const (
	MetersDark       Action = "meters_dark"
	MetersReboot     Action = "meters_reboot"
	MetersLoseSupply Action = "meters_lose_supply"
	MetersRepeat     Action = "meters_repeat"
	WrongHolders     Action = "wrong_holders"
	CorruptReports   Action = "corrupt_reports"
)

// RadioDegraded removes a fraction of every mesh's bandwidth.
const RadioDegraded Action = "radio_degraded"

// Faults of fog and center nodes.
const (
	Kill      Action = "kill"
	Pause     Action = "pause"
	Partition Action = "partition"
	DiskFull  Action = "disk_full"
	DiskSlow  Action = "disk_slow"
	ClockStep Action = "clock_step"
	Flood     Action = "flood"
)

// Administrative changes.
const (
	SwapMeters  Action = "swap_meters"
	RotateEpoch Action = "rotate_epoch"
	ReplaceFog  Action = "replace_fog"
)

// Disk names the data directory with which a killed node restarts.
type Disk string

// The values of Disk.
const (
	DiskKeep    Disk = "keep"
	DiskEmpty   Disk = "empty"
	DiskOld     Disk = "old"
	DiskCorrupt Disk = "corrupt"
)

// Tier names a layer of the system.
type Tier string

// The values of Tier.
const (
	TierFog    Tier = "fog"
	TierCenter Tier = "center"
	TierMeters Tier = "meters"
)

// Node identifies a fog or center node.
type Node struct {
	Tier  Tier
	Index int
}

func (n Node) String() string { return fmt.Sprintf("%s-%d", n.Tier, n.Index) }

// CenterTarget is the index of a center node, Leader or LeaderSite.
type CenterTarget int

// Leader stands for the center node that leads when the fault starts, and LeaderSite for every node of its site.
const (
	Leader     CenterTarget = -1
	LeaderSite CenterTarget = -2
)

// UnmarshalYAML implements yaml.Unmarshaler.
func (t *CenterTarget) UnmarshalYAML(node *yaml.Node) error {
	if target, found := map[string]CenterTarget{"leader": Leader, "leader_site": LeaderSite}[node.Value]; found {
		*t = target
		return nil
	}
	index, err := strconv.ParseUint(node.Value, 10, 16)
	if err != nil {
		return fmt.Errorf("line %d: center has %q, expected a node number, leader or leader_site",
			node.Line, node.Value)
	}
	*t = CenterTarget(index)
	return nil
}

// NodeSet lists fog and center nodes.
type NodeSet struct {
	Fog    []int          `yaml:"fog"`
	Center []CenterTarget `yaml:"center"`
}

// DependsOnLeader reports whether the set has Leader or LeaderSite.
func (s NodeSet) DependsOnLeader() bool {
	return slices.Contains(s.Center, Leader) || slices.Contains(s.Center, LeaderSite)
}

// ListFogNodes returns each fog node of indexes once.
func ListFogNodes(indexes []int) (nodes []Node) {
	for _, index := range indexes {
		nodes = appendUnique(nodes, Node{TierFog, index})
	}
	return nodes
}

func appendUnique(nodes []Node, node Node) []Node {
	if slices.Contains(nodes, node) {
		return nodes
	}
	return append(nodes, node)
}

// ListNodes returns the members of set while leader leads the center.
func (s *Scenario) ListNodes(set NodeSet, leader int) []Node {
	nodes := ListFogNodes(set.Fog)
	add := func(node Node) { nodes = appendUnique(nodes, node) }
	for _, target := range set.Center {
		switch siteCount := max(s.CenterSites.Count, 1); target {
		case Leader:
			add(Node{TierCenter, leader})
		case LeaderSite:
			for index := leader % siteCount; index < s.CenterNodes; index += siteCount {
				add(Node{TierCenter, index})
			}
		default:
			add(Node{TierCenter, int(target)})
		}
	}
	return nodes
}

// Fault is one entry of a scenario's faults. actionKeys lists the keys that
// each action accepts.
type Fault struct {
	Action   Action `yaml:"action"`
	Interval int    `yaml:"interval"`
	// DuringSetup makes At relative to the start of key setup.
	DuringSetup bool          `yaml:"during_setup"`
	At          time.Duration `yaml:"at"`
	// For is nil for a permanent fault.
	For *time.Duration `yaml:"for"`
	// The fault occurs Repeat times, Every apart.
	Repeat int           `yaml:"repeat"`
	Every  time.Duration `yaml:"every"`

	Neighborhoods []int `yaml:"neighborhoods"`
	// Substations, unless 0, selects the neighborhoods whose primary is one of the first that many fog nodes.
	Substations int      `yaml:"substations"`
	Fraction    *float64 `yaml:"fraction"`
	Count       *int     `yaml:"count"`
	Contiguous  bool     `yaml:"contiguous"`
	// AfterAck delays the fault, for each meter, until a fog node first receives its next report.
	AfterAck bool `yaml:"after_ack"`
	// Copies is the number of times that each datagram is sent.
	Copies int `yaml:"copies"`

	NodeSet `yaml:",inline"`
	Disk    Disk          `yaml:"disk"`
	DiskAge time.Duration `yaml:"disk_age"`
	From    []Tier        `yaml:"from"`
	OneWay  bool          `yaml:"one_way"`
	// Peers restricts a partition to the links between the targets and these nodes.
	Peers *NodeSet `yaml:"peers"`
	// Delay is added to each fsync, and Offset to the wall clock.
	Delay  time.Duration `yaml:"delay"`
	Offset time.Duration `yaml:"offset"`
	// Rate is the number of junk datagrams per second to each target.
	Rate int `yaml:"rate"`
	// With lists the fog nodes that replace those in Fog.
	With []int `yaml:"with"`
	// Scheme is the scheme of a new epoch, or empty to keep the current one.
	Scheme string `yaml:"scheme"`
}

// RandomFaults describes a sequence of faults, one at a time, over the whole run.
type RandomFaults struct {
	// A fault starts 0.5 to 1.5 times MeanGap after the previous one has ended.
	MeanGap     time.Duration `yaml:"mean_gap"`
	MaxDuration time.Duration `yaml:"max_duration"`
	Actions     []Action      `yaml:"actions"`
}

var randomActions = []Action{Kill, Pause, Partition, DiskFull, DiskSlow, MetersDark, MetersReboot}

// GetStartOffset returns the start of the fault relative to the close of
// interval 0 or, with DuringSetup, to the start of key setup.
func (s *Scenario) GetStartOffset(fault *Fault) time.Duration {
	return time.Duration(fault.Interval)*s.Timing.Interval + fault.At
}

// ListTargetNeighborhoods returns the numbers of the neighborhoods that fault hits.
func (s *Scenario) ListTargetNeighborhoods(fault *Fault) []int {
	if fault.Neighborhoods != nil {
		return fault.Neighborhoods
	}
	var numbers []int
	for _, n := range s.layout {
		if fault.Substations == 0 || n.Fog[0] < fault.Substations {
			numbers = append(numbers, n.Number)
		}
	}
	return numbers
}

func (s *Scenario) expandFaults() {
	var expanded []Fault
	for _, fault := range append(s.Faults, s.drawRandomFaults()...) {
		if fault.Action == Kill && fault.Disk == "" {
			fault.Disk = DiskKeep
		}
		if fault.Action == Partition && len(fault.From) == 0 && fault.Peers == nil {
			fault.From = []Tier{TierFog, TierCenter, TierMeters}
		}
		for range max(fault.Repeat, 1) {
			expanded = append(expanded, fault)
			fault.At += fault.Every
		}
	}
	s.Faults = expanded
}

func (s *Scenario) drawRandomFaults() []Fault {
	if s.RandomFaults == nil {
		return nil
	}
	actions := s.RandomFaults.Actions
	if len(actions) == 0 {
		actions = randomActions
	}
	generator := s.newGenerator(purposeRandomFaults, 0, 0)
	var faults []Fault
	for start := time.Duration(0); start < time.Duration(s.Intervals-1)*s.Timing.Interval; {
		duration := scaleDuration(s.RandomFaults.MaxDuration, 0.1+0.9*generator.Float64())
		fault := Fault{Action: actions[generator.IntN(len(actions))], At: start, For: &duration}
		switch {
		case fault.Action.DisconnectsMeters():
			fault.Fraction = new(0.08)
		case generator.IntN(4) == 0:
			fault.Center = []CenterTarget{CenterTarget(generator.IntN(s.CenterNodes))}
		default:
			fault.Fog = []int{generator.IntN(s.FogNodes)}
		}
		switch fault.Action {
		case Kill:
			fault.Disk = []Disk{DiskKeep, DiskKeep, DiskEmpty, DiskOld}[generator.IntN(4)]
			fault.DiskAge = 2 * s.Timing.Interval
		case Partition:
			fault.OneWay = generator.IntN(3) == 0
		case DiskSlow:
			fault.Delay = s.Timing.Cutoff / 20
		}
		faults = append(faults, fault)
		start += duration + scaleDuration(s.RandomFaults.MeanGap, 0.5+generator.Float64())
	}
	return faults
}
