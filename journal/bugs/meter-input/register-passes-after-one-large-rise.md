# One busy interval let a refused register pass as readings

**Found by** the model that tested the fixes of meter input. After one interval of 11 kW, lines with a register of 120 kWh gave totals of 741,444 Wh and more. A register in the `varh` field passed from its second line on.

**Cause.** Each line was judged anew, so one rise above 2% cleared the suspicion. A line that was recorded without its reactive energy also counted as accepted history.

**Fix.** Once a field is suspect, only a fall or a rise of over a quarter clears it. That costs a true large load on a new meter its lines until the first fall.

**Test.** `TestRegisterIsNotTakenForReadings` ("busy interval") and `TestReactiveRegisterOfLinesStaysRefused`.
