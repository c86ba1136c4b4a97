# A file of register values gave wrong totals again

**Found by** the model that tested input files. Six totals were 123,708 Wh and more for 4,120.

**Cause.** The check of [register-as-readings](register-as-readings.md) was deleted with `--register`, so that a load of any size would be recorded.

**Fix.** Values that are large and do not fall are ambiguous, and are refused unless `--not-cumulative` states that they are a load. The former check let a register's first two lines pass, and any idle register. Now a new meter's first large line waits for the second.
Holding that line after every restart would leave a live shop out of a total each time, so a meter with recent readings or a raised range needs two rises instead.

On the 537 Swiss homes, no file of a day or a week is refused. Of 45,108 files of two hours, 4 are.

**Cost.** A large load that never falls needs the flag. A new meter whose first line exceeds 15 kWh reports it one interval late. A meter with recent readings or a raised range accepts an idle register, and the first two lines of a rising one. A register below 2 kWh passes.

**Test.** `TestRegisterIsNotTakenForReadings`, `TestRegisterInAnyColumnRefusesItsFile` and `TestLoadOfAnySizeIsRecorded`, which required the bug for one of its inputs.
