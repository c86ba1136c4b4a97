# Two wrong lines in an idle register ended a meter's readings

- **Found by** the fourth model that tested meter input. It was a regression: `f674837` resumes.
- **Symptom.** An idle export was over 15 kWh too high in two lines, the second a little higher. Every reading was still refused 214 samples later.
- **Cause.** The small rise ended the suspicion of the jump, as it must for a replaced meter. The return was then a large decrease, which only a rise ends. An unused first tariff had no way out even after a small spike.
- **Fix.** We first stored the value from which an idle register jumped. [A general rule](idle-register-refuses-forever.md) has replaced that.
- **Cost.** That day's readings are refused (`ambiguous-rows-refused`): an export that fails twice gives the same lines.
- **Test.** `TestNoRisingSpikeInLinesCostsOverADay` in `internal/operator/meterinput`, which fails without the fix.
