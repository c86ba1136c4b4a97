# A file's new export that failed to 0 gave wrong readings

- **Found by** the fourth model that tested meter input. It was a regression of [another fix](idle-spike-refuses-forever.md).
- **Symptom.** An export began at 0, rose for four rows, and read 0 for six. Five totals had 412 Wh for -488, and the next -9,488.
- **Cause.** A register that returned to the file's first value counted as unused, so its true rows were hidden as a spike.
- **Fix.** That rule is undone. Both cases give the same file, and a wrong reading is worse than a missing one.
- **Cost.** A rising spike in an unused export costs up to a day of readings, as in a used one.
- **Test.** `TestNewRegisterThatFailsGivesNoWrongReading` in `internal/operator/meterinput`, which fails without the fix.
