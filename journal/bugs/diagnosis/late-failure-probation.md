# A corrupt report in a late total put the healthy meters on probation

- **Found by** the model that tested the fog.
- **Symptom:** Every meter was tested in each later interval, and was left out if it went dark after its report.
- **Cause:** A meter proves no acked report but its newest. The ack of the old total preceded its test, and the empty answer counted as silence.
- **Fix:** The final ack of a late total that has failed waits for the test. An empty answer for a settled interval ends the test. It starts a
  probation only if no other report explains the failure, because a faulty meter could give the same answer.
- **Cost:** those acks are later.
- **Not chosen:** letting meters prove every acked report, which needs new firmware.
- **Test:** `TestFailureOfALateTotalPutsNoHealthyMeterOnProbation`
