# An archive without room for the history read "current"

- **Found by** the model that tested the libraries.
- **Symptom.** A new archive named a snapshot while it lacked 2 of 3 segments that the center had.
- **Cause.** `Fetch` returned a failed local write like a failed source, and the archive goes on without a segment after three attempts.
- **Fix.** `Fetch` tells three failures apart. The archive goes on only if a node has answered that it lacks the segment, and no other has begun to send it. A backup on a full disk fails with that cause, and leaves no `.incomplete` file.
- **Tests.** `TestFetchCallsASegmentLostOnlyIfTheSourcesLackIt`.
