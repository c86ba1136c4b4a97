# The audit record of a read lacked its range

- **Found by** the model that tested the limits.
- **Symptom.** With 100 feeders the record had no `from`. With the cursor of another query it named a range that was not read.
- **Cause.** A record kept the first 100 parameters by name. A cursor replaces the range, and was in no key of a repeated read.
- **Fix.** A record keeps every value up to 128 KiB, and beyond that the shortest lists first. A cursor that leaves the stated range adds its own to the record and its key. Refusing such a cursor would have broken paging through the latest interval, whose default range moves with the clock.
- **Cost.** A record of a read can have 128 KiB instead of about 30.
- **Test.** `TestReadKeepsItsRangeBehindAnyFilter` and `TestCursorOfAnotherQueryHasItsOwnRecord`.
