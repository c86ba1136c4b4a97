# The secret cache returned secrets of the previous center key

**Found by** the model that tested the center. After `center rotate-keys` and `roster reset`, every grant failed authentication, and the epoch yielded no total.

**Cause.** A cache file was bound to the epoch's number and meter keys, which the reset shared with the forged epoch, but not to the roster's center key.

**Fix.** That key is associated data of the file. The cache in memory also tells epochs apart by their seed and center key.

**Cost.** Files have format 2, so each center node repeats its key agreements once after the upgrade.

**Test.** `TestFileOpensOnlyWithTheSameCenterAndMeterKeys` in `internal/center/secretcache`.
