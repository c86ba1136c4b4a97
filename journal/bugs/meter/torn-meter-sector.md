# A torn sector cost a meter its identity (K16)

- **Found by** the model that measured [flash wear](../../meter-flash-wear.md).
- **Symptom.** If the power failed within a write and the device kept part of the sector, the state file was refused, and the meter had to enroll anew.
- **Cause.** The log had one copy. A torn last commit has the same bytes as a confirmed one whose end was zeroed, and to discard that would let a holder answer twice.
- **Fix.** Format 3 has two copies of the log, in different pages. A commit is durable in the first before it goes to the second, and is confirmed after both. The first intact copy counts.
  The copies may differ only where the last commit can have written, so other damage is still refused.
- **Rejected.** Discarding the sector and refusing all earlier intervals needs no second write. But the operator sets the clock, so the meter cannot bound the interval that it has forgotten.
- **Second round.** The model that tested the fix erased a whole block of 4 KiB, as flash does, and the file was refused. The copies may now differ in that page.
- **Cost.** Twice the syncs: `BenchmarkHolderWrites` gives 211,700 writes and 155 MB a year, against 106,000 and 126 MB. The file grows by 16 KiB.
- **Test.** `TestStateSurvivesATornSector` in `meter` truncates and erases each write of a full log. Its first case was the expected failure.
  `TestDamageToTheLogNeverUndoesACommit` now requires every commit where one copy is torn, and a refusal where both are.
