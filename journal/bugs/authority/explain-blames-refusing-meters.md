# `explain` advised retiring meters that refused their roster

- **Found by** the model that tested the operator's tools.
- **How it showed:** after [a merge](merge-after-renewal-strands-meters.md), it called ten running meters missing.
- **Cause:** a meter that refuses a roster sends no report, like a dead one.
- **Fix:** for meters that have been missing since their epoch began, the remedy first names their event `refused` and a rotation. The center still cannot tell the two apart.
- **Cost:** one more read for each explanation.
- **Test:** `TestExplainDoubtsOnlyTheMetersThatTheEpochHasNeverHad` in `internal/center/service`.
