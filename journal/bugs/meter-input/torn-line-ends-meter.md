# A source that restarted within a line ended the meter

- **Found by** the sixth model that tested the clients.
- **Symptom.** `2027-01-08T10:15:00Z,41interval_start,wh,duration_s,outage_s`, or NUL bytes before the header, made the meter exit. All 7 later totals lacked it.
- **Cause.** The line counted as a header with other fields. For the first form, that was a regression of [header-without-wh](header-without-wh.md).
- **Fix.** A line that ends in the whole expected header is refused with an event, and the input continues.
- **Cost.** Under a header with an additional first column, each line is now refused for its field count, where the meter used to exit.
- **Test.** `TestHeaderAfterATornLineEndsNoInput`, which fails without the fix, and `scenarios/finds/torn-line-ends-meter.py`.
