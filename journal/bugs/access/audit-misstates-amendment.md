# The audit record of an amendment had the wrong start and size

- **Found by** the model that tested as a user.
- **Symptom.** A swap and a retirement looked backdated, and seemed to take 60 meters to 61.
- **Cause.** The record had the epoch's first interval and its number of slots.
- **Fix.** It has the roster's last change, and the meters that remain.
- **Cost.** The center parses each roster of a change once more. Stored records stay as they are.
- **Test.** `TestAmendmentHasItsOwnStartAndSize`.
