# One slow disk in a bare quorum kept the center from electing a leader

- **Found by** the model that tested disks.
- **How it showed:** with an fsync of 1.5 s on one follower, the loss of the leader left no leader for the whole 120 s of the run.
- **Cause:** a vote is sent only after its fsync, and the election timeout was always about 1 s. The candidate started the next term before each vote arrived.
- **Fix:** each election that expires after the node has voted doubles its timeout, up to about a minute, and a leader resets it. Voters count too, or a healthy voter would overtake the candidate. A leader with a write of over 5 s resigns only if the others commit without it, or after [a multiple of its recent writes](hung-leader-resigns-late.md): where every disk of the quorum was that slow, each leader resigned before its first commit.
- **Cost:** after a split vote the next election takes 2 s in place of 1. On real processes, the first total followed the loss by 13 to 14 s. In virtual time the first commit takes up to 8 s with an fsync of 1.3 s, and up to 80 s with one of 10 s.
- **Test:** `TestBareQuorumWithSlowDisksElectsALeader` and `TestRandomSlowDisksKillsAndOneWayCuts` in `internal/center/consensus/memnode`.
