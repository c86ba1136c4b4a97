# An idle export register stopped all readings, or let wrong ones pass

- **Found by** the model that tested the clients.
- **Symptom.** After a replacement of the meter, one missing sample made it refuse every reading until the export rose. An export register that read 4294967295 five times gave four totals with +412 Wh for -488.
- **Cause.** An increase of 0 marks a suspicion as ended, and a gap overwrote it; that came with the fix for runs of bad samples. The exemption for a register that has never risen covered jumps as well as resets.
- **Fix.** A gap keeps an increase of 0, and only a decrease is exempt.
- **Second round.** The model that tested the fix showed that a first sample of 0 then stopped all readings until the home exported. A jump from a single 0 is exempt too.
- **Cost.** None.
- **Test.** `TestSuspicionOfAnIdleExportRegister` in `internal/operator/meterinput`, which fails without the fix.
