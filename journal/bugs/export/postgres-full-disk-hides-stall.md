# The export counted as current while it could store nothing

- **Found by** the model that tested the libraries.
- **Symptom.** With a full database disk, `fogsum_api_feed_caught_up_timestamp_seconds` kept advancing.
- **Cause.** The export read ahead at the feed's head, which the center takes as proof that the reader has everything.
- **Fix.** It reads ahead only after a full page.
- **Cost.** At the head, a request follows the commit instead of overlapping it.
- **Test.** `TestExportRequestsNothingAfterABatchThatItCannotStore`.
