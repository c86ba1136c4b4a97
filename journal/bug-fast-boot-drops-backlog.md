# A boot with a fast clock drops a true backlog

- **Found by** the model that tested the last clock, register and restore fixes.
- **Symptom.** Dark meters without a final ack since their start booted an hour ahead, and were corrected 2 s later. Six of eight totals were lost.
- **Cause.** [The fix for downtime](bug-downtime-hides-correction.md) takes the step forward for downtime, and counts the step back.
- **Still open, without an attempt.** That fix stays, because the old bug gave wrong totals. Discounting only the downtime that cancels an earlier step back would save these readings, but publish those of a fast clock that is corrected after a downtime.
- **Test.** `TestTrueReadingWithoutAnEarlierAckOutlastsABootWithAFastClock` in `meter` is expected to fail.
