# Ten faulty meters cost two totals on a slow link

**Found by** the model that measured diagnosis (K5). At 100 kbit/s, 4 of 8 seeds of `TestDiagnosis/keys-100kbps` lost a second total.

**Cause.** Faulty meters that were dark during the first diagnosis returned as suspects. Their tests did not end by the last seal that meets the deadline, and the floor needed some suspects, so all joined.

**Fix.** A total that needs suspects waits for their running tests, for up to one more deadline.

| Tried, with 8 seeds | Result |
| --- | --- |
| Tests precede retries even below the floor | 2 still lost a second total. |
| **The seal waits** | None did. |

**Cost.** Such a total misses its deadline: by 6 to 17 s in those 4 seeds with a prototype, and by 26 to 47 s in 3 of 6 later runs. It now [reads `withheld` by then](suspects-delay-second-total.md).

**Test.** `TestTotalThatNeedsSuspectsWaitsForTheirTests` and `TestDiagnosis` in `internal/verify/simtest`.
