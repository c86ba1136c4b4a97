# The retries of stalled totals kept older ones from their holders

- **Found by** the lead model, when it ran the adapted script of [stuck-totals-block-older](stuck-totals-block-older.md) again.
- **Symptom:** Four holders reported but answered no share request, which stalled 37 totals. Up to four older totals, which had enough other holders,
  were still pending 15 intervals later: in 2 of 3 runs, and in one run at `ea56f9d`. The simulator shows it at the default timing.
- **Cause:** Each lost response of a live meter shrinks the window, down to one request. The backlog was asked newest first, before any report of the backlog,
  and the retries of the newest totals filled that window for as long as they were stalled. The earlier test discarded responses only after the window had counted them.
- **Fix:** A stalled backlog total waits for the other totals, the backlog's reports and the acks. Among the stalled ones, the one that was asked least recently is first.
- **Regression:** the model that tested this fix let 8 of 20 silent holders return on a limited link. The 40 stalled totals took 16 to over 35 intervals instead of 2, because each turn went to a holder that was still silent.
  Asking a total's holders in the order of their due times gave 12, 19 and over 35. A holder that has just responded for one total is now asked first for the next, which gave 3, 4 and 4.
- **Cost:** on a full link, a stalled total whose holders return waits for the backlog's reports and the acks.
- **Tests:** `TestRetriesOfStalledTotalsBlockNoOlderOne`, `TestStalledTotalsAskTheirReturnedHoldersBeforeTheSilentOnes` and `scenarios/finds/stalled-turns-starve-holders.py`. The first script passed 6 of 6 runs.
