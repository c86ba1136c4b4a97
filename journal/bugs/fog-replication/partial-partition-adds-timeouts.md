# A partial partition of the leader delays a total by over 3 s

- **Found by** `TestSeeds`, in seed 502824.
- **Symptom.** A total is published 3.19 s after it was ready, where one fog failure may add 3 s.
- **Cause.** As it proposes the freeze, the leader stops receiving from the meters and from three of six center nodes. It waits 1 s for each of two center nodes, and only then sends the share requests
  that show its dead link. Finding another gateway takes 1.1 s more.
- **Open.** No fix was tried. The link would have to be checked while the freeze is outstanding.
- **Test.** `TestLeaderThatLosesItsMetersAndTwoCenterNodesAddsAtMostThreeSeconds` in `internal/verify/simtest` is expected to fail.
