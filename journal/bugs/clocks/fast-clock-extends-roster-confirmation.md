# Fog nodes that last heard a fast center confirmed their roster for as long as its error

- **Found by** the model that tested the center.
- **How it showed:** the center's clocks were an hour ahead, and were corrected while a mesh's replicas lacked their backhaul. A timely rotation started within the outage. The meters encrypted under the old epoch, and every total from then to the outage's end was lost.
- **Cause:** the horizon of confirmations was counted from the center's time in its last response. The corrected center counts its notice from the right time.
- **Fix:** once that response is old, the horizon is the earlier of those by the center's time and by a witness: the meters' sample, or without one the node's wall clock. Manifests stop by whichever clock reaches its horizon first, because an error of part of an interval shifts it by one.
- **Rejected:** always using the witness. A slow fog clock would then stop the collection that brings the first sample, although the center answers.
- **Cost:** with a wrong witness, a replica without the center stops confirming sooner. No total is published meanwhile anyway.
- **Test:** `TestFastCenterClockBeforeABackhaulOutageLosesNoTotal` in `internal/verify/simtest`.
