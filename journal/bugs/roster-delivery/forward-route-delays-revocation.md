# A forward route delayed a meter's revocation of a certificate

**Found by** a model that read the code, and reproduced in a test. A meter that had moved, and whose former neighborhood had unsettled totals, accepted a roster of a third neighborhood under a revoked certificate.

**Cause.** A roster revokes nothing in other neighborhoods while the manifest has a forward route, because that may lead to an older roster. Nothing made up for it before the next roster.
The opposite fault appeared with [several forward routes](round-trip-drops-readings.md): the neighborhood that answered first could revoke the certificate of one that the meter had yet to reach.

**Fix.** The revocation also waits for any other neighborhood's first sync. The meter completes it once no sync runs, no reading waits, and its enrollments under the lower rank have ended.

**Cost.** One write.

**Tests.** `TestForwardRouteToAFormerNeighborhoodDelaysNoRevocation` and `TestRevocationWaitsForTheRosterOfAFormerNeighborhood` in `meter` fail without the fix.
