# After a NAT had lost its bindings, the link counted as down while reports arrived

**Found by** CI: `links/nat.yaml` added up to 20 s to a total of its first interval, which has no fault, in 1 of 8 runs on real processes. Virtual time passed 48 of 48 seeds.

**Why only real processes.** The simulator steps all clocks by hours between key setup and the first close, which expires every binding. The fog's monotonic clock does not step, so it still takes the meters to be reachable for 25 s. A restart of a carrier's NAT has the same effect.

**Cause.** The leader samples the meters' clocks after the step. Those echoes were lost, so the link was down, and only an answered echo ends that. The next echoes went to random meters and holders without a binding, although other meters were already sending reports.
Until one hit such a meter, the leader kept the old time, and gave no receipt: for 7 to 20 s in each mesh of each run. A total then waited for the retries after that "outage".

**Fix.**

1. A silent link behind a NAT sends an echo to the last meter that it has heard, at most once per timeout. The link is now up 2 s after the close.
2. The clock sample prefers meters that have sent since the outage began.
3. Only a lost echo that follows its meter's own datagram counts toward congestion.

With the first change alone, 2 of 4 runs failed, one by 50 s. The guess is that the lost clock samples then counted as congestion, at a rate that was only the demand. The other two changes followed from that guess, and were not measured apart.

**Test.** `TestLinkBehindANATIsUpOnceAMeterHasANewBinding` in `internal/fog/collection`. Without the fix the link stays down for 17 s.
