# The memory of an exporting center node rises (K19, open)

- **Found by** the model that tested the center in a soak.
- **How it showed:** resident memory rose from 106 to 582 MB, and was [still rising](cutoff-burst.md).
- **Cause:** not found. Under 15 exports at once it rises by about 1 MB a second, and falls back about every 4 minutes. In three runs of 6 to 9 minutes the highest values were 912, 919 and 918 MB, and the longest run had two such cycles. So it appears bounded, but above the 600 MB that the manual gives for a full cache.
- **Fix:** none was tried.
- **Cost:** none.
- **Test:** `CGO_ENABLED=0 go run ./internal/center/centerbench -neighborhoods 120 -history 13000 -bursts 1 -faults=false -processors 4 -exports 520s`, on 4 cores.
