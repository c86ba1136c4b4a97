# Two colluding holders passed a reading out of range

**Found by** the model that measured diagnosis (K5). The meter was released, and could spoil every total.

**Cause.** A failing meter selects, by its pad digests, the responses with which it is tested again, and `threshold + 1` sufficed. With `threshold - 1` honest responses
the polynomial is free, so two colluders shifted theirs to cancel the excess. The other 20 holders were then recorded as wrong.

**Fix.** A test with `m` of `n` responses has two explanations: `n - m` holders lie about this meter, or `m - threshold + 1` forge for it. The meter passes only if the
first takes fewer. Otherwise it has ignored the pass, which leads to probation and quarantine. A forgery among 64 responses now takes 12 holders.
While a total is pending with contradictory responses, such a test still names the holders that differ, because the recovery needs that.

| Considered | Why not |
| --- | --- |
| Digests before the challenge | The shift is linear in the challenge, so the colluders can commit to it. |
| A proof of equal logarithms with each response | `paillier` has none. |
| Discount holders that a published total has shown to be wrong | Two colluders among 44 responses can shift that total too. |

**Cost.** 11 holders that lie about one meter can keep it from passing, where it took 21. Two could spoil every total before.

**Test.** `TestCollusiveHoldersPassNoReadingOutOfRange` in `internal/fog/diagnosis` fails without the fix for 2 and 3 of 16 holders. Its case of 4 shows that the forgery is valid.
`TestDisputedTestNamesTheHoldersOfAPendingTotal` covers the pending total.
