# The export exited when its configuration listed other center nodes

- **Found by** the model that tested the operator's tools. It came with [following the center's nodes](../center/replaced-centers-strand-fog.md).
- **How it showed:** `api_urls` changed during an outage of the center, or the token had come from a pipe. The export exited, and lost no row.
- **Cause:** it started from scratch: it read the token again, and forgot that it had connected. A URL in a half-copied file ended it too.
- **Fix:** only the client is replaced, and only by a valid one.
- **Cost:** none.
- **Test:** `TestExportFollowsNewURLsThroughAnOutageWithoutItsTokenFile` in `cmd/fogsum`, which fails without the fix, for the token and for the outage.
