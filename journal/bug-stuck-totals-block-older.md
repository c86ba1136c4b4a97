# 32 frozen totals that lacked holders blocked every older one

- **Found by** the models that tested the fog and the history.
- **Symptom:** A total with enough reports and holders stayed pending.
- **Cause:** The leader advanced only the newest 32 sealed or frozen backlog totals of a neighborhood, whether or not they could progress.
- **Fix:** Stalled recoveries have their own limit of 32. Those beyond it ask their silent holders once in each interval.
- **Cost:** one request in each interval for each silent holder of each such total.
- **Test:** `TestStalledTotalsBlockNoOlderOne`
