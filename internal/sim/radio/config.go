package radio

import (
	"cmp"
	"time"
)

// Config describes the meter link of a mesh, with the keys of a scenario's radio section.
// The zero value has no limit, loss or delay.
type Config struct {
	// Loss and Duplicate are probabilities for each datagram, in each direction.
	Loss      float64       `yaml:"loss"`
	Duplicate float64       `yaml:"duplicate"`
	Delay     time.Duration `yaml:"delay"`
	// Jitter is the upper bound of a uniform addition to Delay.
	Jitter time.Duration `yaml:"jitter"`
	// BandwidthKbps is the rate of a single channel for both directions; 0 is unlimited.
	BandwidthKbps float64 `yaml:"bandwidth_kbps"`
	// FrameOverheadBytes is added to each UDP payload when its airtime is charged.
	FrameOverheadBytes int `yaml:"frame_overhead_bytes"`
	// Queue is how long a datagram may wait for the channel. 0 selects DefaultQueue.
	Queue time.Duration `yaml:"queue"`
	// NATTimeout, unless 0, is how long an address can reach a meter that has sent to it.
	NATTimeout time.Duration `yaml:"nat_timeout"`
	// Multihop, unless nil, replaces all of the above but NATTimeout.
	Multihop *Multihop `yaml:"multihop"`
}

// The values of Multihop.Repair.
const (
	RepairMeasured = "measured"
	RepairFixed    = "fixed"
)

// The values of Multihop.Neighbors.
const (
	NeighborsMulticast = "multicast"
	NeighborsNone      = "none"
)

// Multihop configures the model of package multihop.
type Multihop struct {
	PHYKbps int `yaml:"phy_kbps"`
	// Collectors is the number of independent border routers. 0 selects 1.
	Collectors int `yaml:"collectors"`
	// Relays lets meters learn their parent, and exchange link-local datagrams.
	Relays bool `yaml:"relays"`
	// NonRelayFraction of the meters cannot do that, despite Relays.
	NonRelayFraction float64 `yaml:"non_relay_fraction"`
	// Neighbors is how a relay finds other neighbors than its parent. It is NeighborsMulticast if it is empty.
	Neighbors   string `yaml:"neighbors"`
	Interleaved bool   `yaml:"interleaved"`
	// Repair is RepairMeasured if it is empty.
	Repair string `yaml:"repair"`
	// Speedup divides every time of the model, for a run with shortened intervals. 0 selects 1.
	Speedup int `yaml:"speedup"`
	// Radius, unless 0, replaces the size of the area, in ranges of a link. By default a
	// collector with under 150 meters has only one hop.
	Radius float64 `yaml:"-"`
}

// HasSharedMedium reports whether the meters of a link compete for airtime.
func (c *Config) HasSharedMedium() bool { return c.BandwidthKbps > 0 || c.Multihop != nil }

// DivideMeters returns the number of meters on each link of a mesh. They take the
// mesh's meters in order, and none is empty.
func (c *Config) DivideMeters(meterCount int) (counts []int) {
	linkCount := 1
	if c.Multihop != nil {
		linkCount = min(cmp.Or(c.Multihop.Collectors, 1), meterCount)
	}
	for link := range linkCount {
		counts = append(counts, (link+1)*meterCount/linkCount-link*meterCount/linkCount)
	}
	return counts
}
