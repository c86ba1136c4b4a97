# A register that was 100 kWh too high until the next file gave a reading of 100 kWh

- **Found by** the third model that tested meter input, with a fuzzer. `f674837` has it too.
- **Symptom.** A file ended in rows that were all 100 kWh too high, and kept rising. The step into them became a reading.
- **Cause.** A jump counted as confirmed if the register also rose before and after it, however little. Only the decrease at the offset's end exposed it, and that was in the next file.
- **Fix.** That exemption is deleted, so files follow the rule of lines and of promise M13.
- **Cost.** A true peak of one interval, above 15 kWh and 4 times both neighbors, is refused.
- **Test.** `TestOffsetAcrossTwoFilesGivesNoWrongReading` in `internal/operator/meterinput`, which fails without the fix, and `scenarios/finds/register-offset-across-files.py`.
