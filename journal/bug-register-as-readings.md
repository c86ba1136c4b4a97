# A register below 250 kWh was published as readings (K11)

**Found by** the model that tested files. Totals were 123,708 Wh and more for 4,120.

**Cause.** Only the range was checked.

**Fix.** A source is a register while a column has only risen, to above 15 kWh and four times its largest step. A file is then refused, and so is each such line.

**Cost.** The first line is that of a factory too, and passes: see `TestIndistinguishableInputs`. A load above 60 kW loses lines after a start until it first falls.

**Test.** `TestRegisterIsNotTakenForReadings` in `internal/operator/meterinput`.
