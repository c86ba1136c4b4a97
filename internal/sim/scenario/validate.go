package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/sim/radio"
)

// Limits of a scenario.
const (
	maxNeighborhoods     = 100_000
	maxNeighborhoodSize  = 8000
	maxMeters            = 25_000_000
	maxFogNodes          = 10_000
	maxCenterNodes       = 9
	maxIntervals         = 100_000
	maxBandwidthKbps     = 4_000_000
	maxFrameOverhead     = 1000
	maxMulticastCost     = 1000
	maxPHYKbps           = 10_000
	maxCollectors        = 256
	maxCollectorSize     = 10_000
	maxSpeedup           = 100
	maxRepeat            = 10_000
	maxDuration          = 24 * time.Hour
	maxFaultDuration     = 365 * maxDuration
	minRandomFaultPeriod = 100 * time.Millisecond
)

func checkRange[T cmp.Ordered](key string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", key, value, minimum, maximum)
}

func checkChoice[T comparable](key string, value T, choices ...T) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("%s is %q, expected one of %v", key, fmt.Sprint(value), choices)
}

func checkIndexes(key string, indexes []int, count int) error {
	for position, index := range indexes {
		if err := checkRange(fmt.Sprintf("%s[%d]", key, position), index, 0, count-1); err != nil {
			return err
		}
	}
	return nil
}

func checkCondition(holds bool, message string) error {
	if holds {
		return nil
	}
	return errors.New(message)
}

func checkScheme(name string) error {
	if name == "" {
		return nil
	}
	_, err := scheme.ParseID(name)
	return err
}

func (s *Scenario) validate() error {
	problems := []error{
		checkScheme(s.Scheme),
		s.validateNeighborhoods(),
		checkChoice("replicas", s.Replicas, 3, 5),
		checkRange("fog_nodes", s.FogNodes, s.Replicas, maxFogNodes),
		checkRange("spare_fog_nodes", s.SpareFogNodes, 0, maxFogNodes),
		checkRange("center_nodes", s.CenterNodes, 1, maxCenterNodes),
		s.CenterSites.validate(s.CenterNodes),
		checkRange("placement_skew", s.PlacementSkew, 0, 100),
		checkRange("intervals", s.Intervals, 1, maxIntervals),
		cmp.Or(s.Timing.Validate(),
			checkRange("timing.interval", s.Timing.Interval, time.Second, maxDuration),
			checkRange("timing.deadline", s.Timing.Deadline, s.Timing.Cutoff, maxDuration)),
		checkRange("arrivals.burst", s.Arrivals.Burst, 0, maxDuration),
		checkRange("arrivals.straggler_fraction", s.Arrivals.StragglerFraction, 0, 1),
		checkRange("arrivals.dropout_fraction", s.Arrivals.DropoutFraction, 0, 1),
		s.Radio.validate(),
		checkRange("backhaul.round_trip", s.Backhaul.RoundTrip, 0, time.Minute),
		checkRange("clock_skew", s.ClockSkew, 0, maxDuration),
		checkRange("node_clock_skew", s.NodeClockSkew, 0, maxDuration),
		s.Readings.validate(),
	}
	if s.Arrivals.StragglerFraction > 0 {
		problems = append(problems,
			checkRange("arrivals.straggler_max", s.Arrivals.StragglerMax, s.Arrivals.Burst, maxDuration))
	}
	if random := s.RandomFaults; random != nil {
		problems = append(problems,
			checkRange("random_faults.mean_gap", random.MeanGap, max(minRandomFaultPeriod, s.Timing.Interval/100),
				maxDuration),
			checkRange("random_faults.max_duration", random.MaxDuration, minRandomFaultPeriod, maxDuration))
		for _, action := range random.Actions {
			problems = append(problems, checkChoice("random_faults.actions", action, randomActions...))
		}
	}
	return errors.Join(problems...)
}

