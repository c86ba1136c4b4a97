# A moved meter refused its forward route after `center rotate-keys`

**Found by** the model that tested rosters. The meter logged an invalid signature, and was missing from every later total.

**Cause.** The center signs routes with the key of the source's latest roster. That roster did not list the meter, which therefore never fetched its header.

**Fix.** If a route does not verify, the meter stores the manifest's last header and fetches the route again.

**Cost.** One more header and route for such a meter.

**Test.** `TestForwardRouteUnderTheKeyOfARosterWithoutTheMeter` in `meter`.
