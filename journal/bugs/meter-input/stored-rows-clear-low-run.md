# A small low run soon after a large load gives a wrong reading

- **Found by** the model that tested the [search across files](bad-run-at-file-boundary.md).
- **Symptom.** A load of 20 kWh per interval stopped, and three rows soon after were 5 kWh too low. One total had 5,412 Wh for 412.
- **Cause.** The two true rows before the decrease are the shortest run that explains it, and after such a load neither run needs a jump. One file always had this limit. Several files now have it too, because they are searched as one.
- **Open, without an attempt.** The search across files stays: in 40,000 random cases it lowered the wrong readings from 7,824 to 7,647, and this was the only new one.
- **Test.** `TestSmallLowRunAfterALargeLoadGivesNoWrongReading` in `internal/operator/meterinput` is expected to fail.
