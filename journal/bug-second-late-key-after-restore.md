# A restore can give a slot a second late key, which holders ignore (open)

- **Found by** the model that tested the operator's tools, from the code. It is reproduced with real meters and a mock center, and not on real processes.
- **How it shows:** no holder answers for a set with that meter, until the next epoch.
- **Cause:** the center takes a next key that arrives after its roster for the late key. If the meter goes dark before it installs that epoch, and a restore loses the key, it uploads a new one. Holders that have fetched the first keep it, so their hash of the included set differs from the center's.
- **Not affected:** a late key that the meter has generated as such, or installed. It uploads the same one again. On real processes, two such meters rejoined after a restore.
- **Fix:** none yet. The center cannot tell the two kinds of upload apart without a change of the protocol. Using the unused key as the late key would bring back [a key in two neighborhoods](bug-epoch-key-used-by-two-neighborhoods.md).
- **Test:** `TestSecondLateKeyAfterARestoreSpoilsNoTotal` in `meter`, an expected failure.
