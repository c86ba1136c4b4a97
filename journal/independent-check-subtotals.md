# An independent check of subtotals on relayed meshes

Subtotals, the relay tree and the seal on evidence were tested together at `ea82720b`, by a model that had written none of them. The host was overloaded, so the times of real processes are upper bounds.

## Real processes on a relayed mesh

Each run of `fogsum sim run` had 600 labelled meters on one 150 kbit/s mesh, 3 fog nodes, and two intervals of 130 s with the default cutoff and deadline.
For all but the fourth, a separate script summed `meters.jsonl` by label over each included list, and compared the lists with the acks.

| Faults | Result |
| --- | --- |
| 5% go dark at 18 s. Then 4% are dark, and the leader loses its disk at 25 s. | Exact, after 47 and 49 s. The three readings that were available and left out came under 1 s before their meters went dark, and were never sent. |
| The fog's and the center's leaders are killed at 33 and 36 s. Then every meter restarts at 20 s, and every center node at 40 s. | Exact and complete, after 37 and 63 s. One ack of 1,200 had not arrived when the run ended. |
| A quarter is off until after the next close, and the leader then loses its disk. | Withheld, and then published late with all meters and exact subtotals. |
| A fifth cannot relay, and the others know only a secondary parent. 15% restart after their report. Then 9% are dark, two holders are wrong, and the leader pauses. | **The mesh collapsed.** The first total took 369 s, and the second was pending when the run ended. See below. |
| The last row's faults with full neighbor tables, all meters relaying, and an interval of 200 s | Exact, after 45 and 51 s. The second lacks only the dark meters, and its subtotals are withheld. |
| The collapsed mesh and its faults, with a cutoff of 70 s and an interval of 240 s | Exact and complete, after 65 and 111 s. |

No acked reading was missing from a total. A lost ack is fetched by the meter's next handoff, which the second run did not have.

## An operator's day

The trial of docs/trial.md ran with 330 and 60 standalone meters, and `init --centers SITE=ADDRESS`. Its list had semicolons, a byte order mark, both label columns, 21 spellings of a phase, three-phase homes, blanks and `n/a`.

| Step | Result |
| --- | --- |
| Totals and subtotals against the meters' own files and `roster show` | Equal in every compared interval, before and after two homes were relabelled, and the labels changed in the stated interval. |
| The small neighborhood | It has its total alone, and the warning says why. |
| 14 of one label's 101 meters stop | The total is exact, the subtotals are withheld, and `explain` names the counts. |
| `roster sync` with blank labels, no label column, only tariff classes, one phase, and counts of phases | Each gave a proposal, with a warning wherever labels were unusable. These proposals were not applied. |
| 11 altered exports: swapped, reordered, dropped, added and transplanted subtotals, another kind, a false `dropout` | `verify` refuses each. |
| DuckDB's nine conversions between the formats | Six verify. The two of a list to CSV are refused, as documented. JSON Lines to Parquet is refused because DuckDB keeps `settled_at` as text. |

## Fixed

**The previous `verify` refused every Parquet export.** It refuses an unknown column, because no signature that it knows covers one. It ignores an empty one in CSV, and JSON omits empty fields, but Parquet always had the four new columns.

| Option | Verdict |
| --- | --- |
| Choose the schema from the rosters | The API's directory has no history of labels, and a wrong guess would drop subtotals. |
| Scan the range twice | It doubles the cost, and a total can settle between the scans. |
| Name the columns like notes, which `verify` skips | It would then report unchecked numbers as verified. |
| **Remove the columns from the footer if no row has filled them** | The export still streams, and a fleet without labels keeps its schema. A few pages of nulls stay in the file, and a labelled fleet's file without a published row lacks the columns. |

`20d2da5b` now verifies such a file. It must refuse rows with subtotals in any format, and it verified a Parquet file once those columns were deleted. The test is `TestParquetHasSubtotalColumnsOnlyIfARowHasSubtotals`.

**Only seven punctuation marks were ignored in a phase,** although the documentation says all. `"A"` with its quotes, `(L2)` and `A&B` were invalid, so their meters got a guessed phase. `TestPhaseSpellings` has them.

**`wrong_holders` and `corrupt_reports` panicked in virtual time on a relayed mesh,** so no scenario file there had wrong shares in bundles. Both simulators now share `reports.DamageOwnValues`, and `relayed-subtotals.yaml` runs both faults.

## Not fixed: a mixed mesh without full neighbor tables

Its cause was [found later](parent-queries.md#the-mixed-mesh-that-collapsed).

Every relay below a meter that does not relay is a head, and sends notices. With the other meters' direct reports that is up to 20 unrequested datagrams per second, of which the mesh delivers a tenth, from about 15 to 80 s.
So such a mesh carries little more than one without relays, whose limit is 500 meters. No total was wrong. The table has storm totals that pass in `TestRadio`, with `-case relays-mixed -cutoff 70s`.

| Meters | `-neighbors` | Seeds | `20d2da5b`, which knows only the parent | Now | With three times the delay of notices |
| --- | --- | --- | --- | --- | --- |
| 400 | `none` | 300 from 772000 | 99.7% | 97.3% | 95.7% |
| 400 | `secondary_parent` | The same | | 100% | |
| 600 | `secondary_parent` | 40 from 772000 | 36% | 86% | 96% |
| 600 | `secondary_parent` | 80 from 773000 | | 74% | 91% |

The first row is a regression within the target of 95%. In seed 771012 the leader sends less than half as many requests as before while the mesh is congested, perhaps because a head takes the whole window.
Later notices were rejected: they left out more live meters (10 against 3 in the first row, and 6 against 2 in the last), and did not end the collapse below.

With an interval of 130 s the backlog feeds the next collapse. `20d2da5b` collapsed under the same faults too, without subtotals and wrong holders, but in its one run had published both totals 237 s after the second close. In virtual time all totals of eight intervals are published in the end, the slowest after 643 s. With the default interval the same faults passed, in one seed.
`go test ./internal/verify/simtest -run TestScenarioFile -scenario FILE` shows it in seconds:

```yaml
seed: 77104
neighborhoods: [{count: 1, meters: 600, subtotals: 2}]
fog_nodes: 3
intervals: 2
timing: {interval: 130s, cutoff: 45s, deadline: 120s}
radio: {multihop: {phy_kbps: 150, relays: true, interleaved: true, non_relay_fraction: 0.2}}  # then with neighbors: secondary_parent
faults:
  - {interval: 0, at: 0s, for: 30s, action: meters_reboot, fraction: 0.15, after_ack: true}
  - {interval: 1, at: -2s, for: 50s, action: meters_dark, fraction: 0.09}
  - {interval: 1, at: 44s, for: 15s, action: pause, fog: [0]}
```
