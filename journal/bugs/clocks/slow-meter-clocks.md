# Sixteen meters with a slow clock stopped the totals of their mesh

**Found by** the model that tested the fog. With 16 of 170 clocks an hour behind, the leader refused the healthy meters' reports as `out_of_range`.

**Cause.** The meters' time was the median of echoes to the 16 meters heard last. Those were the slow ones, because they lacked their readings and were asked until the seal.
Samples were also divided evenly among collectors of any size.

**Fix.** A round of clock echoes goes to 5 meters drawn uniformly from the live meters of the mesh. An echo that checks the link counts only while there are fewer than 5 samples.
After that, a different time in it causes a new round.

**Cost.** One pass over the meters for each round. With a tenth of the clocks wrong, 0.9% of the rounds have a wrong median by calculation. The next round follows one radio timeout later.

**Test.** `TestSlowClocksOfTheMetersHeardLastDoNotStopAMesh` in `internal/fog/node`.
