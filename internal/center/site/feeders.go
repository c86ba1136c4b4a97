package site

// Invariant: a name belongs to one feeder for good, so a rating applies to the totals under each of its names.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// MaxRatingWatts is 1 GW, which exceeds any feeder's rating.
const MaxRatingWatts = 1e9

// Feeders maps each present or former name to its feeder. Neither it nor a feeder is ever modified.
type Feeders map[string]*rpc.Feeder

// IndexFeeders is the inverse of Feeders.List.
func IndexFeeders(list []*rpc.Feeder) Feeders {
	feeders := Feeders{}
	for _, feeder := range list {
		feeders.put(feeder)
	}
	return feeders
}

func (f Feeders) put(feeder *rpc.Feeder) {
	for _, name := range feeder.Names {
		f[name] = feeder
	}
}

// List returns each feeder once, in order of its current name.
func (f Feeders) List() (list []*rpc.Feeder) {
	for _, name := range slices.Sorted(maps.Keys(f)) {
		if f.GetCurrentName(name) == name {
			list = append(list, f[name])
		}
	}
	return list
}

// GetCurrentName returns name, unless that feeder has been renamed.
func (f Feeders) GetCurrentName(name string) string {
	if feeder := f[name]; feeder != nil {
		return feeder.Names[len(feeder.Names)-1]
	}
	return name
}

// FindRating returns the rating in watts that a feeder has in interval, or 0.
func (f Feeders) FindRating(name string, interval uint32) uint64 {
	ratings := f[name].GetRatings()
	if count := sort.Search(len(ratings), func(i int) bool { return ratings[i].FirstInterval > interval }); count > 0 {
		return ratings[count-1].Watts
	}
	return 0
}

// ApplyChanges returns a copy of f with changes, but dates no name. A repetition of them has no effect.
func (f Feeders) ApplyChanges(changes []*rpc.FeederChange) (Feeders, error) {
	changed := Feeders{}
	maps.Copy(changed, f)
	for _, change := range changes {
		if err := changed.validateChange(change); err != nil {
			return nil, fmt.Errorf("feeder %q: %w", change.Name, err)
		}
		previous := cmp.Or(changed[change.Name], &rpc.Feeder{Names: []string{change.Name}})
		next := &rpc.Feeder{
			Names: previous.Names, DatedNames: previous.DatedNames,
			Ratings: replaceRatings(previous.Ratings, change.Ratings),
		}
		if change.NewName != "" {
			isNewName := func(name string) bool { return name == change.NewName }
			next.Names = append(slices.DeleteFunc(slices.Clone(next.Names), isNewName), change.NewName)
		}
		changed.put(next)
	}
	return changed, nil
}

func (f Feeders) validateChange(change *rpc.FeederChange) error {
	newName := cmp.Or(change.NewName, change.Name)
	if err := cmp.Or(roster.ValidateID(change.Name), roster.ValidateID(newName)); err != nil {
		return err
	} else if owner := f[change.NewName]; owner != nil && owner != f[change.Name] {
		return fmt.Errorf("another feeder has or had the name %q", change.NewName)
	}
	for index, rating := range change.Ratings {
		if rating.Watts > MaxRatingWatts {
			return fmt.Errorf("ratings[%d] is %d W, expected at most 1 GW", index, rating.Watts)
		} else if index > 0 && rating.FirstInterval <= change.Ratings[index-1].FirstInterval {
			return fmt.Errorf("ratings[%d] begins with interval %d, expected a later one than the previous rating",
				index, rating.FirstInterval)
		}
	}
	return nil
}

// replaceRatings returns those of stored that precede added, and then those of added that change the rating.
func replaceRatings(stored, added []*rpc.FeederRating) (ratings []*rpc.FeederRating) {
	var watts uint64
	for index, rating := range slices.Concat(stored, added) {
		isReplaced := index < len(stored) && len(added) > 0 && rating.FirstInterval >= added[0].FirstInterval
		if !isReplaced && rating.Watts != watts {
			ratings, watts = append(ratings, rating), rating.Watts
		}
	}
	return ratings
}

// ComputeKilowatts returns the mean power of energyWh over duration.
func ComputeKilowatts(energyWh int64, duration time.Duration) float64 {
	return float64(energyWh) * 3600 / (1000 * duration.Seconds())
}

// ComputeLoading returns the magnitude of loadKW as a fraction of ratingWatts. Above 1, a feeder is overloaded.
func ComputeLoading(loadKW float64, ratingWatts uint64) float64 {
	return max(loadKW, -loadKW) / (float64(ratingWatts) / 1000)
}
