package scenario

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// Neighborhood is one placed neighborhood.
type Neighborhood struct {
	Number int
	ID     string
	// FirstMeter is the fleet-wide index of the neighborhood's first meter.
	FirstMeter int
	MeterCount int
	// LabelCount is the number of its subtotals.
	LabelCount int
	// HasReactive holds until a rotation to another scheme than elgamal.
	HasReactive bool
	// Fog lists the replicas, the primary first.
	Fog []int
}

// GetLabel returns the phase of the initial meter at index in a neighborhood with labelCount subtotals, or "".
func GetLabel(index, labelCount int) string {
	if labelCount == 0 {
		return ""
	}
	return []string{"A", "B", "C"}[index%labelCount]
}

// AssignLabels returns the labels of the initial members of a neighborhood with labelCount subtotals.
func AssignLabels(members []roster.Member, labelCount int) roster.Labels {
	if labelCount == 0 {
		return roster.Labels{}
	}
	labels := roster.Labels{Kind: partition.Phase, ByID: map[string]string{}}
	for index, member := range members {
		labels.ByID[member.ID] = GetLabel(index, labelCount)
	}
	return labels
}

// InheritLabels returns the labels of r, and gives each meter that amendment adds the label of one that it removes.
// A meter beyond those gets that of slot 0.
func InheritLabels(r *roster.Roster, amendment roster.Amendment) roster.Labels {
	labels := r.GetLabels()
	for index := 0; index < len(amendment.Add) && r.LabelCount > 0; index++ {
		label := r.GetLabel(0)
		if index < len(amendment.Remove) {
			label = labels.ByID[amendment.Remove[index]]
		}
		labels.ByID[amendment.Add[index].ID] = label
	}
	return labels
}

// GetMeshNumber returns the number, from 1, of the mesh that all neighborhoods with this primary share.
func (n *Neighborhood) GetMeshNumber() int { return n.Fog[0] + 1 }

// ListNeighborhoods returns the neighborhoods by number. Do not modify them.
func (s *Scenario) ListNeighborhoods() []Neighborhood { return s.layout }

// CountMeters returns the size of the fleet.
func (s *Scenario) CountMeters() int {
	last := s.layout[len(s.layout)-1]
	return last.FirstMeter + last.MeterCount
}

// GetMeterID returns the ID of the meter at index within neighborhood.
func (s *Scenario) GetMeterID(neighborhood *Neighborhood, index int) string {
	if s.fileReadings != nil {
		return s.fileReadings.meterIDs[neighborhood.FirstMeter+index]
	}
	return fmt.Sprintf("%s-m%d", neighborhood.ID, index)
}

func (s *Scenario) placeNeighborhoods() {
	cumulativeWeights := make([]float64, s.FogNodes)
	totalWeight := 0.0
	for node := range cumulativeWeights {
		totalWeight += math.Pow(float64(node+1), -s.PlacementSkew)
		cumulativeWeights[node] = totalWeight
	}
	firstMeter := 0
	for _, group := range s.Neighborhoods {
		for range group.Count {
			number := len(s.layout)
			primary := number
			if s.PlacementSkew > 0 {
				primary, _ = slices.BinarySearch(cumulativeWeights,
					totalWeight*s.drawUniform(purposePlacement, number, 0))
			}
			replicas := make([]int, s.Replicas)
			for index := range replicas {
				replicas[index] = (primary + index) % s.FogNodes
			}
			s.layout = append(s.layout, Neighborhood{
				Number: number, ID: "n" + strconv.Itoa(number),
				FirstMeter: firstMeter, MeterCount: group.Meters, LabelCount: group.Subtotals, Fog: replicas,
				HasReactive: group.HasReactive,
			})
			firstMeter += group.Meters
		}
	}
}
