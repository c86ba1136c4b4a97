# A total stayed pending after its wrong holders were correct again

- **Found by** the model that tested the fog.
- **Symptom:** With 7 of 20 holders wrong for one interval, that total was pending until the leader changed.
- **Cause:** A recovery kept each holder's first response. A confirmation with another value only marked the holder as wrong.
- **Fix:** Wrong holders are asked to confirm too, and another value replaces the first. Behind a NAT, a confirmation waits for reachable
  holders. Its backoff ends at 16 intervals, so that it cannot outlast the total.
- **Cost:** one more request for each wrong holder in each confirmation.
- **What failed:** at first the outcome did not name a holder whose response had been replaced. `TestWrongHoldersDoNotBlockATotalAndAreNamed` showed that.
- **Still open:** the first version of the test also damaged each diagnosis share for a single meter, and put 4 meters on probation. The first guess, that
  their passes had run out, was wrong. They matched 42 of 64 holders, as a meter that forges its digests does. `TestSelectivelyWrongHoldersPutNoMeterOnProbation` shows it.
- **Test:** `TestTotalIsPublishedOnceItsWrongHoldersAreCorrect`
