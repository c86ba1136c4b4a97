# After the end of its input, a meter ran on without readings or an event

**Found by** the model that tested meters. A source that restarted on a named pipe was never read again.

**Cause.** The feeder returned at the first end of the input, also with `--p1 -`.

**Fix.** Each end gives the event `input_ended`, and the input is then polled. A line that the end cut off is refused, and is not joined to the next. Exiting was rejected, because the meter may be a share holder, and `cat lines | fogsum meter run` is valid use.

**Cost.** An input that has ended is read five times a second.

**Test.** `TestInputThatEndsIsReportedAndReadAgain`.
