# The energy of a whole gap confirmed a register's jump

- **Found by** the fourth model that tested meter input. `f674837` has it too.
- **Symptom.** A register was 20 kWh too high from the last row before five missing ones. A total had 21,100 Wh for 1,100.
- **Cause.** The increase to the next row counted as one interval's.
- **Fix.** It is divided by the number of intervals.
- **Cost.** None.
- **Test.** `TestEnergyOfAGapConfirmsNoOffset` in `internal/operator/meterinput`, which fails without the fix.
