# Meters drop true reports while most clocks are behind

- **Found by** the model that traced the failing seeds, in seed 9104089.
- **Symptom.** The center's clock and most meters' were behind by over half an interval. The fog answered two waiting reports with `premature`, and their total stayed below its floor.
- **Cause.** That is the rule against [a fast clock](bug-fast-clock-reading-published.md). When it applies, a right meter among slow ones gives every node the same input as a fast meter among right ones.
- **Still open.** Neither option was built.
  - Require the meters' median to be near the center's time. That misses a common time server, and publishes a fast meter's reading whenever the center's clock is wrong.
  - Keep the ciphertext, and restore it [like an unencrypted reading](bug-unfetched-readings-after-faults.md). The right meter sees no step of its own, so it would have to poll the fog's time for 7 days, and a center that steps ahead would then release wrong readings.
- **Test.** `TestReportsOutlastAStepBackOfMostClocks` in `internal/verify/simtest` is expected to fail.
