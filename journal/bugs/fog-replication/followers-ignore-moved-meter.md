# Followers ignored a meter that was dark during its move

**Found by** the model that tested histories. A dark meter was moved, its source rotated, and the source's primary was replaced. The meter then stayed out of every total, although two of its three fog nodes still served the source.

**Cause.** Only the leader answered a meter that no roster lists, and no follower passed its request on.

**Fix.** A follower answers too, under its own rate limit, if it reaches the center and has the current configuration. Without those it might deny a move or an enrollment. The script then published 10 of 10 totals, against none.

**Cost.** Each replica of a mesh, instead of one, spends up to two key agreements a second on unknown keys.

**Test.** `TestMeterThatReachesOnlyFollowersFindsAMoveAfterItsEpochIsDropped` in `internal/verify/simtest`, which fails without the fix.
