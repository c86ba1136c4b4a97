# `feeder rate` rewrote the past of a stored rating without asking

- **Found by** the model that tested answers.
- **Symptom.** A row with a past date after the start of a stored rating turned an `overloaded` interval into `normal`, without a question.
- **Cause.** The command compared the old and the new ratings only at the first interval of each stored one.
- **Fix.** It also compares them at the start of each new rating that is in the past, unless the feeder had no rating then.
- **Cost.** None.
- **Test.** `TestRatingsPlanNamesWhatItReplaces` in `internal/operator/admin`.
