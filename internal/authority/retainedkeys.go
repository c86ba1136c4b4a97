package authority

// An epoch needs keys of 90% of its meters, and a retired meter can upload none. The registry therefore retains the key
// that a meter had for its next epoch, so that a retirement of any size can be undone.
//
// Invariant: a retained key is listed only while its meter certainly has it, and under the rules for any other key.

import (
	"bytes"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// A meter erases its epochs erasureDelay after its removal, and its unused key roster.MaxEpochLength after that.
// A return must begin within these times of the removal, which leaves the meter days to install it.
const (
	maxUnspentRetention = roster.MaxEpochLength
	maxSpentRetention   = erasureDelay / 2
)

// selectRetainedKeys sets c.retainedKeys to the unspent keys, or else to those of a last epoch that has not begun.
func (c *change) selectRetainedKeys() {
	if len(c.removed) == 0 {
		return
	}
	c.retainedKeys = map[keys.Public]*enrollmentpb.RetainedKey{}
	last := c.findLastOpenRoster()
	listed := roster.IndexByID(last.Members)
	for index, offered := range c.listOfferedKeys(c.removed) {
		member := c.removed[index]
		if offered.origin != unspent {
			offered = offeredKey{}
			if last.HasAttestedKeys() && last.FirstInterval >= c.review.currentInterval {
				offered = offeredKey{key: listed[member.ID].EpochKey, origin: c.getKeyOrigin(last)}
			}
		}
		if offered.key != (keys.Public{}) {
			c.retainedKeys[member.Key] = &enrollmentpb.RetainedKey{Key: offered.key[:], OriginInterval: offered.origin}
		}
	}
}

// restoreRetainedKeys gives each member of c.epoch that returns from a retirement, and has no key, its retained one.
func (c *change) restoreRetainedKeys() {
	c.restoredKeys = map[keys.Public]*enrollmentpb.RetainedKey{}
	for slot, member := range c.epoch.Members {
		ended := c.getIdentity(member).GetCurrent()
		retained := ended.GetRetainedKey()
		if member.HasEpochKey() || len(retained.GetKey()) != keys.Size || ended.UntilInterval == 0 ||
			c.amendment != nil {
			continue
		}
		offered, retention := offeredKey{keys.Public(retained.Key), retained.OriginInterval,
			c.findForeignExpiry(ended.Neighborhood, retained.OriginInterval)}, maxSpentRetention
		if offered.origin == unspent {
			retention = maxUnspentRetention
		}
		last := c.review.addDuration(ended.UntilInterval, retention)
		if c.epoch.FirstInterval <= last && c.acceptKey(offered) {
			c.epoch.Members[slot].EpochKey = offered.key
			c.restoredKeys[member.Key] = &enrollmentpb.RetainedKey{Key: retained.Key, LastInterval: last}
		}
	}
}

// mayHaveErased reports whether the key of member is a retained one that its meter may lack when c.epoch begins.
func (c *change) mayHaveErased(member roster.Member) bool {
	retained := c.getIdentity(member).GetCurrent().GetRetainedKey()
	return retained.GetLastInterval() != 0 && retained.LastInterval < c.epoch.FirstInterval &&
		bytes.Equal(retained.Key, member.EpochKey[:])
}
