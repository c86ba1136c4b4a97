# A partial partition of the leader delayed a total by over 3 s

- **Found by** `TestSeeds`, in seed 502824.
- **Symptom.** A total is published 3.19 s after it was ready, where one fog failure may add 3 s.
- **Cause.** As it proposes the freeze, the leader stops receiving from the meters and from three of six center nodes. It waits 1 s for each of two center nodes, and only then sends the share requests
  that show its dead link. Finding another gateway takes 1.1 s more.
- **Fix.** The leader says after 1.5 s that it lacks the center. But the first follower had lost its heartbeats, and the second waited 0.75 s for the first, in which the leader reached a third center node.
  A follower that hears the leader no longer waits for one that does not. Checking the link while the freeze is outstanding was not needed.
- **Test.** `TestLeaderThatLosesItsMetersAndTwoCenterNodesAddsAtMostThreeSeconds` in `internal/verify/simtest` fails for 11 of its 20 seeds without the fix.
