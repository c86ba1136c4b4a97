# After the upgrade from format 1, a neighborhood with dark meters never got its new epoch

**Found by** the model that tested the operator's tools. 3 of 20 meters had missed the last rotation, and `roster renew` was postponed for good.

**Cause.** A meter installs no roster of format 1, and signed a key only for the epoch after its latest. A new epoch needs 90% of the keys.

**Fix.** A meter from protocol version 1 that has no later epoch signs a separate key for whichever epoch the manifest names.
Signing the unused key would allow the attack `key_signed_before_any_roster`, because an earlier epoch could still spend it.

**Cost.** Two more records in the meter's state, until its first epoch. A meter that an earlier release has converted, and that has no epoch at all, cannot be told from a new one, and still needs `roster reset`.

**Test.** `TestMetersThatLackARosterOfFormat1JoinTheNextEpoch` and `TestUpgradeKeyIsErasedByAnEarlierEpoch` in `meter`.
