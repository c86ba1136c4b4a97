# A bad run at the boundary of two register files gave wrong readings

- **Found by** the model that tested [the previous fix](bug-bad-run-at-file-start.md). `f674837` has it too.
- **Symptom.** Three totals had 41 or 4,120 Wh for 412. Either the files shared a row, or the run began in the first file's last row.
- **Cause.** In both cases, the search for the run that explains a decrease ignored the stored sample.
- **Fix.** It uses the stored registers from before a shared row, and from before a step of over 15 kWh in the last row.
- **Cost.** Of 20,000 random pairs of files, 178 have fewer wrong readings, and none has more. 28 lose true readings that both the old code and a single file keep: their bad rows are only 3 or 30 kWh too high.
- **What remains.** The stored sample forgets a step after one rise, so a run that has two rows in the first file looks like a replaced meter. That file's own wrong reading cannot be told from a true one. Refusing the later ones needs more stored history, which was not built.
- **Tests.** `TestBadRunAtTheBoundaryOfTwoFilesGivesNoWrongReading` in `internal/operator/meterinput` fails without the fix. `TestBadRunThatRisesAtTheEndOfAFileGivesNoWrongReading` is expected to fail.
