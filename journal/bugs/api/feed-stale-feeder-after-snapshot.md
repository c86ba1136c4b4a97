# The feed served final rows with an old feeder while a snapshot was loaded

**Found by** the model that tested the API. It showed in 3 to 6 of about 60 responses of a restarting node.

**Cause.** The store had the snapshot before the directory did.

**Fix.** The feed ends at the head that was read before the directory.

**Cost.** None.

**Test.** `TestOutcomeThatIsNewerThanTheDirectoryIsNotServed` in `internal/center/api`.
