# Superseding a return gave the meter its first epoch key

- **Found by** the model that tested rosters.
- **How it showed:** the returned meters refused the superseding epoch, and every total lacked them.
- **Cause:** a meter without a former neighborhood counted as never enrolled, so it was offered the key of its enrollment record, which it had spent long ago.
- **Fix:** that key is offered only if the missed roster lists it. Otherwise the meter gets the key of the missed epoch, or signs a late one.
- **Cost:** none.
- **Test:** `TestSupersededReturnStrandsNoMeter` in `internal/authority`.
