# Frequent blank lines made the meter take its whole run for a pause

**Found by** the model that tested the core. Lines whose labels were four intervals late were recorded, and gave wrong totals.

**Cause.** The input counted as empty only after a whole second without a line. So every line was stamped as one that had waited.

**Fix.** A read that leaves room in its buffer has emptied the input, and bounds the age of the next one's data.

**Cost.** None.

**Test.** `TestFrequentBlankLinesAreNoStall`.
