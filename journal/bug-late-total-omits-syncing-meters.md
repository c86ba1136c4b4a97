# A late total was sealed without live meters that were fetching a roster

**Found by** the model that tested receipts. After a storm over a change of epoch, a late total lacked up to 13 of 500 meters.

**Cause.** Each answer with `AwaitsRoster` counted as a miss, so after about 48 s the meter counted as dark.

**Fix.** Such an answer keeps the count three misses short of dark.

**Cost.** A meter that never finishes its sync delays a late total by up to one interval, and is asked every 8 to 16 s meanwhile.

**Test.** `TestLateTotalWaitsForAMeterThatFetchesItsRoster` in `internal/fog/node`.
