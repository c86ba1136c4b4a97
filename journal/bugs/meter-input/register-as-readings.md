# A register below 250 kWh was published as readings (K11)

**Found by** the model that tested files. Totals were 123,708 Wh and more for 4,120.

**Cause.** Only the range was checked.

**Fix.** A source is a register while a column has only risen, to above 15 kWh and four times its largest step. A file is then refused.
The same rule for lines refused a factory's rising load after each start, as the model that tested the core found. So lines need two rises, each of under 2%.

**Cost.** The first two lines are those of a factory too, and pass: see `TestIndistinguishableInputs`. A load above 60 kW that creeps upward from a start loses lines until it first falls.

**Test.** `TestRegisterIsNotTakenForReadings` in `internal/operator/meterinput`.
