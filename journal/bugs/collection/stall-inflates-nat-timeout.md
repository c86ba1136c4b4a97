# After a stall, a leader that was cut from its meters delayed a total by over 3 s

**Found by** the model that tested the links: up to 20 s behind a NAT, in the first interval after a key setup on busy cores. In the simulation, pauses of the leader during the key setup gave 4 to 9 s in 9 of 72 runs. The 20 s were not reproduced.

**Cause.** The stall tripled the timeout of a fast link, and the search for another gateway takes several timeouts. Behind a NAT only every 32nd reply has an echo, so a small mesh gave too few samples to correct it.

**Wrong guess.** A link that has ever queued gets no echoes when it falls quiet. Allowing them changed nothing.

**Fix.** While the latest round trip is under 63 ms and the timeout is still above 0.5 s, each reply has an echo. One of the 72 runs then added 4 s, and no other more than 3.

**Cost.** Those echoes, on a fast link after a stall.

**Test.** `TestCutLeaderAfterStallsDelaysATotalByAtMostThreeSeconds` in `internal/verify/simtest`. Without the fix, one of its 8 seeds adds 9.3 s.
