# A fog node that could not work counted as live

- **Found by** the model that tested the operator's tools.
- **How it showed:** three nodes of an outdated release became the substitutes of a mesh, which then published nothing. By reading, a node with a hung disk was never replaced either.
- **Cause:** every request counted as a contact, before the center had looked at it.
- **Fix:** a request does not count if its release is refused, if it states that a write has taken longer than a deadline, or if it is only a poll of the outcome copier or the connection pool. The leader also drops a follower with such a write from its members. Without that, the center kept the follower as one that only it had lost.
- **A second fault:** with that fix the script still failed. Three refused and three failed nodes were over half of eleven, so the center took itself for cut off. Any fleet with mostly uninstalled nodes had no repairs for the same reason. Nodes that have never registered now count on neither side (`TestNodesThatHaveNeverStartedDoNotPauseTheMoves`).
- **Cost:** one field each in the exchange and the envelope. An idle node has no write, so its hung disk shows only once it is a replica. Nothing shows that an idle node or a follower has lost its meter link.
- **Test:** `TestOnlyARequestOfANodeThatCanServeIsAContact` in `internal/center/service`, and `TestReplicaWhoseDiskHangsIsReplaced` in `simtest`.
