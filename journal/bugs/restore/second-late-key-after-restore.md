# A restore could give a slot a second late key, which holders ignored

- **Found by** the model that tested the operator's tools, from the code. It was reproduced with real meters and a mock center, and not on real processes.
- **How it showed:** no holder answered for a set with that meter, until the next epoch.
- **Cause:** the center takes a next key that arrives after its roster for the late key. If the meter goes dark before it installs that epoch, and a restore loses the key, it uploads a new one. Holders that had fetched the first kept it, so their hash of the included set differed from the center's.
- **Not affected:** a late key that the meter has generated as such, or installed. It uploads the same one again. On real processes, two such meters rejoined after a restore.
- **Fix:** if a request with a late key has an invalid authorization, the holder fetches the late keys again. It takes another key, signed by that slot's meter, only if the center's authorization is valid with it. It still answers for one set of keys per interval, and the pads of two keys are unrelated.
- **Rejected:** the center cannot tell the two kinds of upload apart without a new message. Using the unused key as the late key would bring back [a key in two neighborhoods](../roster-delivery/epoch-key-used-by-two-neighborhoods.md).
- **Cost:** one more rule in the protocol, and no change of a message. A replacement derives all of the holder's pads again. A forged request that includes a late key causes a sync instead of a `refused` event.
- **Test:** `TestSecondLateKeyAfterARestoreSpoilsNoTotal` in `meter`, which got 0 of 13 responses without the fix.
