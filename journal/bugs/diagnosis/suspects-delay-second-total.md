# A total that waited for its suspects was pending at its deadline

**Found by** the model that made [the seal wait for them](untested-suspects-spoil-second-total.md). With ten faulty meters on 100 kbit/s, the second total took up to 198 s.

**Cause.** The wait sent no count, so the total read neither `published` nor `withheld`. It was long because 25 returning suspects took three rounds of shares,
in groups of 25, 4 and 1, and each round waits 8 to 15 s for dark holders.

**Fix.** At the last seal time, such a total is counted without its suspects, which is below the floor, so it reads `withheld` provisionally.
After two or more faulty meters, up to 32 meters are tested singly in one round.

`TestDiagnosis/(keys|meters)-100kbps` with 8 seeds each:

| Design | Second totals published after 120 s | Slowest | Readings that the 3 other neighborhoods lack, of 140,400 |
| --- | --- | --- | --- |
| Before | 11 | 198 s | 5 |
| **One round** | 6 | 139 s | Not measured |
| And tests precede retries below the floor | 4 | 143 s | Not measured |
| Or quarantined meters get a later pass | 5 | 138 s | 3 |
| Or tests precede all requests for reports | 0 | 107 s | 105 |

The last looked like the fix until we counted the other neighborhoods. The tests take about 15 s of a link that has none to spare, and one healthy total had 452 of 475 meters.
The two before it gain too little for their code.

A second reader saw that a total that returns to collecting could send this count and its withdrawal in turn. Only a sealed total sends it now. That case has no test.

**Cost.** Such a round has up to 32 values in each response, and a check at the center for each. Until the freeze, `status` names the suspects as missing.

**Test.** `TestTotalThatNeedsSuspectsWaitsForTheirTests` and `TestDiagnosis/keys-100kbps` in `internal/verify/simtest` require an outcome by the deadline, and fail without the fix.

## The link stayed idle after the burst

`TestDiagnosis/keys-100kbps` had a total up to 6 s late in 3 of 6 seeds. Requests start once no report has arrived for a timeout. The 100 meters that had been dark in the previous interval retried one by one, which moved that start from 15 to 22 s after the close, on a link that needs 66 s for its requests.
On a single channel such retries no longer move it. All 6 seeds pass, and their slowest second total of the faulty neighborhood takes 118 s, so little slack remains.
