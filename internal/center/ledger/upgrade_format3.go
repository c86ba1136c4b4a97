package ledger

// The commands of format 3 whose effect differs from today's: see upgrade.go. They also carry no
// timing, and their counts store no time.

// advanceFormat3Minority applies a count of a minority of the meters, each of which advanced PassedBefore by 2.
func (g *Group) advanceFormat3Minority(interval uint32) {
	g.PassedBefore = max(g.PassedBefore, min(interval+1, max(g.PassedBefore, g.State.SettledBefore)+2))
}
