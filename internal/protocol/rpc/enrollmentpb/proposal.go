package enrollmentpb

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
)

const (
	// MaxNotice bounds the time from the signing of a change to its start.
	MaxNotice = 48 * time.Hour
	// MaxLead bounds that time for a renewal, and for the first rosters of a deployment.
	MaxLead = 90 * 24 * time.Hour
)

// ErrNotApplied means that the center lacked the last signed roster when a proposal was planned.
var ErrNotApplied = errors.New("the center lacked the last signed roster when this was planned; apply that file and " +
	"plan again or, if it is lost or too late, run fogsum roster supersede")

// ErrOneSidedMove means that a proposal supersedes only one side of a signed move.
var ErrOneSidedMove = errors.New("missed or scheduled; name both neighborhoods")

// ParseOperation returns the joins and removals of proposed.
func (proposed *ProposedRoster) ParseOperation() (roster.Operation, error) {
	operation := roster.Operation{Leave: proposed.GetLeavingIds()}
	for _, meter := range proposed.GetJoining() {
		if err := roster.ValidateID(meter.Id); err != nil {
			return operation, fmt.Errorf("meter %w", err)
		}
		if len(meter.Key) != keys.Size {
			return operation, fmt.Errorf("the key of meter %q has %d bytes, expected %d",
				meter.Id, len(meter.Key), keys.Size)
		}
		operation.Join = append(operation.Join, roster.Member{ID: meter.Id, Key: keys.Public(meter.Key)})
	}
	return operation, nil
}

// SetOperation is the inverse of ParseOperation.
func (proposed *ProposedRoster) SetOperation(operation roster.Operation) {
	proposed.Joining, proposed.LeavingIds = nil, operation.Leave
	for _, member := range operation.Join {
		proposed.Joining = append(proposed.Joining, &ProposedMeter{Id: member.ID, Key: member.Key[:]})
	}
}

// ApplySettings returns the scheme and the limits of previous, or the defaults if that is nil, with those that
// proposed sets.
func (proposed *ProposedRoster) ApplySettings(previous *roster.Roster) (scheme.ID, roster.Limits) {
	id, limits := scheme.Default, roster.DefaultLimits()
	if previous != nil {
		id, limits = previous.Scheme, previous.Limits
	}
	if proposed.Scheme != nil {
		id = scheme.ID(min(*proposed.Scheme, math.MaxUint8))
	}
	if proposed.MinIncluded != nil {
		limits.MinIncluded = int(*proposed.MinIncluded)
	}
	if proposed.MaxMissingPermille != nil {
		limits.MaxMissingPermille = int(*proposed.MaxMissingPermille)
	}
	return id, limits
}

// AsksForReactive returns whether previous, which may be nil, has reactive energy, unless proposed sets that.
func (proposed *ProposedRoster) AsksForReactive(previous *roster.Roster) bool {
	if proposed.Reactive != nil {
		return *proposed.Reactive
	}
	return previous != nil && previous.HasReactive
}

// ApplyReactive reports whether a new epoch after previous has reactive energy, which only scheme.ElGamal supports.
func (proposed *ProposedRoster) ApplyReactive(previous *roster.Roster) bool {
	id, _ := proposed.ApplySettings(previous)
	return id == scheme.ElGamal && proposed.AsksForReactive(previous)
}

// NeighborhoodErrors is the error for a proposal that only some of its neighborhoods make invalid. It maps their IDs
// to the causes, and is not empty.
type NeighborhoodErrors map[string]error

func (e NeighborhoodErrors) Error() string {
	id := slices.Min(slices.Collect(maps.Keys(e)))
	text := fmt.Sprintf("neighborhood %.128q: %v", id, e[id])
	if len(e) > 1 {
		text += fmt.Sprintf(" (other neighborhoods with an error: %d)", len(e)-1)
	}
	return text
}

func (e NeighborhoodErrors) Unwrap() []error { return slices.Collect(maps.Values(e)) }