func (r *Radio) validate() error {
	return errors.Join(
		checkRange("radio.loss", r.Loss, 0, 0.9),
		checkRange("radio.duplicate", r.Duplicate, 0, 1),
		checkRange("radio.delay", r.Delay, 0, maxDuration),
		checkRange("radio.jitter", r.Jitter, 0, maxDuration),
		checkRange("radio.bandwidth_kbps", cmp.Or(r.BandwidthKbps, 1), 1, maxBandwidthKbps),
		checkCondition(!r.CapSetup || r.HasSharedMedium(),
			"radio.cap_setup requires radio.bandwidth_kbps or radio.multihop"),
		checkRange("radio.queue", r.Queue, 0, maxDuration),
		checkCondition(r.Queue == 0 || r.HasSharedMedium(), "radio.queue requires radio.bandwidth_kbps"),
		validateMultihop(r.Multihop),
		checkRange("radio.frame_overhead_bytes", r.FrameOverheadBytes, 0, maxFrameOverhead),
		checkRange("radio.multicast_cost", cmp.Or(r.MulticastCost, 1), 1, maxMulticastCost),
		checkRange("radio.nat_timeout", r.NATTimeout, 0, maxDuration))
}

func validateMultihop(m *radio.Multihop) error {
	if m == nil {
		return nil
	}
	return errors.Join(
		checkRange("radio.multihop.phy_kbps", m.PHYKbps, 1, maxPHYKbps),
		checkRange("radio.multihop.collectors", cmp.Or(m.Collectors, 1), 1, maxCollectors),
		checkRange("radio.multihop.non_relay_fraction", m.NonRelayFraction, 0, 1),
		checkCondition(m.Relays || m.NonRelayFraction == 0, "radio.multihop.non_relay_fraction requires relays"),
		checkChoice("radio.multihop.repair", cmp.Or(m.Repair, radio.RepairMeasured),
			radio.RepairMeasured, radio.RepairFixed),
		checkChoice("radio.multihop.neighbors", cmp.Or(m.Neighbors, radio.NeighborsMulticast),
			radio.NeighborsMulticast, radio.NeighborsNone),
		checkRange("radio.multihop.speedup", cmp.Or(m.Speedup, 1), 1, maxSpeedup))
}

// validateCollectorSizes bounds the time to build a tree, which is quadratic.
func (s *Scenario) validateCollectorSizes() error {
	meterCounts := make([]int, s.FogNodes)
	for _, n := range s.layout {
		meterCounts[n.Fog[0]] += n.MeterCount
	}
	largest := slices.Max(s.Radio.DivideMeters(slices.Max(meterCounts)))
	if s.Radio.Multihop != nil && largest > maxCollectorSize {
		return fmt.Errorf("a collector has %d meters, expected at most %d: raise radio.multihop.collectors",
			largest, maxCollectorSize)
	}
	return nil
}

// CheckScheme returns an error if the neighborhoods of g cannot begin with the scheme that schemeName selects.
func (g NeighborhoodGroup) CheckScheme(schemeName string) error {
	if id, _ := scheme.ParseID(schemeName); g.HasReactive && id == scheme.Paillier {
		return fmt.Errorf("the scheme is %s, expected %s for a neighborhood with reactive: true", id, scheme.ElGamal)
	}
	return nil
}

func checkSubtotals(group NeighborhoodGroup) error {
	if group.Subtotals == 0 {
		return nil
	}
	return cmp.Or(checkRange("subtotals", group.Subtotals, 2, partition.MaxLabelCount),
		checkRange("meters", group.Meters, group.Subtotals*partition.CountRequiredMembers(0), maxNeighborhoodSize))
}

