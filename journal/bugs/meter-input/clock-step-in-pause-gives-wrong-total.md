# A wrong label passed the gate after a pause of the meter process

**Found by** the model that tested meters. Two totals had the energy of other intervals from two meters.

**Cause.** After a gap in the labels, a waiting line was stamped at the time that its own label named, so the gate compared the label with itself.

**Fix.** A waiting line is stamped one duration after the line before it. After a skipped or repeated label, lines count only once their durations add up to the pause.

Stamping backward from the next live line would keep the lines after a true gap. It was rejected: a clock that is two intervals ahead for two closes, and a source that then restarts for two, write the same bytes.

**Cost.** The lines that follow a true gap within one pause are refused, unless they have `closed_at_s`.

**Test.** `TestLinesThatWaitDuringAStallAreStampedAtTheirCloses`, whose case with a gap required the stamp from the label.
