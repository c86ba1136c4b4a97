# At a new epoch, the fog could not ask a relay that had not synced

**Found by** the model that tested histories. A relay was dark during a rotation's notice, and returned three minutes before the first close. It got no request, and the total lacked it.
With an interval of 1.25 deadlines no fault was needed, and two totals were late; the fourth release passes that variant.

**Cause.** Addresses are stored per epoch, and a meter got one in the new epoch only with its first sync request. A relay defers that sync until it is asked.

**Fix.** Without a NAT, a leader gives each meter that lacks an address the one from its other epochs. The script's three variants then passed, one run each.

**Cost.** A dark meter is now asked in the new epoch too, as it was in the old one.

**Test.** `TestRelayThatMissesTheNoticeOfAnEpochJoinsItsFirstTotal` in `internal/verify/simtest`. Without the fix, 3 of 8 seeds fail, and one of the test's three.
