# A log message of the source ended the meter, and leaked its reading

- **Found by** the model that tested the clients.
- **Symptom.** After the line `warning: slow read, got 412 Wh, retrying`, the meter exited and quoted it.
- **Cause.** Any line of words with a comma and a unit counted as a header.
- **Fix.** A header also has no amount of energy, and starts with the name of a time or has four fields. Its error quotes nothing.
- **Cost.** None.
- **Test.** `TestOneBadLineCostsOneEventWithoutItsValue` in `internal/operator/meterinput`, which fails without the fix.
