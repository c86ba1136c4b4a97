# The baseline

Commit `84dee2d` is the first in which the whole job runs on a real cluster, with Paillier. Later versions are measured
against it.

Each figure is one run on a 32-core AMD EPYC VM. Other builds and tests were running (load average 20 to 50 during the
stand-in), so CPU times are inflated. For a comparison, build this commit and alternate it with the new one.
The commit has AVX-512 assembly for X25519 and Paillier, which was removed later, so on such a processor its
cryptography is faster than that of its successors.

| | Smoke | Stand-in | Swiss homes | Solar homes |
| --- | --- | --- | --- | --- |
| Meters, fog processes | 3,000, 4 | 200,000, 100 | 537, 3 | 300, 3 |
| Published, withheld | 17, 1 | 800, 0 | 96, 0 | 48, 0 |
| Violations; on time | 0; all | 0; all | 0; all | 0; all |
| Included | 97.18% | 95.21% | 100% | 100% |
| From close, p50 / p99 / max (s) | 3.4 / 5.2 / 5.2 | 46.7 / 47.0 / 80.5 | 1.0 / 1.2 / 1.2 | 1.0 / 1.1 / 1.1 |
| Added, p50 / p99 / max (ms) | 207 / 518 / 518 | 1,728 / 2,388 / 5,591 | 23 / 138 / 138 | 21 / 54 / 54 |
| Ack p99 (ms) | 530 | 5,200 | 110 | 61 |
| Fog CPU (s); per report (µs) | 10.9; 1,257 | 269.4; 707 | 58.3; 1,131 | 27.9; 1,937 |
| Center CPU (s) | 4.7 | 25.3 | 26.8 | 14.0 |
| Largest fog node, center node (MB) | 54, 58 | 169, 217 | 57, 62 | 51, 57 |
| Reports, recovery, setup (MB) | 8.6, 0.09, 14.9 | 368.6, 4.05, 1,010 | 46.5, 0.47, 2.7 | 13.0, 0.24, 1.4 |
| Key setup (s) | 3.3 | 103.3 | 2.1 | 1.7 |

The stand-in had seed 2, and killed fog nodes 0, 17, 34 and 51 in the burst and 68 and 85 at the cutoff; otherwise it is
`scenarios/scale/stand-in.yaml`. Its radio takes 1.2 s for the average round trip, and recovery needs one, which is most
of the added latency. The 91 totals with a killed replica had an added p50 of 1.8 s and a maximum of 5.2 s. The total
that took 80.5 s was waiting for the straggler that brought it up to the privacy floor.

## Real households

`scenarios/households/run.sh` converts the first day of a data set with a Go program, runs it through the cluster, and
compares the published totals with sums that awk computes from the source file, so the two sides share no parser. All
96 Swiss totals and all 48 solar totals were equal. Two of the solar totals (28 September 2011) are negative. Readings
are whole Wh, so both sides round each value; one Swiss home has fractions of a Wh.

Data: A. Weigert, K. Hopf, N. Weinig and T. Staake (2020), Residential Energy Consumption Dataset, University of
Bamberg, CC BY-SA 4.0; Ausgrid, "Solar home electricity data", CC BY 3.0 AU.

## What the baseline showed

- Fog CPU per report is 47 times the floor of 15 µs. It is worst in the smallest runs, which points to a fixed cost.
- 95% of the stand-in's meters finished key setup in 42 s, and the last one at 103 s.
- The simulator needed 13.3 KB per meter, against a target of 10.
