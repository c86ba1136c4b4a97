# A log message of the source ended the meter, and leaked its reading

- **Found by** the model that tested the clients.
- **Symptom.** After the line `warning: slow read, got 412 Wh, retrying`, the meter exited and quoted it.
- **Cause.** Any line of words with a comma and a unit counted as a header.
- **Fix.** A header also starts with the name of a time, or has all fields and no amount of energy. Its error quotes nothing.
- **Second round.** The model that tested the fix got wrong totals below `read_at,import 1.8.0 kWh`, whose code passed for an amount. A line that starts with the name of a time is now always a header.
- **Cost.** None.
- **Test.** `TestOneBadLineCostsOneEventWithoutItsValue` in `internal/operator/meterinput`, which fails without the fix.
