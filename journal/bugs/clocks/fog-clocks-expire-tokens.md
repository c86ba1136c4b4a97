# Wrong fog clocks made a cut-off center node refuse a valid token

- **Found by** the model that tested the center.
- **How it showed:** with the fog clocks two days ahead, an isolated center node answered 401 for a token that was valid for another day. A refusal causes no failover, so `fogsum totals` failed.
- **Cause:** the fog nodes' median votes for each peer that has been silent for 10 s, and so outvoted the node's own right clock. The expiry was reported before any read barrier.
- **Fix:** a token is called expired only after the barrier, as an unknown one is. A node that is cut off answers 503.
- **Cost:** one read barrier for each request with an expired token.
- **Test:** `TestNodeThatIsCutOffCallsNoTokenExpired` in `internal/center/api`.
