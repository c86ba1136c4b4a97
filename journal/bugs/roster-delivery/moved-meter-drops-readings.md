# A moved meter deleted its readings as not enrolled

**Found by** the model that tested rosters. After a merge with a scheduled renewal, 8 of 8 totals of the destination were lost.

**Cause.** The meter dropped a reading if any stored epoch began later. That matched the source's scheduled epoch, which lists it for no interval, before it had the destination's roster.

**Fix.** Only a non-empty enrollment counts, and only after a complete sync with each neighborhood, which includes the forward route. An empty enrollment takes no slot and no key.

**Cost.** A reading that no roster covers is kept until those syncs complete, or until its eviction.

**Test.** `TestMoveBeforeAScheduledEpochDropsNoReading` in `meter`.
