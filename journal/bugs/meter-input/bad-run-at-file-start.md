# A bad run in the first rows of a register file gave wrong readings

- **Found by** the fifth model that tested meter input. `f674837` has it too.
- **Symptom.** Four early rows of a second daily file were ten times too high or too low. Three totals had 4,120 or 41 Wh for 412.
- **Cause.** The search for the run that explains a decrease saw no sample before the file.
- **Fix.** It begins with the stored sample, unless that was a fault.
- **Cost.** None.
- **Test.** `TestBadRunAtTheStartOfASecondFileGivesNoWrongReading` in `internal/operator/meterinput`, which fails without the fix.
