# Meters fetched no route for a day after a renewal

**Found by** the model that tested rosters. Replacing the fog nodes in that time stranded nearly every meter.

**Cause.** A sync fetched routes last, after a future epoch's committee, whose download is spread over 96 intervals.

**Fix.** A newer route follows the manifest, and the forward route the roster that ends the enrollment. If a route needs the key of a future roster, that roster is spread over half an interval only.

**Cost.** That shorter spread, if replicas change within a day of a rotation of the center's keys.

**Test.** `TestRouteDoesNotWaitForAScheduledEpoch` in `meter`.
