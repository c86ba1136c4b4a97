# A bad run at the boundary of two register files gave wrong readings

- **Found by** the model that tested [the previous fix](bad-run-at-file-start.md). `f674837` has it too.
- **Symptom.** Three totals had 41 or 4,120 Wh for 412. Either the files shared a row, or the run began in the first file's last row.
- **Cause.** In both cases, the search for the run that explains a decrease ignored the stored sample.
- **Fix.** It uses the stored registers from before a shared row, and from before a step of over 15 kWh in the last row.
- **Cost.** Of 20,000 random pairs of files, 178 have fewer wrong readings, and none has more. 28 lose true readings that both the old code and a single file keep: their bad rows are only 3 or 30 kWh too high.
- **Test.** `TestBadRunAtTheBoundaryOfTwoFilesGivesNoWrongReading` in `internal/operator/meterinput` fails without the fix.

## A run with two or more rows in the first file

- **Cause.** The stored sample forgets a step after one rise, so the rest of the run gave wrong readings in the next file. So did a second file that was resumed within a run, or shared several rows.
- **Fix.** The checkpoint of a file's last row, and of the rows of a bad run, also has the rows of the last 195 intervals. The search then sees two files as one.
- **Cost.** Checkpoint version 3: up to 3.9 KB more for two registers in those commits, and no further commit.

These are 6,000 random pairs of files each, before and after this fix and [that for jumps](jump-before-low-run.md). The runs include offsets of 3 kWh, which no rule finds under a large load.

| Faults | Wrong readings | Of those, in the second file | Refused | Pairs with fewer, more wrong |
| --- | --- | --- | --- | --- |
| None, or a replaced meter | 0, 0 | 0, 0 | 17,213, 17,213 | 0, 0 |
| One run | 2,227, 1,509 | 957, 338 | 33,835, 34,298 | 215, 0 |
| A run and a replaced meter | 3,503, 2,707 | 1,630, 929 | 68,410, 69,880 | 240, 0 |
| Two runs | 5,074, 3,582 | 2,023, 867 | 60,094, 60,952 | 440, 6 |

Those 6 have small offsets that also pass in a single file. With each pair joined into one file, none has more wrong readings than before.

- **What remains.** The first file's own wrong readings are reported before the next file exists. `TestEndOfAFileCannotShowABadRunThatRises` shows that a replaced meter gives the same file, with true readings.
  Refusing them would cost each replaced meter the rest of its file. Also, the early rows of a high run pass if the true register has overtaken them by its end, because no sample contradicts them.
- **Tests.** `TestNoBadRunInTwoFilesGivesAWrongReading` and `TestSecondFileThatIsResumedWithinABadRunGivesNoWrongReading` fail without the fix. `TestBadRunThatRisesAtTheEndOfAFileGivesNoWrongReading` is expected to fail.
