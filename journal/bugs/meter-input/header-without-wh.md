# Lines under a header in W, kW or `[kWh]` were read as Wh

- **Found by** the second model that tested the clients.
- **Symptom.** Totals of 26,000 and 18,002 Wh for 20,000, with one `refused` event for the header.
- **Cause.** To tell a header from a source's log message, it had to contain `Wh`, and each field had to start with a letter.
- **Fix.** A line with enough fields is also a header if its first names a time, or its last the outage. The model that tested the fix passed `ts,power_w,duration,outage`, so it is one too if each field is one word.
- **Cost.** A log message of that shape, such as `read, a, b, c` or `a,b,c,d`, ends the meter.
- **Test.** `TestLinesUnderAHeaderWithOtherFieldsAreNotRecorded` in `internal/operator/meterinput`, which fails without the fix.
