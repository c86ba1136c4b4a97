# Bad samples of a register

## Problem

A register that read 0 once was taken for a reset and became the baseline. The next difference was the whole register, 183,100 Wh, which is
within the 250 kWh limit, and a final total was wrong. A dip counted its energy twice, a conflicting repeat replaced the baseline, and export and tariff
columns were ignored. One negative sample stopped the meter.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| A decrease | Refuse every reading that one bad sample could explain. If the register is back at its old value, it was a dip; if it goes on from below, a reset or a spike. | Keeping the highest value as the baseline: a real reset or one spike would silence the meter for good. |
| A spike in the newest line | Refuse a rise of over 15 kWh that is over 4 times the previous one. | Waiting for the next sample: every reading would miss its total. Holding only large ones: they would miss it too. A lower bound: a car that starts to charge would drop out, which biases totals and tells the operator. |
| A restart | Store the baseline in the reading's own commit: 130.5 instead of 126.4 MB a year for a holder with four registers, and the same 106,215 writes. | Having the source resend its last sample, which may be the bad one. A separate commit or file: a third more writes. |
| An invalid row | Skip it. Refuse the file beyond one row plus 1%. | Skipping any number: Wh under a `kwh` header would lose the rows above 250, and publish the rest 1,000 times too large. |
| An unknown column | Refuse it by name, except for a short list of harmless ones. | A list of dangerous names, which is what had failed. |
| `kwh` beside `export_kwh` | Refuse. | Subtracting: the manual defines `kwh` as net. |
| Fractions under `wh` | Refuse if most readings are below 10. | Refusing all fractions, which rejects real files in Wh. |

## Measured

`TestNoSingleBadSampleGivesAWrongReading` puts one zero, negative value, dip, spike, conflicting repeat or wrong time into 12 samples of two registers, in a file or
in lines, with a restart in about a third of the seeds. In 60,000 seeds no reading was wrong, and no seed lost more than 4 of 11. The suite runs 1,000.

It refuted two of my guesses. Dropping both of two conflicting rows seemed safe, but the next file could start with the bad one alone (seeds 582 and 1858). The
stored state now remembers the latest fault. And hiding the refusals near that fault made a short file look entirely invalid (seed 9332).

What remains is not decidable from the samples: a wrong value between its neighbors, and a small spike in the newest sample. The test leaves those out. A P1
port has no such spike, since the next telegram arrives within seconds.
