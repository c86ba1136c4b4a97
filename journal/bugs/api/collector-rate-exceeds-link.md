# A collector's rate exceeded the capacity of its link

- **Found by** the model that tested the dashboard in a browser.
- **Symptom.** A link that carries 132 reports a second showed 148 to 161. It was seen once, on busy cores.
- **Cause.** By reading: a sample began when its first report was read. A delayed leader reads the reports of the delay at once, so the sample had those too.
- **Fix.** A sample begins with the previous read, unless the link was idle for a whole sample. I did not repeat the original run.
- **Cost.** None.
- **Test.** `TestDelayedReadsDoNotRaiseThePeakRate` in `internal/fog/collection`, which gave 139 a second for a link of 100.
