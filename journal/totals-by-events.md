# A total is advanced for a cause, not in every step

**Problem.** Each step of a node advanced every total of every mesh that it led, whatever had caused the step. Beyond 256 totals [a throttle](bugs/collection/backlog-cpu-collapse.md) spaced those scans,
so a share or a frozen set for one total then waited for the next scan of all.

**Decision.** Totals wait in a heap. A report, a share or a count makes only its own total due. Each advance returns a deadline, and the shared inputs that it awaits: the link, the center, a merge,
a diagnosis or the clock. A change of one of those makes its waiters due.

| A leader's step without an event, three alternating runs of `BenchmarkStepWithoutAnEvent` on a busy machine | Scans | Events |
| --- | --- | --- |
| 1 total | 2.3, 2.4, 1.4 µs | 1.4, 1.2, 1.2 µs |
| 17 totals | 7.7, 8.8, 7.3 µs | 1.6, 1.4, 1.3 µs |
| 251 totals | 126, 126, 107 µs | 3.0, 2.2, 5.3 µs |

| On the same seeds | Scans | Events |
| --- | --- | --- |
| Failures in 3,000 seeds, of which 238 changed | 1 (seed 583) | 1 (seed 583) |
| Totals that pass in 10 seeds of 7 radio cases, of which 2 runs changed | 179 of 180 | 179 of 180, with the same medians |
| Simulated events in those 3,000 seeds | 144.29 million | 144.32 million |

**A missed event is the risk,** and a seed may hide one, because another cause usually follows within a heartbeat. A temporary build therefore also advanced every total that was not due, and reported
any change of its state, its reports or its operations. It found none in 458 runs, which included the tests of backlogs and diagnosis. As a control, the same build without the center's and the link's events
reported 138 in 30 seeds. A permanent invariant requires that each listed total has a deadline or an awaited input, or waits for its admission.

## Wrong guesses

- **That the throttle could go.** One datagram changes the evidence of every collecting total, and one response may let any waiting operation through. With thousands of totals, those shared changes must still be batched.
  The throttle now delays only them. A first version batched them for the backlog alone, which an earlier measurement with thousands of current totals had already shown to be worse.
- **That evidence changes only with a datagram or a timeout.** It also ages: a binding in a NAT expires, and a meter becomes absent. The old seal had no deadline for these, and relied on the next scan.
  The link therefore counts as changed in any step that is half a heartbeat after its last change. That adds no wake-up. Exact deadlines need the collection to return them with its evidence.

**What remains.** Each step still walks the list to offer open windows to recoveries, and to choose the delay of the next read. That costs about 5 to 15 ns for each total. A close, a merge or a new config still lists all totals again.
