# A line such as `null,null,null,null` ended the meter

- **Found by** the third model that tested the input fixes. It was a regression of [another fix](header-without-wh.md).
- **Symptom.** The meter exited with "header is not", and recorded no later line.
- **Cause.** Any four words counted as a header.
- **Fix.** The words must differ, and have no `=` or `:`.
- **Cost.** None.
- **Test.** `TestOneBadLineCostsOneEventWithoutItsValue` in `internal/operator/meterinput`, which fails without the fix.
