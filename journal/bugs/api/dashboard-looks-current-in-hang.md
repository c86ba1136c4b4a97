# The dashboard looked current while the center hung

- **Found by** the model that tested the dashboard in a browser.
- **Symptom.** The page showed no warning for 21 s. The cards of collectors and findings were also reported as gone when their requests failed.
- **Cause.** Only the parts of a refresh had a short timeout, and not its first request. Those two cards set `hidden` without rows. A style overrides that, so they were still drawn in the test's browser.
- **Fix.** A refresh that takes 7 s marks the page as stale. A failed card loses the attribute.
- **Cost.** None.
- **Test.** `TestBrowserShowsNothingHealthierThanItIs` in `internal/center/api/dashboard`.
