# One tariff register was taken for all reactive export

**Found by** the model that tested reports. `total_varh` was +30 for -210, from a telegram with `3.8.0`, `4.8.1` and the quadrants.

**Cause.** Whichever tariffs a quantity had were taken for all of them, also for active energy.

**Fix.** Tariff registers count only if they include the current tariff and each one that another register has. A single tariff beside a sum is ambiguous. Incomplete directions fall back to the quadrants. Complete ones keep their precedence, because the stored registers of a running meter would otherwise look like a decrease.

**Cost.** A meter with fewer export tariffs than import tariffs, and no sums, gives no readings. Two fixtures had that layout, and were completed.

**Test.** `TestObjects` and `TestReaderContinuesAfterInvalidInput` in `dsmr`.
