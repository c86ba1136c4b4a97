package admin

// ResolveNames returns the ID of the neighborhood that has or had each of names. It keeps any other name.
func (t Topology) ResolveNames(names []string) (ids []string) {
	for _, name := range names {
		if status, err := t.FindNeighborhood(name); err == nil {
			name = status.Neighborhood.Id
		}
		ids = append(ids, name)
	}
	return ids
}
