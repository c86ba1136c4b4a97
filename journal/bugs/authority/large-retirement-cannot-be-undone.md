# A retirement of over a tenth could not be undone

- **Found by** the model that tested rosters.
- **How it showed:** the inverse rows failed for too few epoch keys, before and after the retirement took effect.
- **Cause:** the center lists next keys only for the latest roster, and a meter that no roster lists can upload none.
- **Fix:** the registry retains the key that the retiring proposal had for each meter, and a new epoch lists it if the other keys are too few. Listing the center's older keys would have passed the script only: they are stored by slot, so the next uploads overwrite all but those of the last slots. Counting keyless returning meters as keyed would have weakened the committee's draw.
  The first version copied a retained key into an epoch that superseded the return two weeks later, when the meter had erased it. The random test found that in 1 of 650 seeds, and the registry now keeps the key's last interval.
- **Cost:** a new field of about 40 bytes for each retired meter in the archive. The meter keeps its key no longer than before, so a return must begin within 45 days, or 3.5 if a cancelled epoch had the key. A retirement that `2c35205d` signed has no retained keys.
- **Test:** `TestLargeRetirementIsUndone` in `internal/authority`.
