# Lines that were resent during a pause cost the readings after them

**Found by** the model that tested meters. Three of five queued lines were refused as late.

**Cause.** Each resent line added one duration to the stamps of the later ones.

**Fix.** A repeated label adds nothing. That alone would publish wrong totals, because a clock that steps back repeats labels too, and no choice may depend on whether the values are equal. So the lines after a repeat count once their durations add up to the pause, which those after a step back do not.

**Cost.** If the source also skips an interval in that pause, the lines after its resend are refused.

**Test.** `TestLinesThatWaitDuringAStallAreStampedAtTheirCloses`, cases "resent lines" and "step back".
