# A closed neighborhood signed forward routes with a revoked key

- **Found by** the model that tested rosters.
- **How it showed:** a meter that was dark since a merge refused its forward route under the new deployment file.
- **Cause:** the route had the key of the closure, which cannot be rotated.
- **Fix:** the closure's key and each later one take turns by interval. One section under all keys was rejected, because released firmware refuses a section with any invalid route. New firmware also skips the closed neighborhood's own route if it does not verify.
- **Cost:** such a meter waits up to one interval for each later key.
- **Test:** `TestForwardRouteOfAClosedNeighborhoodIsSignedUnderEachLaterKey` in `internal/center/service`, and `TestReturningMeterIgnoresRoutesUnderARevokedKey` in `meter`.
