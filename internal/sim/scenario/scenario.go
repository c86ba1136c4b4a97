// Package scenario reads and validates simulation scenarios, and derives from
// their seed every draw that a run needs. Each draw is a pure function of the
// seed and its coordinates, so all hosts of a run agree without communication.
package scenario

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/sim/radio"
)

// Scenario is the content of a scenario file, which docs/simulator.md describes.
type Scenario struct {
	Seed int64 `yaml:"seed"`
	// Scheme is empty for the default scheme.
	Scheme        string              `yaml:"scheme"`
	Neighborhoods []NeighborhoodGroup `yaml:"neighborhoods"`
	FogNodes      int                 `yaml:"fog_nodes"`
	// SpareFogNodes follow FogNodes, and serve nothing until a replace_fog fault.
	SpareFogNodes int               `yaml:"spare_fog_nodes"`
	Replicas      int               `yaml:"replicas"`
	CenterNodes   int               `yaml:"center_nodes"`
	CenterSites   CenterSites       `yaml:"center_sites"`
	PlacementSkew float64           `yaml:"placement_skew"`
	Intervals     int               `yaml:"intervals"`
	Timing        deployment.Timing `yaml:"timing"`
	Arrivals      Arrivals          `yaml:"arrivals"`
	Radio         Radio             `yaml:"radio"`
	Backhaul      Backhaul          `yaml:"backhaul"`
	ClockSkew     time.Duration     `yaml:"clock_skew"`
	NodeClockSkew time.Duration     `yaml:"node_clock_skew"`
	Readings      Readings          `yaml:"readings"`
	// After Prepare, Faults also holds the repetitions and the random faults.
	Faults       []Fault       `yaml:"faults"`
	RandomFaults *RandomFaults `yaml:"random_faults"`
	Expect       Expectation   `yaml:"expect"`

	layout       []Neighborhood
	fileReadings *fileReadings
}

// NeighborhoodGroup stands for Count neighborhoods of equal size.
type NeighborhoodGroup struct {
	Count  int `yaml:"count"`
	Meters int `yaml:"meters"`
	// Subtotals is the number of phases that the meters get in turn, or 0.
	Subtotals int `yaml:"subtotals,omitempty"`
	// HasReactive makes the meters report reactive energy too.
	HasReactive bool `yaml:"reactive,omitempty"`
}

// Arrivals describes when readings become available after a close.
type Arrivals struct {
	Burst             time.Duration `yaml:"burst"`
	StragglerFraction float64       `yaml:"straggler_fraction"`
	StragglerMax      time.Duration `yaml:"straggler_max"`
	DropoutFraction   float64       `yaml:"dropout_fraction"`
}

// Radio is the meter link of every mesh.
type Radio struct {
	radio.Config `yaml:",inline"`
	// CapSetup applies the bandwidth, or the multi-hop mesh, also to the first key setup.
	CapSetup bool `yaml:"cap_setup"`
	// MulticastCost has no effect, because the protocol uses no multicast.
	MulticastCost float64 `yaml:"multicast_cost"`
}

// CenterSites puts center node k into site k modulo Count. RoundTrip applies between two sites.
type CenterSites struct {
	Count     int           `yaml:"count"`
	RoundTrip time.Duration `yaml:"round_trip"`
}

// GetRoundTrip returns the round trip between the center nodes a and b.
func (s CenterSites) GetRoundTrip(a, b int) time.Duration {
	if s.Count == 0 || a%s.Count == b%s.Count {
		return 0
	}
	return s.RoundTrip
}

// Backhaul is the link between any fog node and any other fog or center node.
type Backhaul struct {
	RoundTrip time.Duration `yaml:"round_trip"`
}

// Readings selects uniform readings, a file or, if empty, household profiles.
type Readings struct {
	MinWh *int64 `yaml:"min_wh"`
	MaxWh *int64 `yaml:"max_wh"`
	File  string `yaml:"file"`
}

// Expectation lists outcomes that a run must give in addition to the promises.
type Expectation struct {
	Published *int `yaml:"published"`
	// PublishedLate counts the published totals that were withheld first.
	PublishedLate *int `yaml:"published_late"`
	Withheld      *int `yaml:"withheld"`
	Pending       *int `yaml:"pending"`
	// SupplyOutages counts the withheld totals that read supply_outage at the end of the run.
	SupplyOutages *int `yaml:"supply_outages"`
	MaxWithheld   *int `yaml:"max_withheld"`
	// Reasons counts the withheld totals by reason.
	Reasons                 map[string]int `yaml:"reasons"`
	MinIncludedFraction     float64        `yaml:"min_included_fraction"`
	MinLiveIncludedFraction float64        `yaml:"min_live_included_fraction"`
	// OnTimeFraction is a minimum, and requires at least one eligible total.
	OnTimeFraction float64 `yaml:"on_time_fraction"`
	// MaxAdded, unless 0, bounds the added latency of every eligible total.
	MaxAdded         time.Duration `yaml:"max_added"`
	MaxLeaderChanges *int          `yaml:"max_leader_changes"`
}

const (
	defaultBurst        = 30 * time.Second
	defaultStragglerMax = 90 * time.Second
)

// NewDefault returns a scenario that has the default of every optional key.
func NewDefault() *Scenario {
	return &Scenario{
		Replicas:    3,
		CenterNodes: 3,
		Timing:      deployment.DefaultTiming(),
		Arrivals:    Arrivals{Burst: defaultBurst, StragglerMax: defaultStragglerMax},
	}
}

// Load reads and prepares the scenario file at path.
func Load(path string) (*Scenario, error) {
	s := NewDefault()
	if err := yamlfile.Read(path, s); err != nil {
		return nil, err
	}
	if s.Readings.File != "" && !filepath.IsAbs(s.Readings.File) {
		s.Readings.File = filepath.Join(filepath.Dir(path), s.Readings.File)
	}
	if err := s.Prepare(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Prepare validates the scenario, loads its readings file, places the
// neighborhoods and expands the faults. Call it once, before any other method.
func (s *Scenario) Prepare() (err error) {
	if s.Readings.File != "" {
		if s.fileReadings, err = loadFileReadings(s.Readings.File); err != nil {
			return fmt.Errorf("readings.file: %w", err)
		}
		if s.Intervals == 0 {
			s.Intervals = len(s.fileReadings.times)
		}
	}
	if err := s.validate(); err != nil {
		return err
	}
	s.placeNeighborhoods()
	if err := errors.Join(s.validateCollectorSizes(), s.validateReadingsFile()); err != nil {
		return err
	}
	if err := s.validateFaults(); err != nil {
		return err
	}
	s.expandFaults()
	return nil
}

// CountFogProcesses returns the number of fog nodes, spares included.
func (s *Scenario) CountFogProcesses() int { return s.FogNodes + s.SpareFogNodes }
