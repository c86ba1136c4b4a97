# The history harness flagged totals that keep the promises

After the fixes, the checker of the history harness failed seeds 91001 to 91003, with no wrong total and no false ack. A second run of them gave
15 `state_regression`, 5 `overdue_not_listed` and 2 `pending_at_deadline`. We compared each total's states with the log of the harness's radio.

| Flag | What the record shows | Verdict |
| --- | --- | --- |
| `state_regression` | A withheld total read `collecting` again. In all 15, the radio had carried enough reports before. | A leader now withdraws a count that is no longer true. F2 says that such a total is `pending`. The table of states in docs/api.md lacked the state, and docs/promises.md denied it. |
| `overdue_not_listed` | The checker took a total for pending from its deadline to its last `collecting`, including the time in which it was withheld. | It follows from the first. A provisional total is not overdue (T12). |
| `pending_at_deadline` | Only the downlink had failed. Enough reports arrived within 1 s, and no holder could be asked for eight intervals. | The total meets its floor, so `withheld` would be false. F1 assumes 44 reachable holders. |

Our first guess was the sealed state, which reads `recovering`. The checker already allows that one.

The adapted checker, in [adapted.patch](adapted.patch), allows each of the three only once the radio's log shows the floor to be met. It passes the three records,
and detects all 27 alterations of the harness's self-test. The log lacks the ages of an answer's reports, so the checker takes them for the newest.

A second reader found the adaptation wider than these reasons, and narrowed it. It had also excused `no_leader` and `no_majority` at the deadline, `collecting` with exactly enough live holders,
and an unlisted total between its deadline and its first `withheld`. The three records still pass. The self-test detects 27, 27 and 26 of its alterations of them; the miss is `M14:no_final_event`, whose check is unchanged.

In the first run's record of seed 91001, both forms flag two totals, which nobody has traced. One read `withheld` and `collecting` in turn twice, and the overdue list lacked one that was `recovering`.

## Seed 92001

The adapted checker flagged one `overdue_not_listed`. All center nodes had been down for 35 s, in which the meters kept their later readings. Times are from the flagged total's close:

| Time | What clients read of its neighborhood |
| --- | --- |
| 20.9 to 22.2 s | The total before it and the four after it are provisional, with no report. Nobody reads the flagged one. |
| 21.4 to 21.7 s | Three overdue lists lack the neighborhood. Two have another one, so the center's clock was right. |
| From 22.4 s | The leader has withdrawn its counts, and the totals read `collecting`. |
| 22.9 to 26.1 s | Every list has six overdue totals. The flagged one is first read at 25.9 s, and published at 26.4 s. |

The checker assumes that a total was pending from its deadline on, unless a client saw it withheld. This one's reports arrived with those of its five neighbors, so we infer that it was provisional like them,
and rightly not listed (T12). The checker is unchanged.
