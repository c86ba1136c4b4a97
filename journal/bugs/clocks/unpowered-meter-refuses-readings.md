# A meter that was off for a week refuses its readings long after an expiry (open)

Fixed by the [label gate](../../meter-clocks.md), which replaced the rules below.

- **Found by** the model that fixed the [renewal after a long expiry](../authority/renewal-after-long-expiry.md).
- **How it shows:** the meter was without power for over 7 days since its last roster, which expired over 7 days ago. It refuses each reading until it has the renewal, so the backfill's totals lack it.
- **Cause:** the reading is over 7 days beyond both the roster and the time that the uptime shows. A clock that is far ahead gives the same input.
- **Attempt:** without that check, a meter took nine readings under clocks that were 1 to 9 years ahead. Nine days later it refused a reading under the right clock, because its 8 evicted ranges had merged over the present.
  With the check it accepts that reading. No clock value may lock a meter out, so the check stays.
- **Rejected:** confirming the clock with a fog node's time. That is unsigned, so the same lockout would be possible. A fix needs a signed time, and only a roster has one.
- **Earlier firmware** ignores the uptime, and so refuses those readings without any power cut: `scenarios/finds/run.py renewal-after-long-expiry:old-meters`.
- **Test:** `TestUnpoweredMeterKeepsItsReadingsLongAfterTheExpiry` in `meter` is expected to fail.
