# A late total was sealed without live meters that were fetching a roster

**Found by** the model that tested receipts. After a storm over a change of epoch, a late total lacked up to 13 of 500 meters.

**Cause.** Each answer with `AwaitsRoster`, and each report without share offsets, counted as a miss, so after about 48 s the meter counted as dark.

**Fix.** For one interval after either, a late total does not count the meter as silent.

**What failed.** Keeping the count three misses short of dark still lost 3 of 500, because a full link also loses requests.

**Cost.** A meter that never finishes its key setup delays a late total by up to one interval.

**Test.** `TestLateTotalWaitsForAMeterThatFetchesItsRoster` and `TestLateTotalWaitsForAMeterWhoseOffsetsAreDelayed` in `internal/fog/node`.
