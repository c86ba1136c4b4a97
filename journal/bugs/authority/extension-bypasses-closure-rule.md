# An extension bypassed the rules `closure` and `holders`

- **Found by** the model that tested the backfill. It is a regression of the [extension](expired-roster-cannot-be-extended.md).
- **How it showed:** a roster was valid for 10 days, and an edited proposal closed it on day 18. The authority signed that without an exception, and extended the roster to day 18. The operator could then collect a committee that still had its keys.
- **Cause:** both rules use the archived expiry, which the extension moves afterwards. The extension was omitted only if that expiry had already passed.
- **Fix:** a change that removes meters from the erasure on extends nothing. A backfill takes its place, under its own limit on the seats of leaving meters. The tester's script passes.
- **Cost:** such a closure has [no totals after the expiry](late-closure-lacks-backfill.md) without the exception.
- **Test:** `TestExtensionPostponesNoErasureOnWhichARemovalRelies` in `internal/authority` failed without the fix.
