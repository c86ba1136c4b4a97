# 32 frozen totals that lacked holders blocked every older one

- **Found by** the models that tested the fog and the history.
- **Symptom:** A total with enough reports and holders stayed pending.
- **Cause:** The leader advanced only the newest 32 sealed or frozen backlog totals of a neighborhood, whether or not they could progress.
- **Fix:** Stalled recoveries have their own limit of 32. Those beyond it ask their silent holders once in each interval.
- **Cost:** one request in each interval for each silent holder of each such total.
- **Test:** `TestStalledTotalsBlockNoOlderOne`

## An apparent regression

The tester's script failed again after the fix of [stale-replica-confirms-old-epoch](../roster-delivery/stale-replica-confirms-old-epoch.md). It stops the center in interval 6, and kills 4 of 20 meters just before the center returns.
Totals 6 to 8 were published, and total 9 read `withheld`, `dropout`, 16 of 20. Interval 9 is the first that the center could have changed unseen, so the meters had kept it unencrypted, and the four died with their readings.
That is the recorded cost of that fix. No total was stuck in recovery, so the script no longer had its trigger either.

| Variant, one run each | Stuck totals | Totals 6 to 9 |
| --- | --- | --- |
| The four meters restart 15 intervals later | 0 | Only 16 meters had a receipt for total 9. It is then published with 20 of 20. |
| They keep running, and a firewall drops their share responses | 37 | Published with 20 of 20 |
| The same with the fourth release | 33 | All pending |

`TestTotalsOfACenterOutageArePublishedOnceItsDarkMetersReturn` holds the first variant.
