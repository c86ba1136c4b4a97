# `history set` undid a concurrent change of the retention

- **Found by** the model that tested restores.
- **Symptom.** While one `history set --keep-lists` waited at its prompt, another set `--keep-totals forever`. The first then put 30 days back, without asking.
- **Cause.** The command replaces the whole policy, and read the change count only after the prompt.
- **Fix.** Each attempt reads the change count and then the policy from one node, fails if that is not the policy of its plan, and sends that count.
- **Cost.** Two more calls. No format changes.
- **Tests.** `TestChangeOfTheHistoryPolicyDoesNotUndoAConcurrentOne`.
