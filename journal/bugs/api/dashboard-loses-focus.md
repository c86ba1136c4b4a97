# A refresh of the dashboard took the keyboard's focus and moved its cursor

- **Found by** the model that tested the dashboard in a browser.
- **Symptom.** After a refresh, Enter no longer opened the focused feeder or neighborhood. A chart's cursor drifted to other intervals.
- **Cause.** A control whose text had changed was replaced. A chart kept its cursor's pixel, while its axis moved.
- **Fix.** The control with the same target gets the focus. Changing the old one in place would leave the focus on another feeder when the ranking changes. A chart keeps the cursor's value.
- **Cost.** None.
- **Test.** `TestBrowserShowsNothingHealthierThanItIs` in `internal/center/api/dashboard`.
