# A slow client was cut off in one large row

- **Found by** the model that tested the limits.
- **Symptom.** A roll-up of 10 MB failed at 640 kbit/s, 15 times the stated limit.
- **Cause.** The buffer passes a large write through whole, so one deadline covered the row.
- **Fix.** Each 256 KiB has its own deadline.
- **Cost.** None.
- **Test.** `TestEachPartOfALargeRowHasItsOwnDeadline`.
