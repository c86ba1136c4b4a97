# Simulated meters had no confirmed roster at their first close

**Found by** `TestLinks` and `TestFaults/rate-drop`, after the fix that lets a manifest confirm only what it could at the time of its request. The first totals of four scenarios were late, and `rate-drop` published 8 of 20.

**Cause.** The simulator skips hours after key setup. It stood in for the contacts of those hours by delivering sync replies under a later clock, which that fix made useless. Every meter then synced at the first close. Real meters are not affected.

**Fix.** The simulator also gives the request that later time, through `simhook.Hook`.

**Test.** Those scenarios, unchanged. They failed without the fix.
