# Privacy tests that can fail

"The operator learned nothing" is also what a broken test reports. So each of the 29 attacks in `internal/verify/privacytest` must also recover its
secret exactly when the rule that stops it is absent.

| Way to remove a rule | Verdict |
| --- | --- |
| A switch in package `meter` | No: production code would contain a way to disable privacy. |
| A second, weak meter | It would show that the attack works on that meter, not that the real check is what stops it. Used only where no single expression is the rule: the closing mask, durable storage and the collusion bound. |
| One compiler overlay per rule | Over 20 builds. |
| **One overlay with every mutation, selected by an environment variable** | One build. The suite takes 7 s, and 37 CPU-seconds. |

The cost is that mutations match source text. A reworded rule fails the test with a message that names the pattern.

The controls caught three faults in the tests themselves:

- At first no meter completed its roster download, because the test operator's false manifest also broke the later requests. Every roster
  attack "failed", as required. Only the mutants, and the legitimate totals that the other attacks must publish first, showed it.
- Without the durable eviction mark, a second report for an evicted interval still did not leak: the meter evicts it again before sending.
  The mark matters only if power fails between those two commits, so the attack now cuts the power there.
- A committee change within an epoch still failed with the successor check removed. The meter derives its secret once, checks that slots are
  unchanged, and never downloads known keys again. All had to go.

Where two rules each stop an attack, the suite also checks that either one alone is enough.

The scan of logs, metrics and disks gives every meter one distinctive reading. With a hundred different 3-byte readings, random ciphertext
would match one by chance in some runs. Its control is that the same scan must find the published total.
