# Two fixes of the rule `holders` missed what the fourth release had signed

**Found by** the model that tested the fixes of the authority. The tests are in `internal/authority`, and failed without their fixes. Both variants of the script pass.

| How it showed after the upgrade | Cause | Fix | Test |
| --- | --- | --- | --- |
| `--cancel-scheduled` brought the retirement of 15 holders before their erasure, without the exception | [The fix](cancellation-hides-removal.md) read removals from the signing steps, where that release stores none | The rules also take them from the registry | `TestCancellationBringsNoRemovalForwardPastTheRuleHolders` |
| 11 holders of a one-day epoch retired on day 9, while a reset listed their keys | [The fix](shared-keys-outlast-holder-rule.md) extended only the committees whose rosters were still archived | A committee's draw and signing step give its start | `TestCommitteeOfAnArchiveOfVersionThreeOutlastsItsRoster` |

- **Cost:** each review reads the registry in memory once more. That time was not measured.
- **Limits, from the code:** the registry has no meter IDs, so the review's diff lacks the lines of those removals. Each signature of the fourth release deleted the draws of over 30 days, and the committees that had expired 7 days before. Such a committee is not extended.
- **Rejected:** adding 45 days to every committee of an old archive. It would also prolong the rule after each routine rotation.

The [chain](../../roster-chain.md) has since closed what was open here.
