# A total waited for a manifest to every holder that lacked a late key

**Found by** the model that ran `TestDarkMetersRejoinWithoutDelayingATotal` with other seeds. 3 of 24 took 70 to 78 s, for a limit of 67.5.

**Cause.** A meter finished its key setup just before the seal, so all 64 holders fetched its key during the recovery. Every sync began with the manifest, which the answer does not need.
On 60 kbit/s the replies queued, and the holders sent about 250 requests.

**Fix.** A holder that lacks only a late key fetches that first, and answers. The ordinary sync follows in idle time, or at once if the key is still missing.

**Result.** The mean of the 24 seeds fell from 61 to 55 s. One seed still took 68.5 s. With [the fix of the notices](late-key-notices-dropped.md), all 24 pass.

**Cost.** One more exchange if a restore has changed the order of the keys. No message has changed.

**Test.** `TestHolderFetchesALateKeyWithOneRequest` in `meter` counts 2 requests without the fix.
