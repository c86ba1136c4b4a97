package authority

// A meter has one unused epoch key, which the first roster that lists it spends. The key's origin is the first interval
// of that epoch. Meters accept it in further epochs, which must end within roster.MaxEpochLength of the origin. The
// authority counts every signed roster as installed, so it keeps that bound whichever rosters the center holds.
//
// A new epoch supersedes the earlier ones of its own neighborhood only. A meter that moves still holds those of its
// source, so they must end within the key's lifetime too, even if the new epoch makes its origin earlier.

import (
	"cmp"
	"crypto/rand"
	"math"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

const (
	// unspent is the origin of a key that no signed roster can have spent.
	unspent = math.MaxUint32
	// maxSpentKeyAge leaves 15 days to an epoch that supersedes with spent keys.
	maxSpentKeyAge = 30 * day
)

// offeredKey is the epoch key that a proposal has for a member. key is zero if it has none.
type offeredKey struct {
	key    keys.Public
	origin uint32
	// foreignExpiry bounds the expiry of the epochs of other neighborhoods that list key. It is 0 if there are none.
	foreignExpiry uint32
}

// indexUploadedKeys returns the signed keys by long-term key. The center has those of a moved meter in its source.
func (c *change) indexUploadedKeys() map[string][]byte {
	uploaded := make(map[string][]byte, len(c.proposed.UploadedKeys))
	for _, lister := range slices.Concat(c.linked, []*change{c}) {
		for _, entry := range lister.proposed.UploadedKeys {
			uploaded[string(entry.MeterKey)] = entry.SignedKey
		}
	}
	return uploaded
}

// listOfferedKeys returns the key of each of members. One that is malformed or forged counts as none, so that one
// faulty meter cannot block its neighborhood's rotation.
func (c *change) listOfferedKeys(members []roster.Member) []offeredKey {
	uploaded, offered := c.indexUploadedKeys(), make([]offeredKey, len(members))
	last := c.findLastOpenRoster()
	listed := roster.IndexByID(last.Members)
	for index, member := range members {
		offered[index] = c.findOfferedKey(member, uploaded[string(member.Key[:])])
		// A key that was signed for a forged epoch looks unspent after a reset has listed it.
		if key := &offered[index]; c.isSuperseding && key.key == listed[member.ID].EpochKey {
			key.origin = min(key.origin, c.getKeyOrigin(last))
		}
	}
	return offered
}

func (c *change) findOfferedKey(member roster.Member, uploaded []byte) (offered offeredKey) {
	r, meter := c.review, c.getIdentity(member)
	current := meter.Current
	if len(uploaded) == 0 {
		return c.findFirstKey(meter)
	}
	signed, err := identity.ParseEpochKey(uploaded)
	if err != nil || current == nil || !r.isPreview && signed.Verify(r.deployment, member.Key) != nil {
		return offeredKey{}
	}
	offered = offeredKey{key: signed.Key, origin: unspent}
	for epoch, start := range r.getNeighborhood(signed.Neighborhood).history.GetEpochStarts() {
		if epoch >= uint32(signed.Epoch) {
			offered.origin = min(offered.origin, start)
		}
	}
	offered.foreignExpiry = c.findForeignExpiry(signed.Neighborhood, offered.origin)
	switch {
	case signed.Neighborhood == current.Neighborhood:
		return offered
	case c.followsMissedFile() && meter.Former != nil && signed.Neighborhood == meter.Former.Neighborhood:
		offered.origin = min(offered.origin, current.KeyOriginInterval) // The move has listed it.
		return offered
	case c.followsMissedFile():
		return offeredKey{key: signed.Key} // The registry lacks the move that has listed it, and so its origin.
	}
	return offeredKey{}
}

// findFirstKey returns the key in the enrollment record of a meter that is new, or whose first join the center lacks.
func (c *change) findFirstKey(meter *enrollmentpb.MeterIdentity) offeredKey {
	current := meter.Current
	if current == nil {
		return offeredKey{key: c.review.findFirstEpochKey(meter), origin: unspent}
	}
	host := c.review.changeByNumber[current.Neighborhood]
	if meter.Former != nil || host == nil || !host.isSuperseding || current.JoinVersion <= host.proposed.BaseVersion {
		return offeredKey{}
	}
	// A meter that returns after a retirement has spent that key long ago, and its join does not list it.
	key, joined := c.review.findFirstEpochKey(meter), host.schedule.FindRoster(current.FromInterval)
	if joined == nil || !slices.ContainsFunc(joined.Members, func(m roster.Member) bool { return m.EpochKey == key }) {
		return offeredKey{}
	}
	return offeredKey{key, current.KeyOriginInterval,
		c.findForeignExpiry(current.Neighborhood, current.KeyOriginInterval)}
}

// findForeignExpiry returns offeredKey.foreignExpiry for a key with origin that the neighborhood number has listed.
func (c *change) findForeignExpiry(number, origin uint32) uint32 {
	if number == c.proposed.Neighborhood || origin == unspent {
		return 0
	}
	history := c.review.getNeighborhood(number).history
	lastStart := origin
	for _, start := range history.GetEpochStarts() {
		lastStart = max(lastStart, start)
	}
	return min(history.GetLiveUntilInterval(), c.review.addDuration(lastStart, roster.MaxEpochLength))
}

// canListAgain reports whether c.epoch may list a key that an epoch from start has, and whose lifetime counts from
// origin. Meters upload their next key only after they install that epoch, which takes up to a day. They upload none
// if its file was missed, or if a forged roster omits them.
func (c *change) canListAgain(start, origin uint32) bool {
	r, first := c.review, c.epoch.FirstInterval
	return first < r.addDuration(origin, roster.MaxEpochLength) && (start >= r.currentInterval || r.isReset() ||
		c.followsMissedFile() && first <= r.addDuration(origin, maxSpentKeyAge))
}

// followsMissedFile also holds for the destination of a meter whose key a missed file of its source has spent.
func (c *change) followsMissedFile() bool {
	return c.isSuperseding || slices.ContainsFunc(c.linked, func(other *change) bool { return other.isSuperseding })
}

// selectEpochKeys gives the members of c.amendment and c.epoch their keys. It lists spent keys only if the unspent
// ones are too few. A member without a key signs a late one.
func (c *change) selectEpochKeys() {
	c.selectRetainedKeys()
	var amended map[string]roster.Member
	if c.amendment != nil {
		added := slices.Clone(c.added)
		for index, offered := range c.listOfferedKeys(added) {
			if offered.origin == unspent {
				added[index].EpochKey = offered.key
			}
		}
		clearRepeatedKeys(added)
		c.amendment.Add, amended = added, roster.IndexByID(added)
	}
	if c.epoch == nil {
		return
	}
	members := c.epoch.Members
	offered := c.listOfferedKeys(members)
	listKeys := func(isSelected func(offeredKey) bool) (selected []roster.Member) {
		for slot, member := range members {
			if _, isAmended := amended[member.ID]; !isAmended && !member.HasEpochKey() &&
				offered[slot].key != (keys.Public{}) && isSelected(offered[slot]) {
				members[slot].EpochKey, selected = offered[slot].key, append(selected, member)
			}
		}
		return selected
	}
	for slot := range members {
		members[slot].EpochKey = keys.Public{}
	}
	listKeys(func(key offeredKey) bool { return key.origin == unspent })
	if !hasEnoughKeys(members) {
		listKeys(c.acceptKey)
	}
	for _, source := range slices.Concat([]*change{c}, c.linked) {
		if !hasEnoughKeys(members) {
			c.copyEpochKeys(source)
		}
	}
	if !hasEnoughKeys(members) {
		c.restoreRetainedKeys()
	}
	if !c.review.isReset() && (!c.followsMissedFile() || !hasEnoughKeys(members)) {
		stale := listKeys(func(key offeredKey) bool { return !c.canListAgain(key.origin, key.origin) })
		c.reportMembers(RuleStaleKey, stale, "with the epoch key of an earlier roster")
	}
	clearRepeatedKeys(members)
}

// acceptKey reports whether c.epoch or its backfill may list offered, and if so keeps that key's lifetime.
func (c *change) acceptKey(offered offeredKey) bool {
	if offered.origin == unspent {
		return true
	}
	isAccepted := c.canListAgain(offered.origin, offered.origin) && !c.isOutlastedElsewhere(offered)
	if isAccepted {
		c.limitKeyLifetime(offered.origin)
	}
	return isAccepted
}

// isOutlastedElsewhere reports whether a meter that holds another neighborhood's epoch with offered would refuse it
// in c.epoch. That is so for the keys of a scheduled renewal, which ends up to 90 days later.
func (c *change) isOutlastedElsewhere(offered offeredKey) bool {
	return roster.OutlastsKey(offered.foreignExpiry, min(offered.origin, c.epoch.FirstInterval),
		c.review.deployment.Timing.Interval)
}

// copyEpochKeys gives each member without a key the one in the last signed epoch of source. The keys in a roster of an
// earlier format attest no root.
func (c *change) copyEpochKeys(source *change) {
	last := source.findLastOpenRoster()
	origin := source.getKeyOrigin(last)
	offered := offeredKey{origin: origin, foreignExpiry: c.findForeignExpiry(source.proposed.Neighborhood, origin)}
	if !last.HasAttestedKeys() || !c.canListAgain(last.FirstInterval, origin) || c.isOutlastedElsewhere(offered) {
		return
	}
	listed := roster.IndexByID(last.Members)
	for slot, member := range c.epoch.Members {
		earlier := listed[member.ID]
		if source.isSuperseding && earlier.HasEpochKey() && c.mayHaveErased(earlier) {
			continue
		}
		if !member.HasEpochKey() && earlier.Key == member.Key && earlier.HasEpochKey() {
			c.epoch.Members[slot].EpochKey = earlier.EpochKey
			c.limitKeyLifetime(origin)
		}
	}
}

// getKeyOrigin returns the origin of the keys in last, which is the result of findLastOpenRoster.
func (c *change) getKeyOrigin(last *roster.Roster) uint32 {
	return cmp.Or(c.history.KeyOriginInterval, last.FirstInterval)
}

// findLastOpenRoster returns the last roster of the schedule that is no closure, or an empty one.
func (c *change) findLastOpenRoster() *roster.Roster {
	for _, r := range slices.Backward(c.schedule) {
		if !r.IsClosing() {
			return r
		}
	}
	return &roster.Roster{}
}

// limitKeyLifetime ends c.epoch with the lifetime of keys that are in use from origin.
func (c *change) limitKeyLifetime(origin uint32) {
	c.keyOrigin = min(cmp.Or(c.keyOrigin, c.epoch.FirstInterval), origin)
	c.epoch.ExpiryInterval = min(c.epoch.ExpiryInterval, c.review.addDuration(origin, roster.MaxEpochLength))
}

// addPlaceholderKeys completes a reset that has too few epoch keys, with keys that nobody has. Its
// epoch yields no total, but lists the meters again, so that they upload keys for the next one.
func (c *change) addPlaceholderKeys() error {
	if !c.review.isReset() || hasEnoughKeys(c.epoch.Members) {
		return nil
	}
	c.hasPlaceholderKeys = true
	for slot := range c.epoch.Members {
		key, err := keys.Generate(rand.Reader)
		if err != nil {
			return err
		}
		if member := &c.epoch.Members[slot]; !member.HasEpochKey() {
			member.EpochKey = key.Public()
		}
	}
	return nil
}

func clearRepeatedKeys(members []roster.Member) {
	useCounts := make(map[keys.Public]int, len(members))
	for _, member := range members {
		useCounts[member.EpochKey]++
	}
	for index, member := range members {
		if useCounts[member.EpochKey] > 1 {
			members[index].EpochKey = keys.Public{}
		}
	}
}

func hasEnoughKeys(members []roster.Member) bool {
	return countKeys(members) >= roster.CountRequiredKeys(len(members))
}

func countKeys(members []roster.Member) (count int) {
	for index := range members {
		if members[index].HasEpochKey() {
			count++
		}
	}
	return count
}
