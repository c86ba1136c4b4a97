# A meter that went dark in a download never found its move

**Found by** the mixed simulation, in 1 of 320 seeds. The returned meter asked for its old neighborhood's members for ever.

**Cause.** A fog node answers an unlisted meter only for public sections, and a sync returned to the manifest only after a reply.

**Fix.** It also does after eight timeouts in a row, once its manifest is two intervals old.

**Cost.** Such a download starts over.

**Test.** `TestMeterThatGoesDarkInAKeySetupFindsItsMove` in `internal/verify/simtest`.
