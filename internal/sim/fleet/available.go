package fleet

// CountAvailableReadings counts, by neighborhood ID and interval, the readings without a final
// answer that have been available, or whose meters are not dark. Call it before Close.
func (f *Fleet) CountAvailableReadings() map[string]map[uint32]int {
	counts := map[string]map[uint32]int{}
	for _, n := range f.neighborhoods {
		counts[n.ID] = map[uint32]int{}
	}
	f.visitShards(func(s *shard) {
		for _, m := range s.meters {
			for _, reading := range m.readings {
				if reading.availableMs != 0 || !m.isDark() {
					counts[m.neighborhood.ID][reading.interval]++
				}
			}
		}
	})
	return counts
}
