# In an outage of the center, no manifest request got a reply

**Found by** the model that tested restores. After two rotations within 7 days and a restart of the fog nodes, 24 meters sent about 290 sync requests per interval of an outage, instead of 24. No total was lost. No release has the bug.

**Cause.** A fog node asks the center where else a meter is enrolled before it answers that meter's sync, and a restart or a new configuration clears the answers. `6c3c886` extended that from leaving meters to all, for 7 days after the start of an epoch whose predecessor was dropped. The wait also held back the empty manifest that makes a meter pause.

**Fix.** While the center is unreachable, only a full manifest waits for the lookup. The empty one and all other sections are sent at once.

**Rejected.** A full manifest without the lookup would lack the forward route of a meter that was moved away and back while dark, and that meter would drop readings. An empty manifest before the horizon would pause meters behind a NAT for an interval after an outage of seconds. So a meter that syncs in the first two intervals of such an outage still retries without a reply.

**Cost.** None.

**Test.** `TestMetersPauseInACenterOutageAfterADroppedEpoch` has 60, 20 and 20 requests from the horizon on, and fails with 120, 212 and 174 without the fix.
