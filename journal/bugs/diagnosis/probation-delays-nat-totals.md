# On a shared mesh behind a NAT, a probation makes each total late (open)

**Found by** the model that tested the fixes of the diagnosis. Two neighborhoods of 100 meters share a multi-hop mesh of 150 kbit/s behind a NAT, and the second has two dead meters.
After one damaged report in the first, each of its totals reads `untested` at the deadline of 120 s, and is published after 162 to 190 s. By reading, that lasts for the 96 intervals of the probation.

**Cause**, by reading. Behind a NAT, `updateAirtime` counts the whole committee for even one test, and so defers it. A deferred test gets no airtime while another current total needs the link, and the holders then poll only after the deadline.

**Not tried.** The test of a few meters could start while the holders' bindings from the collection are open. That takes airtime from the collection, which [has collapsed such a mesh](../meter/faulty-meter-collapses-nat-mesh.md), so it needs measurements on every link.

**Test.** `TestProbationOnASharedMeshBehindANATDelaysNoTotal` in `internal/verify/simtest` is expected to fail.
