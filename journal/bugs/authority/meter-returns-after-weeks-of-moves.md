# A meter that returns after weeks of moves can miss its neighborhood

- **Found by** the random test with real meters, in 3 of 650 seeds. Neither case was tried on real processes.
- **How it shows:** in `late-key-erased-during-return`, "no key of the meter opens the grant". In `forward-routes-evict-each-other`, the meter syncs without a pause.
- **Cause,** from its datagrams and by reading: in the first, the meter uploads a late key for its first neighborhood, erases its old epochs there, and with them the neighborhood and that key.
  In the second, each batch of forward routes removes the neighborhoods without a roster that it does not list, so a former one and the destination evict each other. The test's center settles no total, which makes that likelier than in service.
- **Fix:** open, and not tried. The first changes when a key is erased, and the second the bound on a meter's storage.
- **Test:** `TestMeterReturnsAfterWeeksOfMoves` in `internal/authority` is expected to fail.
