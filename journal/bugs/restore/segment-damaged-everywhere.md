# Copies with damage in different blocks were not merged

- **Found by** the model that read the journal's open points.
- **Symptom.** A day was lost once every copy had a damaged block, although each block survived somewhere.
- **Cause.** A node sent only intact files, and took only whole ones.
- **Fix.** If no peer has an intact copy, a node or archive with a damaged one downloads the others. It reads each block from a copy in which its checksum holds, tries each copy's footer, and keeps the result only if its records have the digest.
- **Rejected.** Merging records through Pebble's iterator stops at damage in adjacent blocks, and cannot use a copy whose index is damaged. A vote for each byte needs three copies.
- **Limit.** Copies with different bytes, as from another table format, do not help each other. Backup directories take no part.
- **Cost.** One field in `ReadSegmentRequest`. A merge needs disk space for every copy, and follows failure 1, 2, 4 and so on, and then every 64th.
- **Tests.** `TestDamagedCopiesAreMergedUnlessTheyShareABlock` and `TestCopiesWithDamageInDifferentBlocksAreMerged`.