func (s *Scenario) validateNeighborhoods() error {
	var neighborhoodCount, meterCount int64
	for index, group := range s.Neighborhoods {
		if err := cmp.Or(
			checkRange("count", group.Count, 1, maxNeighborhoods),
			checkRange("meters", group.Meters, 1, maxNeighborhoodSize),
			checkSubtotals(group), group.CheckScheme(s.Scheme),
		); err != nil {
			return fmt.Errorf("neighborhoods[%d].%w", index, err)
		}
		neighborhoodCount += int64(group.Count)
		meterCount += int64(group.Count * group.Meters)
	}
	return cmp.Or(
		checkRange("the number of neighborhoods", neighborhoodCount, 1, maxNeighborhoods),
		checkRange("the number of meters in neighborhoods", meterCount, 1, maxMeters))
}

func (r Readings) validate() error {
	switch {
	case r.MinWh == nil && r.MaxWh == nil:
		return nil
	case r.File != "":
		return errors.New("readings.file excludes readings.min_wh and readings.max_wh")
	case r.MinWh == nil || r.MaxWh == nil:
		return errors.New("readings.min_wh and readings.max_wh must be given together")
	}
	return cmp.Or(
		checkRange("readings.min_wh", *r.MinWh, -scheme.MaxReadingWh, scheme.MaxReadingWh),
		checkRange("readings.max_wh", *r.MaxWh, *r.MinWh, scheme.MaxReadingWh))
}

const (
	commonKeys   = "action interval at repeat every "
	temporalKeys = "for during_setup "
	meterKeys    = "neighborhoods substations fraction count contiguous "
	nodeKeys     = temporalKeys + "fog center "
)

// actionKeys lists the keys that each action accepts besides commonKeys.
var actionKeys = map[Action]string{
	MetersDark:       temporalKeys + meterKeys + "after_ack",
	MetersReboot:     temporalKeys + meterKeys + "after_ack",
	MetersLoseSupply: "for " + meterKeys,
	MetersRepeat:     temporalKeys + meterKeys + "copies",
	WrongHolders:     temporalKeys + meterKeys,
	CorruptReports:   temporalKeys + meterKeys,
	RadioDegraded:    temporalKeys + "fraction",
	Kill:             nodeKeys + "disk disk_age",
	Pause:            nodeKeys,
	Partition:        nodeKeys + "from one_way peers",
	DiskFull:         nodeKeys,
	DiskSlow:         nodeKeys + "delay",
	ClockStep:        nodeKeys + "offset",
	Flood:            temporalKeys + "fog rate",
	SwapMeters:       meterKeys,
	RotateEpoch:      "neighborhoods substations scheme",
	ReplaceFog:       "fog with",
}

func (s *Scenario) validateFaults() error {
	var problems []error
	for index := range s.Faults {
		if err := s.validateFault(&s.Faults[index]); err != nil {
			problems = append(problems, fmt.Errorf("faults[%d].%w", index, err))
		}
	}
	return errors.Join(problems...)
}

func (s *Scenario) validateFault(fault *Fault) error {
	if err := checkChoice("action", fault.Action, slices.Sorted(maps.Keys(actionKeys))...); err != nil {
		return err
	}
	acceptedKeys := strings.Fields(commonKeys + actionKeys[fault.Action])
	value := reflect.ValueOf(*fault)
	for _, field := range reflect.VisibleFields(value.Type()) {
		key := field.Tag.Get("yaml")
		if !field.Anonymous && !value.FieldByIndex(field.Index).IsZero() && !slices.Contains(acceptedKeys, key) {
			return fmt.Errorf("%s does not apply to action %s", key, fault.Action)
		}
	}
	problems := []error{
		checkRange("interval", fault.Interval, 0, s.Intervals-1),
		checkRange("at", fault.At, -maxFaultDuration, maxFaultDuration),
		checkRange("repeat", fault.Repeat, 0, maxRepeat),
		checkRange("every", fault.Every, 0, maxDuration),
		checkCondition(fault.Repeat <= 1 || fault.Every > 0, "every is required with repeat"),
		checkCondition(!fault.DuringSetup || fault.For != nil, "for is required with during_setup"),
		checkCondition(!fault.DuringSetup || fault.Interval == 0, "interval does not apply with during_setup"),
		checkIndexes("neighborhoods", fault.Neighborhoods, len(s.layout)),
		checkRange("substations", fault.Substations, 0, s.FogNodes),
		checkCondition(fault.Substations == 0 || fault.Neighborhoods == nil, "substations excludes neighborhoods"),
		s.validateNodeSet("", fault.NodeSet),
	}
	if fault.For != nil {
		problems = append(problems, checkRange("for", *fault.For, 0, maxFaultDuration))
	}
	if slices.Contains(acceptedKeys, "fog") {
		problems = append(problems, checkCondition(len(fault.Fog)+len(fault.Center) > 0, "fog and center name no node"))
	}
	if slices.Contains(acceptedKeys, "count") {
		problems = append(problems, fault.validateMeterCount())
	}
	return cmp.Or(append(problems, s.validateActionParameters(fault))...)
}

