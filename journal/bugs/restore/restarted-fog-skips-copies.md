# A restarted fog node never fetched the outcome copies that it had missed

- **Found by** the model that tested [the copies](restore-loses-unexported-totals.md).
- **How it showed:** two replicas were down for 9 intervals, later the third lost its disk, and later the center lost all of its own. 7 totals stayed `restore_hold`.
- **Cause:** a node without a cursor began two intervals before the feed's end. So did a new replica.
- **Fix:** after a start or a change of its neighborhoods, a node sends a bitmap of its copies of the last 672 intervals, and the center returns the missing ones.
  A stored cursor would not cover an empty disk or a new replica, and a week of the fleet's feed has 3.2 million entries.
- **Cost:** one request after each start. An empty disk takes 16 copies a second, which computes to 8 minutes for 12 neighborhoods.
- **Test:** `TestRestartedNodeFetchesTheCopiesThatItMissed` in `internal/fog/outcomecopy`, which fails without the fix, and `TestFogNodeGetsOnlyTheCopiesThatItLacks` in `internal/center/ledger`.
