# After a change of gateway, the meters that had missed an echo were asked last

- **Found by** `TestSeeds`, in seeds 8309440 and 8342454.
- **Symptom.** Meters could not reach the leader from early in the burst, and a total came 3.9 and 3.2 s after its last reading, for a promise of 3 s.
- **Cause.** The leader found the cut by echoes, and within 2 s asked the meters with a miss through another gateway, which also tells them where to send. But the timeout of an echo clears the misses of a meter that had no reading yet (`forgetEarlyAnswers`).
  Those meters sent their reports into the cut, and were asked only after the burst.
- **Fix.** `forgetSilence` also makes a meter due that has a timeout and a later request.
- **Test.** Both seeds of `TestMeterThatMissedAnEchoIsAskedThroughTheNextGateway` in `internal/verify/simtest` fail without the fix.
