# Registers, fractions and altered IDs

## Problem

Three inputs gave final, wrong results without an error. A cumulative register, given as readings, made totals of
5.3 MWh for five homes. A spreadsheet turned neighborhood `0042` into `42`, which became a new neighborhood. It also
turned meter numbers into `8.71687120017124E+017`, which were enrolled. A fourth, `2.496873` kWh, rejected a valid file.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| A register as a reading | A limit of 250 kWh | Detecting rising values: consumption rises too. A register under 250 kWh still passes. |
| A register that decreases | A rollover only with a stated range, else a reset that costs one reading | Guessing a power of ten: a reset at 99.9 kWh would be a rollover. |
| A gap between samples | No reading | Adding its energy to the next one, which would be a true-up. |
| A fraction | Round, and carry the remainder. On a conflict, try the other rounding. | Storing the remainder, which is part of a reading. Carrying it from the file's first row alone: a file that later starts at another row then conflicts by 1 Wh. |
| A fraction on standard input | Refused | Accepting it: `0.412` there is far more likely to be kWh. |
| An altered name | Refuse an unknown ID that is the converted form of an existing one | Treating equal numbers as one ID: feeders `1.1` and `1.10` are both real. |

A file that loses its leading zeros before `init` cannot be detected, unless the keys file still has them.
