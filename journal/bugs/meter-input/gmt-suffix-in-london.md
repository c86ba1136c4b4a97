# Times that end in `GMT` were refused on a device in London

**Found by** the model that tested files. They were read with an offset of 75 s.

**Cause.** `time.Parse` looks an abbreviation up in the local zone, here for year 0.

**Fix.** The layouts are parsed in UTC.

**Cost.** None.

**Test.** `TestGMTIsUTCInEveryLocalZone` in `internal/platform/table`.