func (f *Fault) validateMeterCount() error {
	switch {
	case (f.Fraction == nil) == (f.Count == nil):
		return errors.New("fraction or count is required, and not both")
	case f.Count != nil:
		return checkRange("count", *f.Count, 0, maxNeighborhoodSize)
	}
	return checkRange("fraction", *f.Fraction, 0, 1)
}

func (s *Scenario) validateNodeSet(keyPrefix string, set NodeSet) error {
	centers := make([]int, len(set.Center))
	for position, target := range set.Center {
		centers[position] = max(int(target), 0)
	}
	return cmp.Or(
		checkIndexes(keyPrefix+"fog", set.Fog, s.CountFogProcesses()),
		checkIndexes(keyPrefix+"center", centers, s.CenterNodes))
}

func (s CenterSites) validate(nodeCount int) error {
	if s == (CenterSites{}) {
		return nil
	}
	return cmp.Or(checkRange("center_sites.count", s.Count, 1, nodeCount),
		checkRange("center_sites.round_trip", s.RoundTrip, 0, time.Second))
}

func (s *Scenario) validateActionParameters(fault *Fault) error {
	switch fault.Action {
	case Kill:
		return cmp.Or(
			checkChoice("disk", cmp.Or(fault.Disk, DiskKeep), DiskKeep, DiskEmpty, DiskOld, DiskCorrupt),
			checkRange("disk_age", fault.DiskAge, 0, maxFaultDuration),
			checkCondition((fault.Disk == DiskOld) == (fault.DiskAge > 0),
				"disk_age is required with disk: old, and only then"))
	case Partition:
		for _, tier := range fault.From {
			if err := checkChoice("from", tier, TierFog, TierCenter, TierMeters); err != nil {
				return err
			}
		}
		if fault.Peers != nil {
			return cmp.Or(checkCondition(len(fault.From) == 0, "peers excludes from"),
				s.validateNodeSet("peers.", *fault.Peers))
		}
	case RadioDegraded:
		if fault.Fraction == nil || !s.Radio.HasSharedMedium() {
			return errors.New("fraction and either radio.multihop or radio.bandwidth_kbps are required")
		}
		return checkRange("fraction", *fault.Fraction, 0, 0.999)
	case DiskSlow:
		return checkRange("delay", fault.Delay, time.Millisecond, time.Minute)
	case ClockStep:
		return checkCondition(fault.Offset != 0, "offset is required")
	case Flood:
		return checkRange("rate", fault.Rate, 1, 1_000_000)
	case MetersRepeat:
		return checkRange("copies", fault.Copies, 2, 100)
	case RotateEpoch:
		return checkScheme(fault.Scheme)
	case ReplaceFog:
		return cmp.Or(
			checkCondition(len(fault.With) == len(fault.Fog), "with must name one node for each node in fog"),
			checkIndexes("with", fault.With, s.CountFogProcesses()))
	}
	return nil
}
