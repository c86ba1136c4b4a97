package authority

// Reactive energy needs no rule of its own: it applies to every meter of an epoch, and has the total's included set.

func (c *change) hadReactive() bool { return c.findLastOpenRoster().HasReactive }

func (c *change) startsReactive() bool {
	return !c.hadReactive() && c.proposed.ApplyReactive(c.previous)
}

func (c *change) endsReactive() bool { return c.hadReactive() && !c.proposed.ApplyReactive(c.previous) }
