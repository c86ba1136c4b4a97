# A slow export wrote a final row with an old feeder

**Found by** the model that tested the API. The feeder had changed, and the total was published, while the export ran.

**Cause.** The directory is read once, and each tile from the live store.

**Fix.** A site can change only after the latest settled interval. That interval is read before the directory, and later ones are shown as pending.
A scan of totals reads both again when it reaches that interval.

**Cost.** A total that settles during a roll-up or a Green Button export is in the next one.

**Test.** `TestOutcomeThatIsNewerThanTheDirectoryIsNotServed` in `internal/center/api`.
