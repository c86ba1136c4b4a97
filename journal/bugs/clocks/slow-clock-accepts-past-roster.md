# A center whose clocks were behind accepted a roster for past intervals

- **Found by** the model that tested the center.
- **How it showed:** with most center clocks seven intervals behind, a file that was applied after its start was accepted. The meters had encrypted those intervals under the old epoch, so their totals were lost for good.
- **Cause:** the notice was counted from the center's time, and from progress that a slow center itself holds back. A meter takes a manifest as a confirmation for the interval after its own open one.
- **Fix:** each fog leader states the median of its meters' clocks in its requests. The center nodes share those readings, and a change carries their median, from which the ledger also counts the notice. The refusal names the difference.
- **Rejected:** withholding manifests while the meters are ahead. Followers answer manifests too, and have no sample. It would also stop the key setup of a whole mesh whose readers have fast system clocks, which costs no reading today.
  Storing the meters' time in the ledger was rejected, because a wrong one would outlive its correction.
- **Cost:** one field each in an exchange, a clock reading and a command. While most of the fleet's clocks are ahead, a change needs that much more notice. It needs cluster version 6.
  After a restart of every center node, the meters' time is unknown until the first leader polls.
- **Tests:** `TestLateChangeUnderSlowCenterClocksLosesNoTotal` and `TestWrongClockChangeSeeds` in `internal/verify/simtest`. 300 of those seeds passed.
